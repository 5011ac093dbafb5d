"""Which failures of a satellite count as consecutive, and against which limit."""

import asyncio
import signal
from unittest import mock

import pytest

from orbital_rebalancer.runtime.hosts.control import StopRun
from orbital_rebalancer.runtime.processes import supervisor
from orbital_rebalancer.runtime.processes.activity import SharedCounters
from orbital_rebalancer.runtime.processes.process_health import ProcessFailure, describe_exit

KILL, STOP = describe_exit(-signal.SIGKILL), ProcessFailure("was stopped")


def count_restarts(failures, epoch_step=0, is_working=False, has_unfinished_training=False):
    """Return how many of failures precede the one that ends the run."""
    host, events = mock.MagicMock(counters=SharedCounters(1, 1)), []
    host.topology.satellite_count = 1
    host.counters.has_unfinished_training[0] = has_unfinished_training
    with (
        mock.patch.object(asyncio, "get_running_loop"),
        mock.patch.object(supervisor, "warm_up_training"),
        mock.patch.object(supervisor, "fork_children", lambda _: [mock.Mock()]),
    ):
        processes = supervisor.Supervisor(host, lambda _, event: events.append(event))
        processes.start_children([0])
        for index, failure in enumerate(failures):
            processes.epoch += epoch_step
            host.counters.transitions[0] = is_working
            processes.restart_child(0, failure)
            if isinstance(events[-1], StopRun):
                return index
    return len(failures)


@pytest.mark.parametrize(
    ("failures", "expected_count"),
    [
        ([KILL] * 4 + [STOP] * 9, 8),
        ([STOP] * 4 + [KILL] * 30, 23),
        ([STOP, KILL] * 9, 8),
    ],
)
def test_each_failure_counts_against_its_own_limit(failures, expected_count):
    assert count_restarts(failures) == expected_count


def test_failures_of_an_idle_satellite_in_distant_epochs_do_not_add_up():
    assert count_restarts([STOP] * 30, epoch_step=3) == 30


@pytest.mark.parametrize("option", ["is_working", "has_unfinished_training"])
def test_failures_during_work_add_up_across_epochs(option):
    assert count_restarts([STOP] * 30, epoch_step=3, **{option: True}) == 4
