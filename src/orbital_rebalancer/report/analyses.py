"""Starts the check and the forecasts of a run's report. It does not import matplotlib."""

from concurrent.futures import Executor, Future
from typing import Any, NamedTuple

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.baselines import (
    BASELINE_POLICIES,
    TimeToTarget,
    predict_baseline,
    rebuild_world,
)
from orbital_rebalancer.runs.check import build_check_report
from orbital_rebalancer.scenario.stored import read_stored_scenario


class Analyses(NamedTuple):
    """The stages that take longest."""

    check: Future[dict[str, Any]]
    world: World | InputError
    """The error says why the run's input files no longer give its world."""
    baselines: list[Future[TimeToTarget]]


def start_analyses(directory: RunDirectory, executor: Executor) -> Analyses:
    """Submit the check, and a forecast of each baseline policy that the run did not use.

    executor forks, so the forecasts and the map share one world.
    """
    check = executor.submit(build_check_report, directory.root)
    own_policy = read_stored_scenario(directory.scenario).planner.policy
    try:
        world = rebuild_world(directory)
    except InputError as error:
        return Analyses(check, error, [])
    policies = [name for name in BASELINE_POLICIES if name != own_policy]
    baselines = [executor.submit(predict_baseline, directory, world, name) for name in policies]
    return Analyses(check, world, baselines)
