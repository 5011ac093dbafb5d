"""How the costs of a run are divided among its faults."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.run_data import EpochData, RunData
from orbital_rebalancer.results.account.tile_account import GroundTiles, TileFlows
from orbital_rebalancer.results.forks import UncommittedEpoch


def build_epoch(end_s, missed=(0, 0), recovery_s=0, silent=(0, 0), lost_counts=(0, 0), **fields):
    """Return an epoch of two satellites, whose number is end_s / 10."""
    has_failed = fields.get("has_failed", False)
    return EpochData(**dict.fromkeys(EpochData._fields))._replace(
        **{"has_failed": has_failed, "failed_energy_wh": 3 * has_failed} | fields,
        number=end_s // 10,
        end_s=end_s,
        recovery_s=recovery_s,
        reported=~np.array(silent, bool),
        is_unavailable=np.array(silent, bool),
        was_emptied=np.zeros(2, bool),
        is_missed=np.array(missed, bool),
        contributor_count=0 if has_failed else 2 - sum(missed),
        lost_tile_counts=np.array(lost_counts),
    )


def list_effects(epochs, faults, later_counts=(0, 0), uncommitted_epochs=(), poll_s=0):
    """faults holds (kind, targets, time_s, duration_s). All lost tiles are restored."""
    lost_counts = sum((epoch.lost_tile_counts for epoch in epochs), np.array(later_counts))
    has_losses = bool(lost_counts.any())
    run = replace(
        RunData(**dict.fromkeys(RunData.__dataclass_fields__)),
        summary={
            "restored_tile_count": lost_counts.sum(),
            "restoration_s": 30 * has_losses + poll_s,
        },
        restoration_wh=6 * has_losses,
        epochs=epochs,
        uncommitted_epochs=uncommitted_epochs,
        faults=[
            FaultInjected(str(index), kind, targets, not targets, *times_s)
            for index, (kind, targets, *times_s) in enumerate(faults)
        ],
        node_names="ab",
        world=SimpleNamespace(idle_w=0, compute_w=360, transmit_w=0, receive_w=0, reserve_wh=5),
        tiles=TileFlows(*np.zeros((6, 2)))._replace(
            lost_tile_count=lost_counts, restored_tile_count=lost_counts
        ),
        ground_tiles=GroundTiles(),
        missing_counts=np.zeros(2),
        later_lost_tile_counts=np.array(later_counts),
        initial_counts=np.ones((2, 1)),
    )
    return list_fault_effects(run)


@pytest.mark.parametrize(
    ("crash_duration_s", "expected"),
    [
        (10, [(2, 3, 4 + 5, 1, 0, True, 0, 0, 0.5, 1.5), (3, 3, 5, 0, 7, True, 6, 30, 0.5, 1.5)]),
        (1, [(2, 3, 4, 1, 0, False, 0, 0, 0, 0), (3, 3, 10, 0, 7, False, 6, 30, 1, 3)]),
    ],
    ids=["crash_overlaps_the_failed_round", "crash_ends_before_it"],
)
def test_each_fault_has_its_rounds_and_their_costs(crash_duration_s, expected):
    epochs = [
        build_epoch(10),
        build_epoch(20, missed=(1, 0), recovery_s=4, silent=(1, 0)),
        build_epoch(30, has_failed=True, recovery_s=10, lost_counts=(0, 7)),
        build_epoch(40),
        build_epoch(50, recovery_s=3),
    ]
    faults = [
        ("crash", (0,), 12, crash_duration_s),
        ("wipe_disk", (1,), 25, 0),
        ("pause", (), 41, 3),
        ("crash", (1,), 60, 0),
    ]
    assert [effect[4:14] for effect in list_effects(epochs, faults)] == [
        *expected,
        (4, 4, 3, 0, 0, False, 0, 0, 0, 0),
        (None, None, 0, 0, 0, False, 0, 0, 0, 0),
    ]


@pytest.mark.parametrize(
    ("time_s", "later_counts", "expected"),
    [(9, (0, 0), (1, 2, 7)), (29, (0, 5), (3, 3, 5)), (29, (5, 0), (3, 3, 0))],
)
def test_disk_fault_after_the_report_has_the_losses_of_the_next_one(time_s, later_counts, expected):
    epochs = [build_epoch(10), build_epoch(20, lost_counts=(0, 7)), build_epoch(30)]
    effect = list_effects(epochs, [("wipe_disk", (1,), time_s, 0)], later_counts)[0]
    assert (effect.first_round, effect.last_round, effect.lost_tile_count) == expected


def test_concurrent_faults_have_the_updates_and_tiles_of_their_own_targets():
    epochs = [build_epoch(10, missed=(0, 1), lost_counts=(2, 7)), build_epoch(20)]
    first, second = list_effects(epochs, [("wipe_disk", (0,), 1, 0), ("wipe_disk", (1,), 2, 0)])
    assert (first.missed_update_count, first.restored_tile_count) == (0, 2)
    assert (second.missed_update_count, second.restored_tile_count) == (1, 7)


def test_the_fault_of_a_leader_has_the_outage_and_the_fork_although_it_has_ended():
    epochs = [
        build_epoch(10, leader=0),
        build_epoch(20, leader=0, has_failed=True, recovery_s=10),
        build_epoch(30, leader=1, recovery_s=2),
        build_epoch(40, leader=1),
    ]
    abandoned = UncommittedEpoch(9, "a", 32, 38, True, True, 8.0, 0.0, 1, 1.0)
    surplus = abandoned._replace(is_abandoned=False)
    faults = [("link_drop", (), 1, 99), ("crash", (0,), 15, 1)]
    other, crash = list_effects(epochs, faults, uncommitted_epochs=[abandoned, surplus])
    assert (crash.added_s, crash.abandoned_round_count, crash.abandoned_energy_wh) == (12, 1, 7)
    assert other.added_s == other.abandoned_round_count == 0


def test_costs_that_no_scheduled_fault_explains_have_their_own_row():
    epochs = [build_epoch(10, missed=(1, 0), recovery_s=4), build_epoch(20), build_epoch(30)]
    scheduled, other = list_effects(epochs, [("crash", (1,), 25, 1)])
    assert scheduled.added_s == 0
    assert (other.kind, other.added_s, other.missed_update_count) == ("unattributed", 4, 1)


def test_a_poll_after_the_target_is_no_fault():
    assert list_effects([build_epoch(10)], [], poll_s=30) == []


@pytest.mark.parametrize(
    ("kind", "level_wh", "expected"),
    [("low_income", 9, [0, 2]), ("low_income", 5.5, [1, 1]), ("slow_processor", 9, [1, 1])],
)
def test_fault_that_stops_nobody_takes_no_cost_of_a_crash(kind, level_wh, expected):
    """The crash of satellite 0 is over, but it is still silent. Satellite 1 misses a round too."""
    fields = {"min_levels_wh": np.full(2, level_wh)}
    epochs = [
        build_epoch(10, start_s=0, silent=(1, 0), recovery_s=2, **fields),
        build_epoch(20, start_s=10, missed=(1, 1), **fields),
    ]
    effects = list_effects(epochs, [(kind, (0, 1), 0, 100), ("crash", (0,), 5, 1)])
    assert [effect.missed_update_count for effect in effects] == expected
    assert [effect.added_s for effect in effects] == [0, 2]
