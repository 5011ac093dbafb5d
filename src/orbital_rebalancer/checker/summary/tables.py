"""Compares the rows of a finished run's CSV tables with the commit log."""

import csv
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from itertools import zip_longest
from pathlib import Path

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.chain import Version
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.summary.values import list_result_versions, select_results
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.transfers import ROW_BITS

FIRST_TABLE_FORMAT_VERSION = 8
"""The tables of earlier formats have other rows."""

ExpectedRow = Mapping[str, float]


def _build_version_row(version: Version) -> ExpectedRow:
    return {
        "model_version": version.model.version,
        "mission_time_s": version.time_s,
        "validation_accuracy": version.model.accuracy,
    }


def _list_round_rows(versions: Iterable[Version]) -> Iterator[ExpectedRow]:
    for version in versions:
        yield {
            **_build_version_row(version),
            "round": version.state.round_count,
            "min_class_recall": float(version.model.recalls.min()),
        }


def _list_best_rows(versions: Iterable[Version]) -> Iterator[ExpectedRow]:
    yield {"model_version": 0, "mission_time_s": 0.0}
    best_accuracy = -math.inf
    for version in versions:
        if version.model.accuracy > best_accuracy:
            best_accuracy = version.model.accuracy
            yield _build_version_row(version)


def _list_transfer_rows(log: LogReplay) -> Iterator[ExpectedRow]:
    records = (state.record for state in log.head.list_ancestors())
    commits = [record for record in records if isinstance(record, Commit)]
    tile_counts = Counter[int]()
    for commit in commits:
        sizes = (commit.handoffs["stop"] - commit.handoffs["first"]).tolist()
        for transfer_id, size in zip(commit.get_handoff_ids().tolist(), sizes, strict=True):
            tile_counts[transfer_id] += size
    for commit in commits:
        planned_counts = log.plans[commit.epoch, 0].plan.schedule.transfers["tile_count"]
        for row in planned_counts.nonzero()[0].tolist():
            yield {
                "epoch": commit.epoch,
                "planned_tile_count": int(planned_counts[row]),
                "tile_count": tile_counts[(commit.epoch << ROW_BITS) + row],
            }


def _find_difference(path: Path, expected_rows: Iterable[ExpectedRow]) -> str | None:
    """Describe the first row of the table at path that differs from expected_rows."""
    with path.open(encoding="utf-8", newline="") as file:
        rows = zip_longest(csv.DictReader(file, restval=""), expected_rows)
        for row_number, (actual, expected) in enumerate(rows, 2):
            if actual is None:
                return f"lacks row {row_number}, which the log has"
            if expected is None:
                return f"has row {row_number}, which the log lacks"
            for column, value in expected.items():
                if not math.isclose(float(cell := actual.get(column, "nan")), value, rel_tol=1e-10):
                    return f"has {column} = {cell} in row {row_number}, but the log gives {value}"
    return None


def check_tables(directory: Path, run: RecordedRun, findings: Findings) -> None:
    training = run.scenario.training
    versions = list_result_versions(run.log, select_results(run.log, training.horizon_s)[0])
    tables = {
        "rounds.csv": _list_round_rows(versions),
        "transfers.csv": _list_transfer_rows(run.log),
    }
    if training.has_fixed_duration:
        tables["best_versions.csv"] = _list_best_rows(versions)
    for name, expected_rows in tables.items():
        try:
            difference = _find_difference(directory / name, expected_rows)
        except (OSError, ValueError, csv.Error) as error:
            difference = f"cannot be read: {error}"
        if difference:
            findings.add_violation("summary-mismatch", f"{name} {difference}")
