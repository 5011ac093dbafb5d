"""The calibration file: corrections to the default constants for one data set and model."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.prediction.defaults import ErrorModel, load_coefficients
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import read_text

MAX_CALIBRATION_BYTES = 2**20
MAX_OFFSET = 20.0


class Calibration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Offsets are relative to the defaults, so they carry over to other optimizer settings."""

    format_version: Literal[1]
    model: str
    class_count: int
    target_accuracy: float
    offsets: dict[str, Annotated[float, msgspec.Meta(ge=-MAX_OFFSET, le=MAX_OFFSET)]]
    error_model: ErrorModel


def read_calibration(path: Path, scenario: Scenario, class_count: int) -> Calibration:
    """Read a calibration file. Raise InputError if it is invalid or was fitted to another job."""
    origin = f"planner.calibration: {path}"
    try:
        calibration = msgspec.json.decode(read_text(path, MAX_CALIBRATION_BYTES), type=Calibration)
    except msgspec.DecodeError as error:
        raise InputError(f"{origin}: {error}") from error
    if unknown_names := sorted(calibration.offsets.keys() - load_coefficients().keys()):
        raise InputError(f"{origin}: unknown offsets {', '.join(unknown_names)}")
    for key, fitted, actual in (
        ("training.model", calibration.model, scenario.training.model),
        (
            "training.target_accuracy",
            calibration.target_accuracy,
            scenario.training.target_accuracy,
        ),
        ("the class count", calibration.class_count, class_count),
    ):
        if fitted != actual:
            raise InputError(
                f"{origin}: {key} is {actual!r}, but the file was fitted with {fitted!r}; "
                "run `calibrate` again"
            )
    return calibration
