"""Whether a job's target can be reached, and whether the predictor was fitted to such a job."""

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.prediction.calibration import Calibration
from orbital_rebalancer.prediction.defaults import (
    get_profile,
    list_unmeasured_inputs,
    list_unmeasured_settings,
)
from orbital_rebalancer.prediction.formula import MIN_GAP
from orbital_rebalancer.scenario.schema import Scenario

EUROSAT_FINGERPRINT = "446e2c44c797cd27df00262fa79559f2"
"""Dataset.fingerprint of EuroSAT RGB with the default tile size, bands and split."""
UNFITTED_NOTICE_PREFIX = "The predictor was not fitted to"


def has_fitted_images(scenario: Scenario, dataset: Dataset) -> bool:
    """Return whether the default constants were fitted to these very images."""
    is_eurosat = dataset.fingerprint.startswith(EUROSAT_FINGERPRINT)  # in any order
    return is_eurosat or scenario.data.source == "synthetic"


def list_job_differences(scenario: Scenario, dataset: Dataset) -> list[str]:
    """Name the model and data settings in which the job differs from all measured ones."""
    differences = list_unmeasured_inputs(scenario, dataset.spec.class_count)
    return differences if has_fitted_images(scenario, dataset) else ["these images", *differences]


def explain_unreachable_target(
    scenario: Scenario, dataset: Dataset, label_counts: IntArray, calibration: Calibration | None
) -> str | None:
    """Return why no policy reaches the target, or None if nothing is known against it."""
    training, is_held = scenario.training, label_counts.any(axis=0)
    if training.has_fixed_duration:
        return None
    target = f"training.target_accuracy = {training.target_accuracy:g} is not reachable"
    holdings = f"the satellites hold {is_held.sum()} of the {is_held.size} classes"
    if training.target_accuracy > is_held.mean():
        return f"{target}: {holdings}"
    if training.target_class_recall and not is_held.all():
        return f"training.target_class_recall is not reachable: {holdings}"
    if calibration and training.target_accuracy > calibration.max_accuracy + MIN_GAP:
        return f"{target}: trials on this job level off at {calibration.max_accuracy:.2f}"
    is_custom = scenario.planner.predictor != "builtin" or calibration
    ceiling = get_profile(scenario).ceiling
    if is_custom or list_job_differences(scenario, dataset) or training.target_accuracy < ceiling:
        return None
    return f"{target}: {training.model} levels off below {ceiling:g} on these images"


def list_prediction_notices(
    scenario: Scenario, dataset: Dataset, label_counts: IntArray, calibration: Calibration | None
) -> list[str]:
    """Return what a user should know before trusting a prediction or starting the run."""
    if reason := explain_unreachable_target(scenario, dataset, label_counts, calibration):
        return [f"{reason}."]
    if scenario.training.is_asynchronous and scenario.planner.policy == "planned":
        return ["The predictor has no model of FedBuff, so the policy planned moves no tile."]
    if scenario.planner.predictor != "builtin" or calibration or scenario.training.is_asynchronous:
        return []
    differences = list_job_differences(scenario, dataset) or list_unmeasured_settings(scenario)
    other_differences = [
        text for text in differences if not text.startswith("training.target_accuracy")
    ]
    has_target = not scenario.training.has_fixed_duration
    if not (differences := differences if has_target else other_differences):
        return []
    # If only the target differs, explain_unreachable_target has compared it with the ceiling.
    caveat = ", and the target may not be reachable" if has_target and other_differences else ""
    return [
        f"{UNFITTED_NOTICE_PREFIX} {', '.join(differences)}. Predicted times may be off by "
        f"a factor of 3{caveat}."
    ]
