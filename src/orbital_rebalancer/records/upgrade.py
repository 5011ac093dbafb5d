"""Converts records of earlier format versions as they are read.

A log entry is never rewritten, since the next entry and the satellites' journals hold its hash.
"""

from typing import Any

import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.tensor_files import convert_update_to_tensors
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.scenario.schema import TrainingSettings

UNRELEASED_FORMAT_VERSIONS = (4, 5, 6)


def require_known_version(format_version: int, source: object) -> None:
    """Raise InputError, which names source, unless this release reads format_version."""
    if format_version in UNRELEASED_FORMAT_VERSIONS:
        raise InputError(
            f"{source}: format_version {format_version} was written by a development version "
            "between the releases 0.3.0 and 0.4.0. Read it with 0.4.0, or start a new run."
        )
    if not 1 <= format_version <= FORMAT_VERSION:
        raise InputError(
            f"{source}: format_version {format_version} is unknown. The newest version that this "
            f"release reads is {FORMAT_VERSION}."
        )


def upgrade_log_fields(fields: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of a version 1 log entry in the current schema.

    format_version stays 1: it selects the charges under which the entry is checked.
    """
    if "parameters" in fields:
        parameters = fields.pop("parameters")
        files = {"inline_state": {"parameters": parameters}}
        fields |= {"parameter_count": len(parameters), "files": files}
    elif model := fields.get("model"):
        rows, empty = model["contributions"], np.empty(0, np.uint8)
        update = PackedUpdate(len(rows), model.pop("update_sum"), 0, 0, empty)
        state = {"parameters": model.pop("parameters"), "fedavgm/momentum": model.pop("momentum")}
        model["files"] = {"inline_state": state, "inline_update": convert_update_to_tensors(update)}
        model["update_checksum"] = int(rows["checksum"].sum())
    return fields | {"format_version": 1}


def build_version_1_recipe(training: TrainingSettings) -> Recipe:
    """Return the recipe of every version 1 plan. Its stored scenario sets all of these keys."""
    names = ("batch_size", "learning_rate", "gradient_clip", "server_momentum")
    settings = {name: getattr(training, name) for name in names}
    return Recipe(**settings, logit_adjustment=float(bool(training.logit_adjustment)))
