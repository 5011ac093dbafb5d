from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.records.arrays import HOP, LOAD, SUNLIGHT, TRAINING

# Every event is on a multiple of STEP_S, so stepping through them is an exact reference.
STEP_S = 137.3
STEP_COUNT = 40
NO_LOADS = np.empty(0, LOAD)
steps = st.integers(0, STEP_COUNT)
powers = st.floats(0, 200)


@st.composite
def draw_models(draw):
    count = draw(st.integers(1, 4))

    def draw_array(strategy):
        return np.array(draw(st.lists(strategy, min_size=count, max_size=count)))

    sunlight = []
    for satellite in range(count):
        edges = sorted(draw(st.sets(steps, max_size=8)))
        pairs = zip(edges[::2], edges[1::2], strict=False)
        sunlight += [(satellite, start * STEP_S, end * STEP_S) for start, end in pairs]
    battery_wh = draw_array(st.floats(1, 150))
    return EnergyModel(
        battery_wh=battery_wh,
        reserve_wh=battery_wh * draw_array(st.floats(0, 1)),
        initial_wh=battery_wh * draw_array(st.floats(0, 1)),
        sunlit_income_w=draw_array(powers),
        eclipse_income_w=draw_array(st.floats(0, 20)),
        idle_w=draw_array(st.floats(0, 40)),
        compute_w=np.full(count, 25.0),
        transmit_w=np.full(count, 60.0),
        receive_w=np.full(count, 40.0),
        period_s=np.full(count, 5730.0),
        sunlight=np.array(sunlight, SUNLIGHT),
        end_s=STEP_COUNT * STEP_S,
    )


@st.composite
def draw_cases(draw):
    model = draw(draw_models())
    satellites = st.integers(0, len(model.idle_w) - 1)
    loads = [
        (satellite, min(a, b) * STEP_S, max(a, b) * STEP_S, power_w)
        for satellite, a, b, power_w in draw(st.lists(st.tuples(satellites, steps, steps, powers)))
    ]
    return model, np.array(loads, LOAD), *sorted((draw(steps), draw(steps)))


def simulate_levels(model, satellite, level_wh, first_step, stop_step, loads=NO_LOADS, cap=True):
    levels_wh = [level_wh]
    for step in range(first_step, stop_step):
        time_s = (step + 0.5) * STEP_S
        is_sunlit = any(s == satellite and a < time_s < b for s, a, b in model.sunlight.tolist())
        power_w = (model.sunlit_income_w if is_sunlit else model.eclipse_income_w)[satellite]
        power_w -= model.idle_w[satellite]
        power_w -= sum(w for s, a, b, w in loads.tolist() if s == satellite and a < time_s < b)
        level_wh += power_w * STEP_S / 3600
        if cap:
            level_wh = min(level_wh, model.battery_wh[satellite])
        levels_wh.append(level_wh)
    return levels_wh


@given(draw_cases())
@settings(max_examples=200, deadline=None)
def test_integration_matches_stepwise_reference(case):
    model, loads, first, stop = case
    trajectory = model.integrate(model.initial_wh, first * STEP_S, stop * STEP_S, loads)
    floors_wh = model.get_floors(stop * STEP_S)
    net_income_wh = model.get_net_income_wh(first * STEP_S, stop * STEP_S)
    for index, initial_wh in enumerate(model.initial_wh):
        levels_wh = simulate_levels(model, index, initial_wh, first, stop, loads)
        reserve_wh = model.reserve_wh[index]
        floor_wh = reserve_wh - min(simulate_levels(model, index, 0, stop, STEP_COUNT, cap=False))
        margin_wh = min(min(levels_wh) - reserve_wh, levels_wh[-1] - floor_wh)
        expected = pytest.approx((levels_wh[-1], min(levels_wh), margin_wh), abs=1e-8)
        assert tuple(values[index] for values in trajectory) == expected
        assert trajectory.end_levels_wh[index] <= model.battery_wh[index]
        assert floors_wh[index] == pytest.approx(floor_wh, abs=1e-8)
        uncapped_wh = simulate_levels(model, index, 0, first, stop, cap=False)[-1]
        assert net_income_wh[index] == pytest.approx(uncapped_wh, abs=1e-8)

        own_loads = loads[loads["satellite"] == index]
        own_loads["satellite"] = 0
        single = model.select(index)
        own = single.integrate(single.initial_wh, first * STEP_S, stop * STEP_S, own_loads)
        assert tuple(values[0] for values in own) == expected


