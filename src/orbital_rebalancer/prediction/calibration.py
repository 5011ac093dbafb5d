"""The calibration file: corrections to the default constants for one data set and model."""

from pathlib import Path
from typing import Annotated, Literal, TypeAlias

import msgspec

from orbital_rebalancer.base.checksums import verify_json_checksum
from orbital_rebalancer.base.errors import InputError, UnusableFileError
from orbital_rebalancer.datasets.capture import ImagingPlan
from orbital_rebalancer.datasets.regions import TileRegions
from orbital_rebalancer.prediction.defaults import (
    SHARED_TABLE,
    ErrorModel,
    load_coefficients,
)
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import read_text
from orbital_rebalancer.training.models.layout import ParameterLayout

MAX_CALIBRATION_BYTES = 2**20
MAX_OFFSET = 20.0

Offsets: TypeAlias = dict[str, Annotated[float, msgspec.Meta(ge=-MAX_OFFSET, le=MAX_OFFSET)]]


class Calibration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Offsets are relative to the defaults, so they carry over to other optimizer settings."""

    format_version: Literal[1, 2]
    """Version 1 was fitted to another formula, so only its offset of "level" is used."""
    model: str
    class_count: int
    target_accuracy: float
    offsets: Offsets
    """Added for every algorithm."""
    error_model: ErrorModel
    algorithm_offsets: dict[str, Offsets] = {}
    """Added for one algorithm."""
    max_accuracy: float = 1.0
    """The accuracy that the best trial approached, if all trials levelled off."""
    release_progress: dict[str, float] = {}
    """By the name of a stage: the share of a trial after which its accuracy no longer sufficed."""

    def get_offset(self, recipe: Recipe, constant_name: str) -> float:
        """Return what is added to one default constant of recipe."""
        if self.format_version == 1:
            return self.offsets.get("level", 0.0) * (constant_name == "level")
        own_offset = self.algorithm_offsets.get(recipe.algorithm, {}).get(constant_name, 0.0)
        return own_offset + self.offsets.get(constant_name, 0.0)


class JobProfile(msgspec.Struct, frozen=True):
    """What the planner knows of the model and the images, so that it needs to load neither."""

    layout: ParameterLayout
    calibration: Calibration | None = None
    """From planner.calibration or from a pilot."""
    has_fitted_images: bool = True
    unreachable_reason: str | None = None
    """Why no policy reaches the target, if that is known."""
    table_counts: list[list[int]] | None = None
    """The counts that the policy table:FILE leads to. If None, the planner reads that file."""
    regions: TileRegions | None = None
    """None if the images of all regions are alike."""
    imaging: ImagingPlan | None = None
    """Set if the satellites capture their tiles during the job."""
    tolerates_color_jitter: bool = True
    """False if the ground may train, and its color jitter would confuse two classes."""


def read_profile(directory: RunDirectory) -> JobProfile:
    """Return the profile that a run was planned with. Raise InputError if it has none."""
    try:
        verify_json_checksum(content := directory.profile.read_bytes())
        return msgspec.json.decode(content, type=JobProfile)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(
            f"{directory.profile} is missing or damaged. Without the file, `resume` computes it "
            "again."
        ) from error


def read_calibration(path: Path, scenario: Scenario, class_count: int) -> Calibration:
    """Read a calibration file. Raise InputError if it is invalid or was fitted to another job."""
    origin = f"planner.calibration: {path}"
    try:
        calibration = msgspec.json.decode(read_text(path, MAX_CALIBRATION_BYTES), type=Calibration)
    except msgspec.DecodeError as error:
        raise InputError(f"{origin}: {error}") from error
    names = set(calibration.offsets).union(*calibration.algorithm_offsets.values())
    unknown_names = sorted(names - load_coefficients()[SHARED_TABLE].keys())
    if unknown_names and calibration.format_version > 1:
        raise InputError(f"{origin}: unknown offsets {', '.join(unknown_names)}")
    for key, fitted, actual in (
        ("training.model", calibration.model, scenario.training.model),
        (
            "training.target_accuracy",
            calibration.target_accuracy,
            calibration.target_accuracy  # Any level serves a job without a target.
            if scenario.training.has_fixed_duration
            else scenario.training.target_accuracy,
        ),
        ("the class count", calibration.class_count, class_count),
    ):
        if fitted != actual:
            raise UnusableFileError(
                f"{origin}: {key} is {actual!r}, but the file was fitted with {fitted!r}; "
                "run `calibrate` again"
            )
    return calibration
