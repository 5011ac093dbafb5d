"""Starts the check and the forecasts of a run's report. It does not import matplotlib."""

from concurrent.futures import Executor, Future
from typing import Any, NamedTuple

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.baselines import (
    BASELINE_POLICIES,
    TimeToTarget,
    predict_baseline,
)
from orbital_rebalancer.runs.check import build_check_report
from orbital_rebalancer.scenario.stored import read_stored_scenario


class Analyses(NamedTuple):
    """The stages that take longest."""

    check: Future[dict[str, Any]]
    baselines: list[Future[TimeToTarget]]


def start_analyses(directory: RunDirectory, executor: Executor) -> Analyses:
    """Submit the check, and a forecast of each baseline policy that the run did not use."""
    own_policy = read_stored_scenario(directory.scenario).planner.policy
    policies = [name for name in BASELINE_POLICIES if name != own_policy]
    return Analyses(
        executor.submit(build_check_report, directory.root),
        [executor.submit(predict_baseline, directory, policy) for policy in policies],
    )
