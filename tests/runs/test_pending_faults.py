"""Which disk faults are pending in a run whose injector/ was deleted."""

import msgspec
import pytest

from orbital_rebalancer.compat.conversion.fault_checkpoint import restore_fault_checkpoint
from orbital_rebalancer.execution.fault_schedule import FaultSchedule
from orbital_rebalancer.records.history import DiskDamaged, FaultInjected
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.faults.disk_injector import read_fault_checkpoint

FIRST = FaultInjected("random-1-0", "wipe_disk", (0,), False, 10.0, 1.0)
SECOND = FaultInjected("random-2-0", "wipe_disk", (0,), False, 20.0, 1.0)
REMOTE = FaultInjected("random-2-1", "wipe_disk", (1,), False, 20.0, 1.0)
FULL = FaultInjected("random-2-2", "full_disk", (0,), False, 20.0, 1.0)
DAMAGE = DiskDamaged(0, "wipe_disk")


@pytest.mark.parametrize(
    ("events", "expected_ids"),
    [
        ([FIRST], [FIRST.fault_id]),
        ([FIRST, DAMAGE, SECOND], [SECOND.fault_id]),
        ([FIRST, DAMAGE, SECOND, DAMAGE], None),
        ([FIRST, SECOND, DAMAGE], None),
        ([FIRST, DAMAGE, REMOTE, FULL], None),
    ],
    ids=["one", "same target", "all applied", "skipped while absent", "no local damage"],
)
def test_only_faults_without_their_damage_fire_after_a_restoration(tmp_path, events, expected_ids):
    directory = RunDirectory(tmp_path)
    directory.get_satellite_directory(0).mkdir(parents=True)
    directory.history.mkdir()
    (directory.history / "host-0-1.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(events))
    restore_fault_checkpoint(directory, 0)
    fired_ids = None
    if directory.fault_checkpoint.exists():
        schedule = FaultSchedule([], range(1), read_fault_checkpoint(directory))
        fired_ids = [key for key, _, _ in schedule.begin_attempt(3, 30.0, 40.0, {}).fired]
    assert fired_ids == expected_ids
