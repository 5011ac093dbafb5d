"""Names the classes that a run's model has not learned, wherever its result is shown.

The target is a mean over the classes, so a model can reach it and never predict some class.
"""

from collections.abc import Iterable, Mapping
from typing import Any

from orbital_rebalancer.results.objective import has_fixed_duration, has_only_initial_model

LOW_RECALL_SHARE = 0.5
"""A class is named if its test recall is below this share of the test accuracy."""
MAX_NAMED_CLASS_COUNT = 5
ADVICE = "Set training.target_class_recall to require a recall in every class."


def list_zero_recall_classes(summary: Mapping[str, Any]) -> list[str]:
    """Return the classes with a test recall of 0. An unfinished run has no test recalls."""
    return [name for name, recall in (summary.get("test_recalls") or {}).items() if recall == 0]


def list_recall_warnings(summary: Mapping[str, Any]) -> list[str]:
    """Return a warning if the model of a run's summary has a class with a low test recall."""
    if not (recalls := summary.get("test_recalls")):
        return []
    advice = "" if has_fixed_duration(summary) else f" {ADVICE}"
    if names := list_zero_recall_classes(summary):
        return [f"The model has a test recall of 0 for {_format_classes(names)}.{advice}"]
    name = min(recalls, key=recalls.get)
    if recalls[name] >= LOW_RECALL_SHARE * summary["test_accuracy"]:
        return []
    return [f"The test recall of the class {name} is only {recalls[name]:.1%}.{advice}"]


def list_grid_recall_warnings(
    runs: Iterable[tuple[Mapping[str, Any], Mapping[str, Any]]],
) -> list[str]:
    """Return a warning for each setting with a test recall of 0 in a run that delivered a model.

    That is a run that reached its target, or any run with a fixed duration. runs holds the labels
    and the summary of each run. A setting is all labels but the seed.
    """
    summaries_by_setting: dict[str, list[Mapping[str, Any]]] = {}
    for labels, summary in runs:
        if summary.get("reached_target") or has_fixed_duration(summary):
            setting = ", ".join(
                f"{key} = {value}" for key, value in labels.items() if key != "seed"
            )
            summaries_by_setting.setdefault(setting or "All settings", []).append(summary)
    warnings, has_target = [], False
    for setting, summaries in summaries_by_setting.items():
        if count := sum(map(has_only_initial_model, summaries)):
            warnings.append(
                f"{setting}: {count} of {len(summaries)} runs delivered no trained version, so "
                "their result is the initial model."
            )
        classes = list(map(list_zero_recall_classes, summaries))
        if names := list(dict.fromkeys(name for run_classes in classes for name in run_classes)):
            is_fixed = has_fixed_duration(summaries[0])
            has_target |= not is_fixed
            warnings.append(
                f"{setting}: the test recall is 0 for {_format_classes(names)}, in "
                f"{sum(map(bool, classes))} of {len(classes)} runs"
                f"{'' if is_fixed else ' that reached the target'}."
            )
    return [*warnings[:-1], f"{warnings[-1]} {ADVICE}"] if has_target else warnings


def _format_classes(names: list[str]) -> str:
    text = f"the class{'es' * (len(names) > 1)} {', '.join(names[:MAX_NAMED_CLASS_COUNT])}"
    other_count = len(names) - MAX_NAMED_CLASS_COUNT
    return f"{text} and {other_count} more" if other_count > 0 else text
