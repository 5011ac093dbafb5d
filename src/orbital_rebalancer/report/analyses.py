"""Starts the check and the forecasts of a run's report. It does not import matplotlib."""

from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any, NamedTuple, TypeVar

from msgspec import DecodeError

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.parallel import call_in_worker, start_call
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.baselines import (
    BASELINE_POLICIES,
    TimeToTarget,
    predict_baseline,
    rebuild_world,
)
from orbital_rebalancer.results.check import check_directory
from orbital_rebalancer.results.log_reader import read_genesis
from orbital_rebalancer.scenario.stored import read_stored_scenario

MAX_CONCURRENT_CELL_COUNT = 2**18
"""Of satellites times classes. Beyond it, each analysis takes hundreds of megabytes."""
_Result = TypeVar("_Result")


class Analyses(NamedTuple):
    """The stages that take longest. Each function awaits a worker's result."""

    check: Callable[[], dict[str, Any]]
    world: World | InputError
    """The error says why the run's input files no longer give its world."""
    baselines: list[Callable[[], TimeToTarget]]


def start_analyses(directory: RunDirectory, stack: ExitStack) -> Analyses:
    """Start the check, and a forecast of each baseline policy that the run did not use.

    The workers end with stack. They are forked, so the forecasts and the map share one world.
    Those of a large run start only when they are awaited, and so run one at a time.
    """
    is_large = False
    with suppress(InputError, DecodeError):  # The check reports a damaged log.
        is_large = read_genesis(directory).initial_counts.size > MAX_CONCURRENT_CELL_COUNT

    def start_analysis(function: Callable[[], _Result]) -> Callable[[], _Result]:
        return (
            partial(call_in_worker, function)
            if is_large
            else stack.enter_context(start_call(function))
        )

    check = start_analysis(partial(check_directory, directory))
    scenario = read_stored_scenario(directory.scenario)
    try:
        world = rebuild_world(directory)
    except InputError as error:
        return Analyses(check, error, [])
    policies = [name for name in BASELINE_POLICIES if name != scenario.planner.policy]
    policies *= not scenario.training.has_fixed_duration  # It has no time to compare.
    baselines = [
        start_analysis(partial(predict_baseline, directory, world, name)) for name in policies
    ]
    return Analyses(check, world, baselines)
