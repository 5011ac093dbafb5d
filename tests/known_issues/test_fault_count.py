"""Open bugs of a summary's fault counts."""

import msgspec
from cluster.test_role_faults import run_job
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


@mark_known_issue("a scheduled fault that shows no damage explains the next real damage")
def test_real_loss_counts_after_a_stale_disk_without_effect(tmp_path):
    scheduled = DiskDamaged(0, "stale_disk"), Recovered(0, [(0, 9)], 100, False)
    unscheduled = EpochStarted(1, 5), DiskDamaged(0, "replaced")
    with guard_setup():
        assert count_faults(tmp_path, unscheduled) == 1
    assert count_faults(tmp_path, scheduled + unscheduled) == 1


@mark_known_issue("a role's fault is recorded even if it has no target")
def test_fault_that_strikes_no_node_is_not_counted(tmp_path):
    with guard_setup():
        summary = run_job(tmp_path, ["20,crash,leader,5"], 600, [(500, 50000)])
    assert summary["fault_count"] == 0
