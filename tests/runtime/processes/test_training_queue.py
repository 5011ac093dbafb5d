"""The order in which a host's satellites send their requests to the model workers."""

from contextlib import ExitStack

import pytest

from orbital_rebalancer.runtime.processes.activity import allocate_counters
from orbital_rebalancer.runtime.processes.training_queue import TrainingQueue

DUE_TIMES_S = [5.0, 3.0, 1.0, 3.0, 4.0]


@pytest.fixture
def transitions():
    """The counter of one busy worker."""
    counters = allocate_counters(1)
    counters[0] = 1
    return counters


@pytest.fixture
def queue(transitions):
    queue = TrainingQueue(len(DUE_TIMES_S) + 1, 10**7, transitions)
    with ExitStack() as stack:
        for satellite, due_s in enumerate(DUE_TIMES_S):
            stack.enter_context(queue.hold_entry(satellite, due_s))
        yield queue


def test_earliest_reports_train_first(queue):
    assert [satellite for satellite in range(5) if not queue.poll_delay_s(satellite)] == [1, 2]
    assert 0 < queue.poll_delay_s(3) < queue.poll_delay_s(4) < queue.poll_delay_s(0)
    with queue.hold_entry(5, 0.0):
        assert queue.poll_delay_s(5)  # the requests of satellites 1 and 2 are in progress
        queue.remove_entry(2)
        assert queue.poll_delay_s(3)
        assert not queue.poll_delay_s(5)
    assert not queue.poll_delay_s(3)


def test_stale_entries_delay_nobody_once_the_workers_are_idle(queue, transitions, monkeypatch):
    monkeypatch.setattr("orbital_rebalancer.runtime.processes.training_queue.MAX_IDLE_S", 0.0)
    for transitions[0] in (1, 1, 2, 4):
        assert queue.poll_delay_s(0)
    assert not queue.poll_delay_s(0)
