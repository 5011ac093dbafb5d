"""What the Python API returns. Each summary equals the matching command's --json object."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any

from orbital_rebalancer.scenario.tables import unescape_text

if TYPE_CHECKING:
    from pandas import DataFrame

NAME_COLUMNS = ("source", "target", "class_name")


def _build_frame(rows: list[dict[str, Any]], columns: list[str] | None = None) -> "DataFrame":
    import pandas

    return pandas.DataFrame(rows, columns=columns)


def _read_frame(path: Path) -> "DataFrame":
    import pandas

    # Names such as 007 and NA stay text.
    converters = dict.fromkeys(NAME_COLUMNS, unescape_text)
    return pandas.read_csv(path, converters=converters, keep_default_na=False)


@dataclass(frozen=True)
class PlanResult:
    predicted_mission_time_s: float
    predicted_round_count: int
    moved_tile_count: int
    summary: dict[str, Any] = field(repr=False)

    @property
    def moves(self) -> "DataFrame":
        """One row per source, target and class."""
        return _build_frame(self.summary["moves"], ["source", "target", "class", "tile_count"])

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

    @property
    def rounds(self) -> "DataFrame":
        return _read_frame(self.directory / "rounds.csv")

    @property
    def transfers(self) -> "DataFrame":
        return _read_frame(self.directory / "transfers.csv")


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