@given(draw_cases())
@settings(max_examples=50, deadline=None)
def test_load_order_does_not_change_any_bit(case):
    model, loads, first, stop = case
    arguments = model.initial_wh, first * STEP_S, stop * STEP_S
    assert np.array_equal(
        model.integrate(*arguments, loads), model.integrate(*arguments, loads[::-1])
    )


def test_floor_is_the_lowest_level_that_survives_the_eclipses(create_world):
    energy = create_world({"energy.eclipse_factor": 0}, planes=4, satellites_per_plane=5).energy
    floors_wh = energy.get_floors(1234.5)
    assert floors_wh.max() > 52
    lowest_wh = energy.integrate(floors_wh, 1234.5, energy.end_s, NO_LOADS).min_levels_wh
    assert lowest_wh == pytest.approx(energy.reserve_wh, abs=1e-7)


def test_large_constellation_keeps_its_precision(create_world):
    energy = create_world({"training.horizon_s": 6000}, planes=60, satellites_per_plane=100).energy
    rng = np.random.default_rng(0)
    loads = np.empty(50_000, LOAD)
    loads["satellite"] = rng.integers(6000, size=len(loads))
    loads["start_s"] = rng.uniform(0, 5000, len(loads))
    loads["end_s"] = loads["start_s"] + rng.uniform(0, 100, len(loads))
    loads["power_w"] = rng.uniform(0, 60, len(loads))
    trajectory = energy.integrate(energy.initial_wh, 0, 5500, loads)
    for satellite in (0, 2999, 5999):
        own_loads = loads[loads["satellite"] == satellite]
        own_loads["satellite"] = 0
        single = energy.select(satellite)
        expected = np.ravel(single.integrate(single.initial_wh, 0, 5500, own_loads))
        assert np.array(trajectory)[:, satellite] == pytest.approx(expected, abs=1e-8)


def test_loads_omit_ground_stations(create_world):
    energy = create_world({"energy.receive_w": 40}, planes=1, satellites_per_plane=2).energy
    hops = np.zeros(2, HOP)
    hops["source"], hops["target"], hops["start_s"], hops["end_s"] = [2, 0], [0, 1], [1, 3], [2, 4]
    loads = energy.build_loads(hops, np.array([(1, 5, 9)], TRAINING))
    assert sorted(loads.tolist()) == [(0, 1, 2, 40), (0, 3, 4, 60), (1, 3, 4, 40), (1, 5, 9, 25)]


def test_idle_load_that_breaks_the_reserve_within_the_horizon_is_rejected(create_world):
    overrides = {"energy.allowance_wh_per_orbit": 0, "training.horizon_s": 6481}
    with pytest.raises(InputError, match=r"idle load alone.*reserve_wh within 6481 s"):
        create_world(overrides, planes=1)
    world = create_world(overrides | {"training.horizon_s": 6479}, planes=1)
    assert "after training.horizon_s (25)" in world.notices[0]


@given(draw_models(), powers, steps)
@settings(deadline=None)
def test_added_idle_load_gives_the_floors_of_a_new_model(model, load_w, step):
    loads_w, time_s = np.full(len(model.idle_w), load_w), step * STEP_S / 1.1
    expected_wh = replace(model, idle_w=model.idle_w + loads_w).get_floors(time_s)
    model.get_floors(time_s)
    assert model.add_idle_load(loads_w).get_floors(time_s) == pytest.approx(expected_wh, abs=1e-9)


times_s = st.floats(0, 1.2 * STEP_COUNT * STEP_S) | steps.map(lambda step: step * STEP_S)
intervals_s = st.tuples(times_s, times_s).map(sorted)
load_lists = st.lists(st.builds(lambda times, power_w: (*times, power_w), intervals_s, powers))


@settings(max_examples=300, deadline=None)
@given(draw_models(), st.floats(0, 200), intervals_s, load_lists, load_lists)
def test_scalar_battery_equals_the_arrays_bit_for_bit(model, level_wh, interval_s, loads, prepaid):
    model = model.select(0)
    tables = (np.array([(0, *load) for load in rows], LOAD) for rows in (loads, prepaid))
    expected = model.debit_loads(np.array([level_wh]), *interval_s, *tables)
    assert model.battery.debit_loads(level_wh, *interval_s, loads, prepaid) == (
        expected.end_levels_wh.item(),
        expected.margins_wh.item(),
    )
