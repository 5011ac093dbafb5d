"""The result depends neither on the windows of epochs, nor on which tables are on disk."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from orbital_rebalancer.base import spool
from orbital_rebalancer.checker import check, findings
from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.checker.history import history_files, windows
from orbital_rebalancer.records.history import Debited, Sent, Trained

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")


def force_spooling(monkeypatch):
    for name, value in ("MEMORY_BYTES", 0), ("MIN_ARRAY_BYTES", 1), ("CHUNK_BYTES", 4096):
        monkeypatch.setattr(spool, name, value)
    monkeypatch.setattr(spool, "SEGMENT_BYTES", 2**16)


def ignore_order(result):
    return replace(result, violations=Counter(result.violations))


@pytest.mark.processes
@pytest.mark.parametrize("seed", range(4))
def test_damaged_history_has_the_same_violations_in_any_windows(monkeypatch, faulty_run, seed):
    monkeypatch.setattr(findings, "MAX_VIOLATIONS_PER_CODE", 10**6)
    rng, events = random.Random(seed), faulty_run.events
    indices = [i for i, event in enumerate(events) if type(event) in (Sent, Debited, Trained)]
    for index in sorted(rng.sample(indices, 40), reverse=True):
        event = events[index]
        shifted = replace(event, epoch=event.epoch + rng.choice([-1000, -1, 1, 1000]))
        events[index : index + 1] = rng.choice([[], [event, event], [shifted]])
    expected = faulty_run.check(window_row_count=10**9)
    assert len({violation.code for violation in expected.violations}) >= 5
    force_spooling(monkeypatch)
    assert ignore_order(faulty_run.check(window_row_count=1)) == ignore_order(expected)


@pytest.mark.processes
def test_spooled_run_in_groups_of_workers(monkeypatch, faulty_directory):
    expected = check_run(faulty_directory)
    force_spooling(monkeypatch)
    monkeypatch.setattr(history_files, "BLOCK_BYTES", 2**15)
    monkeypatch.setattr(history_files, "BLOCKS_PER_GROUP", 5)
    monkeypatch.setattr(windows, "WINDOW_ROW_COUNT", 300)
    monkeypatch.setattr(windows, "MAX_ROW_COUNT", 4000)
    monkeypatch.setattr(check, "EVENTS_PER_WORKER", 100)
    assert expected.violation_count == 0
    assert check_run(faulty_directory) == expected
