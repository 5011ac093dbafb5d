"""The counting of the passes that a user's algorithm makes through the model."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest
from support.rounds import SPEC, Fleet

from orbital_rebalancer import Algorithm
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.algorithms.fedavg import ServerMomentum
from orbital_rebalancer.training.algorithms.gradient import OneGradient
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import get_components


@pytest.fixture
def build_user_recipe(monkeypatch):
    def build_user_recipe(extra_work):
        class Client(OneGradient):
            def train(self, task):
                extra_work(task)
                return super().train(task)

        module = SimpleNamespace(algorithm=Algorithm(Client, ServerMomentum))
        monkeypatch.setitem(sys.modules, "metered", module)
        get_components.cache_clear()
        return build_recipe("metered:algorithm", load_scenario(None, {}).training)

    return build_user_recipe


def repeat_epoch(task):
    task.compute_gradient(task.order)


def repeat_one_tile_and_skip_others(task):
    task.order = task.order[[0, 0]]


def pass_altered_tiles_to_the_model(task):
    task.model.compute_gradient(task.tiles[:, ::-1].copy(), task.labels, task.logit_offsets)


@pytest.mark.parametrize(
    "extra_work", [repeat_epoch, repeat_one_tile_and_skip_others, pass_altered_tiles_to_the_model]
)
def test_second_gradient_from_a_tile_is_refused_by_name(build_user_recipe, extra_work):
    with pytest.raises(InputError, match=r"'metered:algorithm' computes a second gradient.*P3"):
        Fleet().run_round(build_user_recipe(extra_work))


@pytest.mark.parametrize("orientation", range(1, 8))
def test_tile_may_be_flipped_or_rotated_into_another_tile(build_user_recipe, orientation):
    def transform_first_tile(task):
        tile = SPEC.list_orientations(SPEC.to_images(task.tiles[:1])[0])[[orientation]]
        task.model.compute_gradient(tile, task.labels[:1], task.logit_offsets)
        task.order = task.order[task.order > 0]

    fleet = Fleet(sample_counts=np.array([[64, 0, 0]]))
    fleet.tiles[0] = np.tile(SPEC.list_orientations(SPEC.to_images(fleet.tiles[0])[0]), (8, 1))
    fleet.run_round(build_user_recipe(transform_first_tile))


def test_undeclared_forward_passes_are_charged(build_user_recipe):
    def compute_extra_logits(task):
        for tiles in (task.tiles, task.tiles, task.tiles[:3]):
            task.model.compute_logits(tiles)

    fleet, recipe = Fleet(), build_user_recipe(compute_extra_logits)
    fleet.run_round(recipe)
    flops = fleet.layout.forward_flops
    assert get_components(fleet.layout, recipe).client.count_flops() == (2 * flops, 3 * flops)


def test_forward_passes_that_depend_on_the_data_must_be_declared(build_user_recipe):
    recipe = build_user_recipe(
        lambda task: task.model.compute_logits(task.tiles[task.tiles.any(axis=1)])
    )
    with pytest.raises(InputError, match="passed 12 tiles to compute_logits"):
        Fleet().run_round(recipe)
