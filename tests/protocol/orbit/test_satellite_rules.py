"""One satellite gets the plans of several forks, with the production code and without one rule."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import build_cluster, build_mesh_job, wrap_function

from orbital_rebalancer.protocol.messages import (
    LeaseHeader,
    PlanHeader,
    PlanMessage,
    Tag,
)
from orbital_rebalancer.protocol.plan_parts import RowTables, pack_parts
from orbital_rebalancer.protocol.satellite import admission
from orbital_rebalancer.protocol.satellite import state_machine as satellite
from orbital_rebalancer.protocol.state.retention import OWNED, RECLAIMABLE, RETAINED
from orbital_rebalancer.records.arrays import DISPATCH, HOP, PLAN_NODE, RECEIPT_REQUEST, HopKind
from orbital_rebalancer.records.history import Sent

pytestmark = pytest.mark.simulated

LEADER, MEMBER = 0, 1
EPOCH_S = 10.0


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return build_mesh_job(tmp_path_factory.mktemp("mesh"))


class Member:
    """Each plan gives the satellite's first tile a status, or with None leaves it out.

    With RECLAIMABLE, the satellite issues a receipt for the copy that it already holds.
    """

    def __init__(self, job):
        self.cluster, self.tile = build_cluster(job), job.initial_ranges[MEMBER][0][0]
        job.world.contacts.get_overlapping(0, 1)
        rows = job.world.contacts.rows
        self._contact = np.argmax((rows["source"] == MEMBER) & (rows["target"] == LEADER))

    def deliver_plan(self, epoch, status, delivered_epoch=1, start_s=None):
        start_s, hops = start_s or EPOCH_S * epoch, np.zeros(1, HOP)
        fields = ["kind", "source", "target", "contact", "start_s", "end_s", "bits"]
        hops[fields] = HopKind.REDUCE, MEMBER, LEADER, self._contact, start_s + 8, start_s + 9, 1e5
        statuses = {None: [], OWNED: [OWNED], RECLAIMABLE: [RETAINED, RECLAIMABLE]}[status]
        empty_classes = [(first, first, OWNED) for first in self.cluster.job.class_offsets[:-1]]
        owned = np.array(empty_classes + [(self.tile, self.tile + 1, value) for value in statuses])
        parts = pack_parts(
            nodes=np.array([(MEMBER, 1, True, 60.0, 0.0, 0.0)], PLAN_NODE),
            sample_counts=np.zeros((1, 10), int),
            row_counts=np.array([[1, len(owned), 0, 0]]),
            row_tables=RowTables(hops, owned, np.zeros(0, DISPATCH), np.zeros(0, RECEIPT_REQUEST)),
        )
        lease = LeaseHeader(1, LEADER, 0.0, delivered_epoch, [], {})
        header = PlanHeader(bytes([epoch]), b"", start_s, start_s + EPOCH_S, 0, 0, lease=lease)
        message = PlanMessage(Tag(1, epoch, 0), LEADER, start_s, header, parts, None)
        self.cluster.satellites[MEMBER].handle_event(message)

    def restart(self, files=None):
        if files is not None:
            self.cluster.disks[MEMBER].replace_files(files)
        self.cluster.satellites[MEMBER] = self.cluster.start_satellite(MEMBER)

    def has_tile(self):
        held = self.cluster.satellites[MEMBER]._store.held
        return any(first <= self.tile < stop for first, stop in held)


def forget_newer_renewals(patch):
    @wrap_function(patch, admission, "_apply_lease_header")
    def apply_lease_header(original, account, lease, satellite):
        return replace(original(account, lease, satellite), delivered_epoch=lease.delivered_epoch)


def admit_overlapping_plans(patch):
    @wrap_function(patch, satellite, "admit_actions")
    def admit_actions(original, energy, account, *args):
        return original(energy, replace(account, time_s=0.0), *args)


def test_other_fork_does_not_delete_a_tile_with_a_receipt(job, monkeypatch):
    def keeps_tile():
        member = Member(job)
        member.deliver_plan(2, RECLAIMABLE)
        member.restart()
        member.deliver_plan(3, None)
        return member.has_tile()

    assert keeps_tile()

    def skip_pin(self, execution, excess_captures):
        yield from ()
        return True

    monkeypatch.setattr(satellite.SatelliteMachine, "_pin_tiles", skip_pin)
    assert not keeps_tile()


def test_delayed_plan_does_not_shorten_a_pin(job, monkeypatch):
    def keeps_tile():
        member = Member(job)
        member.deliver_plan(3, RECLAIMABLE)
        member.restart()
        member.deliver_plan(2, RECLAIMABLE)
        member.deliver_plan(4, None, delivered_epoch=2)
        return member.has_tile()

    assert keeps_tile()
    admit_overlapping_plans(monkeypatch)
    monkeypatch.setattr(satellite.SatelliteMachine, "_find_conflict", lambda self, plan: None)
    assert not keeps_tile()


def test_copy_of_an_abandoned_fork_is_freed(job, monkeypatch):
    def keeps_tile():
        member = Member(job)
        member.deliver_plan(2, RECLAIMABLE)
        member.deliver_plan(4, None, delivered_epoch=3)
        return member.has_tile()

    assert not keeps_tile()

    @wrap_function(monkeypatch, admission, "_apply_lease_header")
    def keep_all_pins(original, account, lease, satellite):
        return replace(original(account, lease, satellite), pins=account.pins)

    assert keeps_tile()


@pytest.mark.parametrize("has_stale_disk", [False, True])
def test_fork_with_an_older_renewal_does_not_delete_a_verified_tile(
    job, monkeypatch, has_stale_disk
):
    def keeps_tile():
        member = Member(job)
        old_files = member.cluster.disks[MEMBER].copy_files()
        member.deliver_plan(2, RECLAIMABLE)
        member.restart(old_files if has_stale_disk else None)
        member.deliver_plan(3, OWNED, delivered_epoch=2)
        member.restart()
        member.deliver_plan(4, None)
        return member.has_tile()

    assert keeps_tile()
    forget_newer_renewals(monkeypatch)
    assert not keeps_tile()


def test_later_receipts_do_not_extend_an_earlier_pin(job):
    member = Member(job)
    member.deliver_plan(2, RECLAIMABLE)
    member.tile += 1
    member.deliver_plan(3, RECLAIMABLE)
    member.deliver_plan(4, RECLAIMABLE, delivered_epoch=2)
    member.tile -= 1
    assert not member.has_tile()


def test_link_serves_one_plan_at_a_time(job, monkeypatch):
    def list_sending_epochs():
        member = Member(job)
        member.deliver_plan(2, OWNED)
        member.restart({})
        member.deliver_plan(3, OWNED, start_s=2 * EPOCH_S + 0.5)
        return [event.epoch for event in member.cluster.events if isinstance(event, Sent)]

    assert list_sending_epochs() == [2]
    admit_overlapping_plans(monkeypatch)
    assert list_sending_epochs() == [2, 3]
