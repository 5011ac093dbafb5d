"""The fault check fails a job that leaves a restorable tile missing, or omits a loss."""

import importlib
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from support.paths import REPOSITORY_ROOT

from orbital_rebalancer.records.arrays import CONTACT, OWNED_RANGE, SHIPMENT
from orbital_rebalancer.records.captures import CaptureReport, CaptureSchedule
from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.runtime.files.capture_log_file import CaptureLogFile

HORIZON_S, GROUND = 1000.0, 2
OWNERS = [0, 0, 1, 1, GROUND, GROUND]
RESTORATION_CODE = "P1 restorable tiles are restored"


@pytest.fixture
def losses(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_ROOT)
    return importlib.import_module("benchmarks.fault_check.losses")


def build_audit(directory, absent_ids, loss_s=None, owners=OWNERS, **commit_fields):
    """Return the audit of a finished job with one commit, which reports a loss if loss_s is set.

    Satellite 0 reaches the station only through satellite 1. A tile takes 1 s on each link.
    """
    module = importlib.import_module("benchmarks.fault_check.audit")
    (directory / "scenario.toml").write_text("data.tile_bytes = 1e6")
    write_contacts(directory, HORIZON_S)
    audit, owners = module.Audit([directory]), np.array(owners)
    audit.genesis = SimpleNamespace(has_archive=True, node_names=("sat0", "sat1", "gs0"))
    audit.ground_index, audit.captures, audit.head_hash = GROUND, None, b"commit"
    audit.limits = [StoppingLimits(HORIZON_S, False, None)]
    audit.is_absent = np.isin(np.arange(len(owners)), absent_ids)
    audit.holders = np.where(audit.is_absent, module.NO_OWNER, owners)
    lost = [(owners[tile_id], tile_id, tile_id + 1) for tile_id in absent_ids if loss_s]
    fields = {field.name: None for field in msgspec.structs.fields(Commit) if field.required}
    fields |= {"previous_hash": b"genesis", "time_s": loss_s or 1.0, "energy_wh": 1.0}
    fields |= {"lost": np.array(lost, OWNED_RANGE), "handoffs": np.zeros(0, SHIPMENT)}
    for digest, record in (
        (b"genesis", audit.genesis),
        (b"commit", Commit(**fields | commit_fields)),
    ):
        audit.links[digest] = module.Link(record, owners, audit.is_absent & bool(loss_s))
    return audit


def write_contacts(directory, relay_end_s):
    rows = [(GROUND, 1, 0, HORIZON_S, 8e6, 0), (1, 0, 0, relay_end_s, 8e6, 0)]
    (directory / "contacts-v2.bin").write_bytes(np.array(rows, CONTACT).tobytes())


def list_violation_codes(losses, audit, missing_counts, faults=(), **summary_fields):
    summary = {"outcome": "horizon", "reached_target": False, "mission_time_s": HORIZON_S}
    summary |= {"missing_tile_counts": missing_counts, "lost_tile_count": audit.is_absent.sum()}
    audit.violations.clear()
    losses.audit_losses(audit, {"FaultInjected": faults}, summary | summary_fields)
    return [violation.partition(":")[0] for violation in audit.violations]


@pytest.mark.parametrize(("loss_s", "expected"), [(700, [RESTORATION_CODE]), (750, [])])
def test_reported_loss_must_be_restored_unless_it_is_late(losses, tmp_path, loss_s, expected):
    audit = build_audit(tmp_path, [0, 1], loss_s)
    assert list_violation_codes(losses, audit, {"sat0": 2}) == expected


def test_erased_tiles_must_be_restored_without_a_report(losses, tmp_path):
    audit = build_audit(tmp_path, [0, 1])
    assert list_violation_codes(losses, audit, {"sat0": 2}) == []
    audit.erasures.append((0, np.array([0, 1]), 90.0, 100.0))
    assert list_violation_codes(losses, audit, {"sat0": 2}) == [RESTORATION_CODE]


def test_loss_without_a_route_is_not_restorable(losses, tmp_path):
    audit = build_audit(tmp_path, [0], 100)
    assert list_violation_codes(losses, audit, {"sat0": 1}) == [RESTORATION_CODE]
    faults = [{"time_s": 200, "duration_s": HORIZON_S}]
    assert list_violation_codes(losses, audit, {"sat0": 1}, faults) == []
    write_contacts(tmp_path, relay_end_s=200)
    assert list_violation_codes(losses, audit, {"sat0": 1}) == []


@pytest.mark.parametrize(("budget_wh", "expected"), [(2, [RESTORATION_CODE]), (1.01, [])])
def test_restoration_must_fit_into_the_budget(losses, tmp_path, budget_wh, expected):
    audit = build_audit(tmp_path, [0], 100)
    audit.limits = [StoppingLimits(HORIZON_S, False, budget_wh)]
    audit.read_world = lambda: SimpleNamespace(receive_w=np.ones(2), transmit_w=np.ones(2))
    assert list_violation_codes(losses, audit, {"sat0": 1}) == expected


def test_loss_without_an_archive_is_restorable_only_from_a_copy(losses, tmp_path):
    audit = build_audit(tmp_path, [0], 100)
    audit.genesis.has_archive = False
    assert list_violation_codes(losses, audit, {"sat0": 1}) == []
    audit.holders[0] = 1
    assert list_violation_codes(losses, audit, {"sat0": 1}) == [RESTORATION_CODE]


def test_tiles_of_the_ground_are_restorable_at_any_time(losses, tmp_path):
    audit = build_audit(tmp_path, [4])
    assert list_violation_codes(losses, audit, {"ground": 1}) == [RESTORATION_CODE]


@pytest.mark.parametrize(("tile_id", "owner"), [(0, "sat0"), (4, "ground")])
def test_summary_must_state_the_loss_of_each_owner(losses, tmp_path, tile_id, owner):
    audit = build_audit(tmp_path, [tile_id])
    audit.genesis.has_archive = False
    assert list_violation_codes(losses, audit, {owner: 1}) == []
    for counts, fields in ({}, {}), ({"sat1": 1}, {}), ({owner: 1}, {"lost_tile_count": 0}):
        assert list_violation_codes(losses, audit, counts, **fields) == ["P1 loss is stated"]


@pytest.mark.parametrize(
    ("stop_number", "unreported_count", "is_valid"), [(1, 1, True), (1, 0, False), (2, 1, False)]
)
def test_stored_capture_must_have_an_owner_or_be_unreported(
    losses, tmp_path, stop_number, unreported_count, is_valid
):
    """Only the file in cameras/ shows that satellite 0 has stored its second capture."""
    report = CaptureReport(0, stop_number, [(0, 1)], 0)
    audit = build_audit(tmp_path, [], owners=[0, losses.NO_OWNER], captures=(report,))
    audit.captures = SimpleNamespace(schedule=CaptureSchedule(None, np.array([0.1, 0.2])))
    audit.first_owners, audit.was_stored = np.zeros(2, int), np.zeros(2, bool)
    capture_log = CaptureLogFile(tmp_path / "cameras" / "0", pytest.fail)
    capture_log.write_outcomes(capture_log.outcomes._replace(stored=[(0, 2)]))
    codes = list_violation_codes(losses, audit, {}, unreported_capture_count=unreported_count)
    assert codes == ([] if is_valid else ["P1 stored capture is stated"])
