"""The fault check's own audit of the stores and the steps, in benchmarks/."""

import importlib
import shutil
from collections import defaultdict
from contextlib import closing

import msgspec
import pytest
from support.orbit_jobs import build_fault, build_mesh_job, run_job
from support.paths import REPOSITORY_ROOT

from orbital_rebalancer.records.history import Stored
from orbital_rebalancer.records.store import (
    JOURNAL_NAME,
    SegmentSalvaged,
    TilesRemoved,
    get_segment_name,
)
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.journal import Journal

pytestmark = pytest.mark.processes

UNINDEXED_SEGMENT = 999


@pytest.fixture
def audit(recorded_directory, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_ROOT / "benchmarks")
    module = importlib.import_module("fault_check.audit")
    audit = module.Audit([shutil.copytree(recorded_directory, tmp_path / "run")])
    for payload in module.read_payloads(tmp_path / "run"):
        audit.add_entry(payload)
    assert (audit.audit_stopped_job(), audit.violations) == (0, [])
    return audit


@pytest.mark.parametrize("has_fault", [False, True])
def test_lost_journal_is_a_violation_without_a_fault(audit, run, tmp_path, has_fault):
    satellite = run.find_event(Stored)[1].satellite
    (tmp_path / "run" / "satellites" / str(satellite) / JOURNAL_NAME).unlink()
    if has_fault:
        audit.damaged_journal_satellites.add(satellite)
    assert audit.audit_stopped_job() == 0
    codes = [violation.partition(":")[0] for violation in audit.violations]
    assert codes == ([] if has_fault else ["P1 journal indexes owned tiles"])


def test_released_tile_of_a_salvaged_segment_is_not_held(audit, run, tmp_path):
    _, stored = run.find_event(Stored)
    store, tile_id = tmp_path / "run" / "satellites" / str(stored.satellite), stored.ranges[0][0]
    shutil.copy(*(store / get_segment_name(key) for key in (stored.segment, UNINDEXED_SEGMENT)))
    with closing(DirectoryDisk(store)) as disk:
        disk.open_directory()
        journal = Journal(disk)
        journal.recover()
        salvage = SegmentSalvaged(UNINDEXED_SEGMENT, stored.ranges)
        journal.append(salvage, TilesRemoved([(tile_id, tile_id + 1)]), must_sync=True)
    assert audit.audit_stopped_job() == 1
    assert audit.violations[0].startswith("P1 owner holds its tiles")


def test_first_steps_of_a_lease_and_a_rescue_start_from_their_versions(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_ROOT / "benchmarks")
    job = build_mesh_job(tmp_path, **{"planner.policy": "none"})
    cluster = run_job(job, [build_fault("partition", (0, 1), 15, 80)])
    audit, events = importlib.import_module("fault_check.audit").Audit([]), defaultdict(list)
    audit_steps = importlib.import_module("fault_check.history").audit_steps
    for entry in cluster.log.read_entries():
        audit.add_entry(entry.payload)
    for event in msgspec.to_builtins(cluster.events):
        events[event["event"]].append(event)
    audit_steps(audit, events)
    assert (audit.violations, audit.counts["P3 first step input"]) == ([], 2)
    for event in events["Stepped"]:
        event["before"] = (*event["before"][:2], 0, 0)
    audit_steps(audit, events)
    assert sum(item.startswith("P3 first step input") for item in audit.violations) == 2
