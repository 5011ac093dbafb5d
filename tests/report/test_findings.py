from dataclasses import replace

import numpy as np
import pytest

from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.report.baselines import TimeToTarget
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.run_data import EpochData, RunData
from orbital_rebalancer.report.run_findings import build_badge, describe_payoff
from orbital_rebalancer.report.time_findings import compare_ground_training, explain_forecast_error

EMPTY_RUN = RunData(**dict.fromkeys(RunData.__dataclass_fields__))
SUMMARY = {"reached_target": True, "mission_time_s": 100, "policy": "planned"}


def build_epoch(end_s, contributor_count=2, recovery_s=0, silent=(0, 0), lost_counts=(0, 0)):
    return EpochData(**dict.fromkeys(EpochData._fields))._replace(
        end_s=end_s,
        outage_s=0.0,
        missed_update_count=2 - contributor_count,
        phases_s=np.array([0, 0, 0, recovery_s, 0 if contributor_count else 10]),
        reported=~np.array(silent, bool),
        is_unavailable=np.array(silent, bool),
        trainer_count=2,
        contributor_count=contributor_count,
        lost_tile_counts=np.array(lost_counts),
    )


def test_each_fault_has_its_rounds_and_its_share_of_their_costs():
    epochs = [
        build_epoch(10),
        build_epoch(20, contributor_count=1, recovery_s=4, silent=(1, 0)),
        build_epoch(30, contributor_count=0, lost_counts=(0, 7)),
        build_epoch(40),
        build_epoch(50, recovery_s=3),
    ]
    faults = [
        FaultInjected("0", "crash", (0,), False, 12, 1),
        FaultInjected("1", "wipe_disk", (1,), False, 25, 0),
        FaultInjected("2", "pause", (), True, 41, 3),
        FaultInjected("3", "crash", (1,), False, 60, 0),
    ]
    run = replace(
        EMPTY_RUN,
        summary={"restored_tile_count": 7, "restoration_s": 30},
        restoration_wh=6,
        epochs=epochs,
        faults=faults,
        node_names="ab",
        later_lost_tile_counts=np.zeros(2),
        initial_counts=np.ones((2, 1)),
    )
    assert [effect[4:] for effect in list_fault_effects(run)] == [
        (2, 3, 4 + 5, 1 + 1, 0, True, 0, 0),
        (3, 3, 5, 1, 7, True, 6, 30),
        (4, 4, 3, 0, 0, False, 0, 0),
        (None, None, 0, 0, 0, False, 0, 0),
    ]


@pytest.mark.parametrize(
    ("time_s", "later_counts", "expected"),
    [(9, (0, 0), (1, 2, 7)), (29, (0, 5), (3, 3, 5)), (29, (5, 0), (3, 3, 0))],
)
def test_disk_fault_after_the_report_has_the_losses_of_the_next_one(time_s, later_counts, expected):
    run = replace(
        EMPTY_RUN,
        summary={"restored_tile_count": 7, "restoration_s": 30},
        restoration_wh=0,
        epochs=[build_epoch(10), build_epoch(20, lost_counts=(0, 7)), build_epoch(30)],
        faults=[FaultInjected("0", "wipe_disk", (1,), False, time_s, 0)],
        node_names="ab",
        later_lost_tile_counts=np.array(later_counts),
        initial_counts=np.ones((2, 1)),
    )
    (effect,) = list_fault_effects(run)
    assert (effect.first_round, effect.last_round, effect.lost_tile_count) == expected


def test_a_run_outside_its_predicted_interval_has_a_caveat_with_the_cause():
    forecast = {"reaches_target": True, "mission_time_s": 40, "round_count": 10}
    run = replace(EMPTY_RUN, summary=SUMMARY | {"round_count": 20})
    assert explain_forecast_error(replace(run, forecast=forecast | {"interval_s": (9, 101)})) == []
    (caveat,) = explain_forecast_error(replace(run, forecast=forecast | {"interval_s": (9, 99)}))
    assert "20 rounds of 5 s on average; the forecast had 10 of 4 s" in caveat


@pytest.mark.parametrize(("ground_s", "caveat_count"), [(None, 0), (101, 0), (99, 1)])
def test_ground_training_is_named_only_if_it_is_sooner(ground_s, caveat_count):
    run = replace(EMPTY_RUN, summary=SUMMARY, forecast={"ground_training_s": ground_s})
    assert len(compare_ground_training(run)) == caveat_count


def test_missing_tiles_are_in_the_badge():
    run = replace(EMPTY_RUN, summary=SUMMARY | {"missing_tile_counts": {"a": 2975}})
    badge = build_badge(run, {"verdict": "incomplete", "counts": {}})
    assert badge == ("warning", "2,975 tiles missing · Check incomplete")


@pytest.mark.parametrize(
    ("interval_s", "own_s", "faults", "expected"),
    [
        ((150, 250), 100, [], "Probably yes."),
        ((150, 250), 195, [], "One run cannot tell."),
        ((900, 1100), 500, [], "One run cannot tell."),
        ((90, 250), 100, [], "One run cannot tell."),
        ((50, 90), 100, [], "Probably not."),
        ((50, 90), 72, [], "One run cannot tell."),
        ((50, 90), 100, ["crash"], "One run cannot tell."),
    ],
)
def test_the_payoff_needs_the_run_and_its_forecast_to_agree(interval_s, own_s, faults, expected):
    run = replace(EMPTY_RUN, summary=SUMMARY | {"moved_tile_count": 5}, faults=faults)
    baseline = TimeToTarget("none", "predicted", sum(interval_s) / 2, *interval_s, True)
    own = baseline._replace(policy="planned", mission_time_s=own_s)
    assert describe_payoff(run, [own, baseline]).answer == expected


@pytest.mark.parametrize(
    ("low_s", "expected"), [(90, "One run cannot tell."), (110, "Probably yes.")]
)
def test_the_payoff_needs_the_interval_of_a_baseline_that_misses(low_s, expected):
    run = replace(EMPTY_RUN, summary=SUMMARY | {"moved_tile_count": 5})
    own = TimeToTarget("planned", "predicted", 100, 70, 140, True)
    baseline = TimeToTarget("none", "predicted", 150, low_s, 200, False)
    assert describe_payoff(run, [own, baseline]).answer == expected
