"""Whether a run has done what training.objective asks for."""

from collections.abc import Mapping
from typing import Any


def has_fixed_duration(summary: Mapping[str, Any]) -> bool:
    """summary may also be a row of a grid. Before format 8, it has no objective."""
    return summary.get("objective") == "accuracy"


def is_successful(summary: Mapping[str, Any]) -> bool:
    """Return whether the run has reached its target, or with a fixed duration its horizon."""
    if has_fixed_duration(summary):
        return bool(summary["outcome"] == "horizon")
    return bool(summary["reached_target"])


def has_only_initial_model(summary: Mapping[str, Any]) -> bool:
    """Whether a job with a fixed duration has ended without a trained version."""
    return has_fixed_duration(summary) and summary.get("model_version") == 0
