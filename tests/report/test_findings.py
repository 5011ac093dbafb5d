from dataclasses import replace

import pytest

from orbital_rebalancer.report.baselines import TimeToTarget
from orbital_rebalancer.report.run_data import RunData
from orbital_rebalancer.report.run_findings import build_badge, describe_move_benefit
from orbital_rebalancer.report.time_findings import (
    TIME_CAUSES,
    compare_ground_training,
    compare_with_forecast,
    explain_forecast_error,
)
from orbital_rebalancer.scenario.schema import Scenario

EMPTY_RUN = RunData(**dict.fromkeys(RunData.__dataclass_fields__) | {"scenario": Scenario()})
SUMMARY = {"reached_target": True, "mission_time_s": 100, "policy": "planned"}


def test_a_run_outside_its_predicted_interval_has_a_caveat_with_the_cause():
    forecast = {"reaches_target": True, "mission_time_s": 40, "round_count": 10}
    run = replace(EMPTY_RUN, summary=SUMMARY | dict.fromkeys(TIME_CAUSES, 0) | {"round_count": 20})
    assert explain_forecast_error(replace(run, forecast=forecast | {"interval_s": (9, 101)})) == []
    (caveat,) = explain_forecast_error(replace(run, forecast=forecast | {"interval_s": (9, 99)}))
    assert "20 rounds of 5 s on average. The forecast at its start was 40 s for 10 rounds" in caveat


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
def test_the_move_benefit_needs_the_run_and_its_forecast_to_agree(
    interval_s, own_s, faults, expected
):
    run = replace(EMPTY_RUN, summary=SUMMARY | {"moved_tile_count": 5}, faults=faults)
    baseline = TimeToTarget("none", "predicted", sum(interval_s) / 2, *interval_s, True)
    own = baseline._replace(policy="planned", mission_time_s=own_s)
    assert describe_move_benefit(run, [own, baseline]).answer == expected


@pytest.mark.parametrize(
    ("low_s", "expected"), [(90, "One run cannot tell."), (110, "Probably yes.")]
)
def test_the_move_benefit_needs_the_interval_of_a_baseline_that_misses(low_s, expected):
    run = replace(EMPTY_RUN, summary=SUMMARY | {"moved_tile_count": 5})
    own = TimeToTarget("planned", "predicted", 100, 70, 140, True)
    baseline = TimeToTarget("none", "predicted", 150, low_s, 200, False)
    assert describe_move_benefit(run, [own, baseline]).answer == expected


@pytest.mark.parametrize(
    ("policy", "moved_tile_count", "expected"),
    [
        ("planned", 0, "planned,full"),
        ("planned", 5, "planned,none"),
        ("none", 0, "none,planned,full"),
    ],
)
def test_the_advised_comparison_has_a_policy_that_gives_another_job(
    policy, moved_tile_count, expected
):
    summary = SUMMARY | {"policy": policy, "moved_tile_count": moved_tile_count}
    finding = describe_move_benefit(replace(EMPTY_RUN, summary=summary), [])
    assert finding.detail.endswith(f"compare --policies {expected}.")


def test_a_run_inside_its_predicted_interval_separates_more_rounds_from_slower_ones():
    measured_s = dict.fromkeys(TIME_CAUSES, 0) | {"arithmetic_s": 90, "link_s": 10}
    forecast = {"reaches_target": True, "mission_time_s": 60, "round_count": 10}
    forecast |= {"interval_s": (30, 200), "time_use": {"arithmetic_s": 45, "link_s": 15}}
    run = replace(EMPTY_RUN, summary=SUMMARY | measured_s | {"round_count": 20}, forecast=forecast)
    assert "The number of rounds alone accounts for 60 s more." in compare_with_forecast(run)
    assert compare_with_forecast(run).endswith("differs most is links, with 20 s less.")
