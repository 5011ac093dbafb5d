"""The table of the model that a job with a fixed duration would have delivered at each time.

The validation accuracy selects that model, so only its test accuracy is unbiased. A method with
many noisy versions would otherwise look better than it is.
"""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.scenario.tables import read_table

BEST_VERSIONS_FILE = "best_versions.csv"


class BestVersion(NamedTuple):
    """A version whose validation accuracy exceeds that of all earlier ones."""

    model_version: int
    mission_time_s: float
    validation_accuracy: float | None
    """None for version 0, the initial model. It is the result only until version 1 exists."""
    test_accuracy: float | None = None
    """None until the model has been evaluated, and if its file is lost."""


def read_test_curve(directory: Path) -> tuple[FloatArray, FloatArray]:
    """Return the times at which the best model changed, and its test accuracy from then on."""
    table = read_table(directory / BEST_VERSIONS_FILE, ["mission_time_s", "test_accuracy"])
    return table.get_numbers("mission_time_s"), table.get_numbers("test_accuracy")


def find_lasting_time(directory: Path, accuracy: float, end_s: float) -> float | None:
    """Return from when until end_s the best model has at least that test accuracy, if it does."""
    times_s, accuracies = read_test_curve(directory)
    lowest = np.minimum.accumulate(accuracies[times_s <= end_s][::-1])[::-1]
    return next(map(float, times_s[: len(lowest)][lowest >= accuracy]), None)


def read_test_accuracy(directory: Path, time_s: float) -> float:
    """Return the test accuracy of the best model that the ground had at time_s."""
    times_s, accuracies = read_test_curve(directory)
    return float(accuracies[np.searchsorted(times_s, time_s, "right") - 1])
