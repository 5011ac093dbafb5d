"""A satellite whose income falls short keeps its reserve, and `check` uses the true income."""

import math

import numpy as np
import pytest
from support.long_transfers import build_chain_settings
from support.orbit_jobs import build_mesh_job
from support.recording import get_codes
from support.true_worlds import build_rate_fault, record_job

from orbital_rebalancer.constellation.true_battery import TrueBattery
from orbital_rebalancer.constellation.true_rates import FactorProfile
from orbital_rebalancer.protocol.satellite import state_machine
from orbital_rebalancer.records.history import Debited, LoadDebited, ParcelSent, Sent, Trained
from orbital_rebalancer.simulation.jobs import build_custom_job

SATELLITE = 1
WEAK_BATTERY = {
    "energy.allowance_wh_per_orbit": 120,
    "energy.initial_wh": 48.3,
    "energy.battery_wh": 48.3,
    "energy.idle_w": 20,
    "training.horizon_s": 300,
}
"""The income is 75 W, and the 0.3 Wh above the reserve last about two rounds."""
AGGREGATORS = ["ground", "orbit"]


def record_outage(directory, aggregator, factor=0.0, start_s=35):
    job = build_mesh_job(directory, **WEAK_BATTERY, **{"training.aggregator": aggregator})
    return record_job(job, [build_rate_fault("low_income", (SATELLITE,), start_s, 150, factor)])


def list_own_events(run, event_type):
    return [e for e in run.events if type(e) is event_type and e.satellite == SATELLITE]


@pytest.mark.simulated
@pytest.mark.parametrize("factor", [0.0, 0.4])
@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_satellite_pauses_at_its_reserve_and_returns(tmp_path, aggregator, factor):
    run = record_outage(tmp_path, aggregator, factor)
    assert run.check().violations == []
    ends_s = np.array([event.end_s for event in list_own_events(run, Trained)])
    counts, _ = np.histogram(ends_s, [0, 35, 80, 150, 200, 300])
    assert counts[0] >= 2 and counts[4] >= 5
    assert 0 < counts[2] < 6 if factor else counts[2] == 0  # of 7 rounds


@pytest.mark.simulated
def test_satellite_stops_work_that_it_had_admitted(tmp_path):
    """The income fails within a plan, and the plan's debit assumed it."""
    settings = WEAK_BATTERY | {"energy.allowance_wh_per_orbit": 400, "energy.idle_w": 200}
    job = build_mesh_job(tmp_path, **settings)
    training = list_own_events(record_job(job), Trained)[3]
    fault = build_rate_fault("low_income", (SATELLITE,), training.start_s + 0.1, 150, 0.0)
    run = record_job(job, [fault])
    assert run.check().violations == []
    (debit,) = [event for event in list_own_events(run, Debited) if event.epoch == training.epoch]
    assert (training.start_s, training.end_s) in [load[:2] for load in debit.loads]
    assert training.epoch not in [event.epoch for event in list_own_events(run, Trained)]


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_check_finds_a_gauge_that_shows_the_forecast(tmp_path, monkeypatch, aggregator):
    monkeypatch.setattr(TrueBattery, "_list_shortfalls", lambda *_: [])
    assert get_codes(record_outage(tmp_path, aggregator).check()) >= {
        "below-reserve",
        "energy-refunded",
    }


@pytest.mark.simulated
def test_check_finds_work_that_continues_at_the_reserve(tmp_path, monkeypatch):
    monkeypatch.setattr(TrueBattery, "forecast_margin_wh", lambda *_: 0.0)
    assert record_outage(tmp_path, "ground").check().violations == []  # the shutdown alone suffices
    monkeypatch.setattr(TrueBattery, "find_shutdown_s", lambda *_: math.inf)
    assert get_codes(record_outage(tmp_path, "ground").check()) == {"below-reserve"}


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_shutdown_excuses_only_the_income_that_was_lost(tmp_path, aggregator):
    """The added load of 1 Wh overlaps no action, and the fault has cost 0.003 Wh."""
    run = record_outage(tmp_path, aggregator, factor=0.999)
    assert run.check().violations == []
    debit = list_own_events(run, Debited)[-1]
    run.edit_event(debit, loads=[*debit.loads, (400.0, 401.0, 3600.0)])
    assert get_codes(run.check()) == {"below-reserve"}


def test_shut_down_satellite_draws_no_idle_load(tmp_path):
    energy = build_mesh_job(tmp_path, **WEAK_BATTERY).world.energy
    factors = FactorProfile([build_rate_fault("low_income", (0,), 100, 1000, 0.0)])
    battery = energy.select(0, factors).battery
    assert battery.find_shutdown_s(48.3, 0, 2000, [], []) == pytest.approx(100 + 0.3 * 3600 / 20)
    assert battery.debit_loads(48.3, 0, 1000, [], [])[0] == 48
    gain_wh = (120 * 3600 / 5730 - 20) * 10 / 3600
    assert battery.debit_loads(48.3, 0, 1010, [], [])[0] == pytest.approx(48 + gain_wh)


@pytest.mark.simulated
def test_reserved_hop_pauses_during_a_shutdown(tmp_path):
    """The satellite is out of reach then, and executes its last plan alone."""
    battery = {"energy.battery_wh": 49, "energy.initial_wh": 49, "energy.idle_w": 150}
    settings = {"training.horizon_s": 70, "training.aggregator": "ground"} | battery
    job = build_custom_job(build_chain_settings(tmp_path, has_outage=True) | settings)
    run = record_job(job, [build_rate_fault("low_income", (SATELLITE,), 9, 28.8, 0.0)])
    assert run.check().violations == []
    ends_s = [
        e.end_s for e in run.events if type(e) is Sent and e.source == SATELLITE and e.plan_age
    ]
    counts, _ = np.histogram(ends_s, [12, 24, 26, 29, 40])
    assert counts[0] > 0 == counts[2] < counts[3]


def record_fall_after_checkpoint(directory):
    """Return the parcels' debits before a fall of income, without and with it, and its run."""
    settings = {
        "energy.idle_w": 150,
        "energy.initial_wh": 48.4,
        "energy.battery_wh": 48.4,
        "training.model_bytes": 1e9,
        "training.horizon_s": 40,
    }
    job = build_mesh_job(directory, **settings)
    healthy = record_job(job).events
    parcels = (event for event in healthy if type(event) is ParcelSent)
    checkpoint = next(item for item in parcels if item.kind == "Report" and item.tensor_byte_count)
    fault_s = checkpoint.segments[-1][1] + 0.1
    run = record_job(job, [build_rate_fault("low_income", (0, 1, 2, 3), fault_s, 150, 0.32)])
    expected, actual = (
        [event for event in events if type(event) is LoadDebited and event.loads[-1][1] < fault_s]
        for events in (healthy, run.events)
    )
    return expected, actual, run


@pytest.mark.simulated
def test_parcel_does_not_depend_on_the_later_income(tmp_path):
    expected, actual, run = record_fall_after_checkpoint(tmp_path)
    assert actual == expected
    assert run.check().violations == []


@pytest.mark.simulated
def test_check_finds_a_plan_that_draws_the_energy_of_a_parcel(tmp_path, monkeypatch):
    monkeypatch.setattr(state_machine, "find_plan_stop_s", lambda *_: math.inf)
    assert get_codes(record_fall_after_checkpoint(tmp_path)[2].check()) == {"below-reserve"}
