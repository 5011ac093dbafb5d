"""The ground uplinks lost tiles only to satellites that no surplus epoch occupies."""

import pytest
from orbit_support import build_fault, list_records, wrap_function
from protocol.test_final_polling import assert_all_tiles_are_held, run_to_target

from orbital_rebalancer.protocol.orbit.tenure import LeaderOutbox
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

SETTINGS = {"training.aggregator": "orbit", "data.tile_bytes": 2e8}
FAULTS = [build_fault("wipe_disk", (1,), 5, 5)]


def list_restoration_epochs(cluster):
    commits = {commit.epoch: commit for commit in list_records(cluster, Commit)}
    plans = (plan for plan in list_records(cluster, Plan) if plan.schedule.is_restoration)
    return [(plan, commits[plan.epoch]) for plan in plans]


def test_first_epoch_after_a_confirmed_stop_is_not_refused(tmp_path):
    cluster = run_to_target(tmp_path, FAULTS, **SETTINGS)
    assert_all_tiles_are_held(cluster)
    epochs = list_restoration_epochs(cluster)
    assert all(commit.reported.all() for _, commit in epochs)
    numbers = {plan.epoch for plan, _ in epochs}
    events = [event for event in cluster.events if getattr(event, "epoch", 0) in numbers]
    assert sum(commit.energy_wh for _, commit in epochs) == pytest.approx(sum_debited_wh(events))


def test_no_uplink_is_refused_if_the_confirmation_is_lost(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, LeaderOutbox, "_post_bundle")
    def drop_confirmation(original, self, destination, bundle, *arguments):
        return (
            0.0
            if getattr(bundle, "leader", 0) is None
            else original(self, destination, bundle, *arguments)
        )

    settings = SETTINGS | {"training.max_contact_wait_s": 1}
    cluster = run_to_target(tmp_path, FAULTS, **settings)
    assert_all_tiles_are_held(cluster)
    epochs = list_restoration_epochs(cluster)
    assert not epochs[0][1].reported.any()
    assert all(commit.reported[1] for plan, commit in epochs if len(plan.shipments))
