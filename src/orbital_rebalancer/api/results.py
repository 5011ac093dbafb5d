"""What the Python API returns. Each summary equals the matching command's --json object."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any

from orbital_rebalancer.results.class_recalls import list_recall_warnings

if TYPE_CHECKING:
    from pandas import DataFrame


def _build_frame(rows: list[dict[str, Any]], columns: list[str] | None = None) -> "DataFrame":
    import pandas

    return pandas.DataFrame(rows, columns=columns)


def _read_frame(directory: Path, table_name: str) -> "DataFrame":
    from orbital_rebalancer.api.frames import read_frame

    return read_frame(directory, table_name)


@dataclass(frozen=True)
class PlanResult:
    predicted_mission_time_s: float | None
    """None, like predicted_round_count, if the target is not reachable."""
    predicted_round_count: int | None
    moved_tile_count: int
    summary: dict[str, Any] = field(repr=False)

    @property
    def moves(self) -> "DataFrame":
        """One row per transfer, with its route, times, energy and predicted gain."""
        details = ["route", "start_s", "end_s", "energy_wh", "gain_s", "cost_s"]
        return _build_frame(
            self.summary["moves"], ["source", "target", "class", "tile_count", *details]
        )

    @property
    def algorithms(self) -> "DataFrame":
        """Each algorithm at its best, on the initial and the final placement."""
        return _build_frame(self.summary["algorithms"])

    @property
    def alternatives(self) -> "DataFrame":
        """The candidates that the planner has compared, with their predicted times."""
        return _build_frame(self.summary["alternatives"])

    @property
    def energy_curve(self) -> "DataFrame":
        """Predicted mission time against training.energy_budget_wh."""
        return _build_frame(self.summary["energy_curve"])

    @property
    def forecasts(self) -> "DataFrame":
        """The scenario's policy beside moving nothing and moving everything."""
        return _build_frame(self.summary["forecasts"])

    @property
    def curve(self) -> "DataFrame":
        """Predicted mission time against the moved share."""
        return _build_frame(self.summary["curve"])


@dataclass(frozen=True)
class RunResult:
    directory: Path
    reached_target: bool
    mission_time_s: float
    summary: dict[str, Any] = field(repr=False)
    warnings: list[str] = field(init=False)
    """They name the classes that the model has not learned."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "warnings", list_recall_warnings(self.summary))

    @property
    def rounds(self) -> "DataFrame":
        """One row per model version, with its accuracy, training loss and algorithm."""
        return _read_frame(self.directory, "rounds")

    @property
    def epochs(self) -> "DataFrame":
        """One row per committed epoch, with its leader and its round."""
        return _read_frame(self.directory, "epochs")

    @property
    def uncommitted_epochs(self) -> "DataFrame":
        """One row per epoch that a satellite led and the ground never committed."""
        return _read_frame(self.directory, "uncommitted_epochs")

    @property
    def transfers(self) -> "DataFrame":
        """One row per transfer."""
        return _read_frame(self.directory, "transfers")

    @property
    def move_reasons(self) -> "DataFrame":
        """One row per epoch that moved tiles, with the gain and cost that the planner predicted."""
        return _read_frame(self.directory, "move_reasons")

    @property
    def satellites(self) -> "DataFrame":
        """One row per epoch and satellite: its battery, tiles and samples."""
        return _read_frame(self.directory, "satellites")

    @property
    def links(self) -> "DataFrame":
        """One row per epoch and link direction in use: its tiles, bits and transmission time."""
        return _read_frame(self.directory, "links")


@dataclass(frozen=True)
class CheckResult:
    violations: list[dict[str, str]]
    """Each has a promise, a code and a message."""
    summary: dict[str, Any] = field(repr=False)

    @property
    def verdict(self) -> str:
        """passed, violated, or incomplete if tiles or evidence are missing."""
        return str(self.summary["verdict"])

    @property
    def passed(self) -> bool:
        return self.verdict == "passed"


@dataclass(frozen=True)
class SweepResult:
    directory: Path
    status_counts: dict[str, int]
    summary: dict[str, Any] = field(repr=False)
    warnings: list[str] = field(init=False)
    """They name the classes that some run has not learned, although it reached its target."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "warnings", self.summary["warnings"])

    @property
    def runs(self) -> "DataFrame":
        """One row per run, as in results.csv."""
        return _build_frame(self.summary["runs"])


@dataclass(frozen=True)
class CompareResult(SweepResult):
    @property
    def ratios(self) -> "DataFrame":
        """One row per policy and accuracy, as in ratios.csv."""
        return _build_frame(self.summary["ratios"])

    @property
    def accuracies(self) -> "DataFrame":
        """With a fixed duration: one row per policy and mission time, as in accuracies.csv."""
        return _build_frame(self.summary["accuracies"])
