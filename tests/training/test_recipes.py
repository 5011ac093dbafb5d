"""From a scenario's keys to its recipes."""

import numpy as np
import pytest
from support.paths import REPOSITORY_ROOT
from support.rounds import Fleet

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.validation import BUILTIN_ALGORITHMS
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS, sends_one_gradient
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.recipes import compute_uplink_asymmetry, list_recipes

EXAMPLES_DIRECTORY = REPOSITORY_ROOT / "examples"


@pytest.fixture
def load_recipes(tmp_path):
    path = tmp_path / "scenario.toml"
    path.touch()
    return lambda *overrides: list_recipes(load_scenario(path, overrides), Fleet().layout)


def test_scenarios_accept_exactly_the_registered_algorithms():
    assert set(BUILTIN_ALGORITHMS) == set(ALGORITHMS)


def test_only_auto_recovers(load_recipes):
    assert {recipe.has_recovery for recipe in load_recipes()} == {True}
    [recipe] = load_recipes("training.algorithm=kfac")
    assert not recipe.has_recovery


def test_server_momentum_alone_means_fedavgm(load_recipes):
    [recipe] = load_recipes("training.server_momentum=0", "training.update_bits=64")
    assert recipe == Recipe(server_momentum=0.0, augments=True)


def test_keys_of_local_sgd_restrict_auto_to_it(load_recipes):
    [recipe] = load_recipes("training.learning_rate=0.25", "training.batch_size=32")
    assert (recipe.algorithm, recipe.learning_rate, recipe.batch_size) == ("local_soap", 0.25, 32)


def test_keys_apply_to_every_candidate(load_recipes):
    recipes = load_recipes(
        "training.logit_adjustment=false",
        "training.update_bits=5",
        "training.broadcast_bits=7",
        "ground.uplink_rate_bps=250e3",
    )
    values = {
        (recipe.logit_adjustment, recipe.update_bits, recipe.broadcast_bits) for recipe in recipes
    }
    assert values == {(0, 5, 7)}


def test_slow_uplink_narrows_the_broadcast(load_recipes):
    recipes = load_recipes("ground.uplink_rate_bps=250e3")
    assert [recipe.algorithm for recipe in recipes if recipe.broadcast_bits > 3] == ["shampoo"]
    recipes = load_recipes("ground.uplink_rate_bps=250e3", "training.aggregator=orbit")
    assert {recipe.broadcast_bits for recipe in recipes} == {8}
    assert min(recipe.broadcast_bits for recipe in load_recipes("ground.uplink_rate_bps=1e8")) == 8


@pytest.mark.parametrize("terminal_count", [1, 2, 6])
@pytest.mark.parametrize(("start_s", "expected"), [(2000, 500), (3000, 1000)])
def test_uplink_asymmetry_comes_from_a_contact_table(tmp_path, terminal_count, start_s, expected):
    path = tmp_path / "contacts.csv"
    path.write_text(
        "source,target,start_s,end_s,rate_bps,reverse_rate_bps\n"
        f"sat0,gs0,0,3000,1e9,1e6\nsat1,gs0,{start_s},6000,1e9,1e6\n"
    )
    overrides = {"constellation.contacts": path, "constellation.period_s": 5700}
    scenario = load_scenario(None, overrides | {"ground.terminal_count": terminal_count})
    world = build_world(scenario)
    assert compute_uplink_asymmetry(scenario, world) == expected
    with select_readers(8):
        assert compute_uplink_asymmetry(scenario, world) == 1000 / terminal_count


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("training.algorithm=fedavgn", "Did you mean 'fedavg"),
        ("training.algorithm=math:pi", "expected an Algorithm, got float"),
        ("training.update_bits=40", "expected 2 to 32, or 64"),
        ("training.broadcast_bits=24", "expected 2 to 16, or 32"),
        ("training.server_learning_rate=0.1", "needs training.algorithm"),
    ],
)
def test_bad_key_is_named(load_recipes, override, message):
    with pytest.raises(InputError, match=message):
        load_recipes(override)


def test_example_algorithm_learns(load_recipes, monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLES_DIRECTORY)
    [recipe] = load_recipes("training.algorithm=custom_algorithm:fedyogi")
    fleet = Fleet(sample_counts=np.full((2, 3), 40))
    assert [fleet.run_round(recipe) for _ in range(8)][-1].recalls.mean() > 0.9


def test_kfac_without_output_factors_learns_from_a_narrow_broadcast(load_recipes):
    [recipe] = load_recipes("training.algorithm=kfac", "training.broadcast_bits=4")
    assert recipe.output_damping == 0
    fleet = Fleet(sample_counts=np.full((2, 3), 40))
    assert [fleet.run_round(recipe) for _ in range(8)][-1].recalls.mean() > 0.9


def test_rare_class_widens_automatic_updates_only():
    layout = ParameterLayout(8, 10, 1.0, ())

    def get_update_bits(rare_count, overrides=()):
        scenario = load_scenario(None, {"training.algorithm": "kfac", **dict(overrides)})
        label_counts = np.array([[1000] * 9 + [rare_count]])
        return list_recipes(scenario, layout, None, label_counts)[0].update_bits

    assert get_update_bits(1) >= get_update_bits(1000) + 4
    assert get_update_bits(0) == get_update_bits(1000)
    assert get_update_bits(1, {"training.update_bits": 7}) == 7


def test_imbalance_that_the_sampler_removes_does_not_widen_updates():
    layout = ParameterLayout(8, 10, 1.0, ())

    def get_update_bits(label_counts, sampler="auto"):
        scenario = load_scenario(None, {"training.algorithm": "kfac", "training.sampler": sampler})
        return list_recipes(scenario, layout, None, label_counts)[0].update_bits

    base_bits = get_update_bits(np.full((9, 10), 1000))
    imbalanced_counts = np.hstack([1000 * np.eye(9, dtype=int), np.full((9, 1), 9000)])
    assert get_update_bits(imbalanced_counts) == base_bits
    assert get_update_bits(imbalanced_counts, "uniform") >= base_bits + 4
    # The class totals are equal, but one satellite holds all tiles of class 0.
    concentrated_counts = np.array([[0] + [1000] * 9] * 99 + [[99_000] + [0] * 9])
    assert get_update_bits(concentrated_counts) >= base_bits + 4


def test_a_baseline_can_have_every_part_that_is_not_the_algorithm(load_recipes):
    keys = "algorithm=fedadam replay_share=0.5 whitening=true average_decay=0.9 weight_decay=0.1"
    [recipe] = load_recipes(*(f"training.{key}" for key in keys.split()))
    assert (recipe.replay_share, recipe.weight_decay, recipe.augments) == (0.5, 0.1, True)
    fleet = Fleet(sample_counts=np.full((2, 3), 40))
    assert [fleet.run_round(recipe) for _ in range(8)][-1].recalls.mean() > 0.9
    assert {"average", "whitening/matrix"} <= fleet.state.keys()


def test_images_with_an_orientation_are_not_augmented(load_recipes):
    recipes = load_recipes("data.has_orientation=true")
    assert not any(recipe.augments or recipe.replay_share for recipe in recipes)


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_local_steps_balance_each_satellite_by_default(algorithm):
    training = load_scenario(None, {"training.algorithm": algorithm}).training
    assert training.get_sampler() == ("pooled" if sends_one_gradient(algorithm) else "quota")
