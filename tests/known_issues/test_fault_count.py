"""Open bug: a scheduled disk fault hides later bad bytes of its satellite."""

import msgspec
from known_issues.support import guard_setup, mark_known_issue

from orbital_rebalancer.records.history import DiskDamaged, EpochStarted, Recovered
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_history import count_unscheduled_faults


def count_faults(path, events):
    (directory := RunDirectory(path)).history.mkdir(exist_ok=True)
    (directory.history / "host-0-1.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(events))
    return count_unscheduled_faults(directory)


@mark_known_issue("a recovery does not record which tiles are bad")
def test_real_corruption_counts_after_a_scheduled_one(tmp_path):
    scheduled = DiskDamaged(0, "corrupt_disk"), Recovered(0, [(0, 9)], 100, True)
    unscheduled = EpochStarted(1, 5), Recovered(0, [(0, 8)], 200, True)
    with guard_setup():
        assert count_faults(tmp_path, unscheduled) == 1
    assert count_faults(tmp_path, scheduled + unscheduled) == 1
