"""Steps that share passes through the model give the results of separate steps."""

import msgspec
import numpy as np
import pytest

from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.client_round import SharedClient, compute_update
from orbital_rebalancer.training.local_step import LocalStep, TileDraw
from orbital_rebalancer.training.models.catalog import build_model
from orbital_rebalancer.training.models.network import Network
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import build_broadcast
from orbital_rebalancer.training.server_state import initialize_state
from orbital_rebalancer.training.step_batch import start_in_batches

MODELS = [("mlp", Stage.WHOLE), ("patch_cnn", Stage.WHOLE), ("patch_cnn", Stage.TIED)]
CROPPED_MODELS = [("patch_cnn", Stage.SMALL_CROP), ("patch_cnn", Stage.LARGE_CROP)]
SHAPES = [(16, 3, 10), (8, 2, 3), (4, 1, 2), (12, 13, 45)]
"""The tile size, the band count and the class count."""
SAMPLE_COUNTS = [1] * 37 + [2] * 9 + [3] * 5 + [4] * 4 + [7] * 5 + [16, 16, 40, 1, 300]
CLASS_TILE_COUNT = 1000


def build_network(name, tile_size, band_count, class_count):
    names = tuple(map(str, range(class_count)))
    spec = TileSpec(names, tile_size, band_count, (120.0,) * band_count, (50.0,) * band_count)
    return build_model(name, spec, 32)


def build_steps(model, recipe, sample_counts, seed=0):
    rng, spec = np.random.default_rng(seed), model.spec
    quotas = rng.multinomial(sample_counts, np.full(spec.class_count, 1 / spec.class_count))
    broadcast = build_broadcast(
        model.layout, initialize_state(model.draw_parameters(rng)), recipe, quotas
    )
    offsets = [CLASS_TILE_COUNT * index for index in range(spec.class_count + 1)]
    steps = []
    for satellite, row in enumerate(quotas.tolist()):
        draw = TileDraw(offsets, (seed, satellite, 0), row)
        step = LocalStep(model, recipe, broadcast.copy(), draw, {})
        step.draw_tiles([(0, offsets[-1])])
        step.tiles = rng.integers(256, size=(sum(row), spec.pixel_byte_count), dtype=np.uint8)
        steps.append(step)
    return steps


def start_batches(steps):
    return list(start_in_batches(SharedClient(), steps))


def encode_result(result):
    state = {name: value.tobytes() for name, value in result.client_state.items()}
    return encode(result.update), result.checksum, state, result.errors.tobytes()


def build_gradient_recipe(stage=Stage.WHOLE, **settings):
    settings = {"whitening": False, "augments": True, "logit_adjustment": 0.5} | settings
    recipe = build_recipe("shampoo", TrainingSettings(), settings)
    return msgspec.structs.replace(recipe, stage=stage)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(("name", "stage"), MODELS)
def test_members_have_the_gradients_of_separate_passes(name, stage, shape):
    model, rng = build_network(name, *shape).get_stage_model(stage), np.random.default_rng(0)
    parameters, spec = model.draw_parameters(rng), model.spec
    weights = rng.random(spec.class_count, np.float32)
    for capacity, tile_count in [(1, 1), (2, 2), (3, 3), (4, 4), (8, 5), (8, 8), (16, 9)]:
        for count in (model.count_members(capacity), 2):
            tiles = rng.integers(256, size=(count, tile_count, spec.pixel_byte_count), dtype="u1")
            labels = rng.integers(spec.class_count, size=(count, tile_count))
            offsets = rng.random((count, spec.class_count), np.float32)
            members = model.compute_member_gradients(
                parameters, capacity, tiles, labels, offsets, weights
            )
            model.start_training(rng, capacity)
            model.parameters[:] = parameters
            for index, (gradient, loss, errors) in enumerate(zip(*members, strict=True)):
                expected = model.compute_gradient(
                    tiles[index], labels[index], offsets[index], weights
                )
                assert gradient.tobytes() == expected.tobytes()
                assert (loss, errors.tobytes()) == (model.loss, model.errors.tobytes())


@pytest.mark.parametrize(("name", "stage"), MODELS + CROPPED_MODELS)
def test_batched_steps_of_two_broadcasts_equal_separate_steps(name, stage, monkeypatch):
    model, recipe = build_network(name, *SHAPES[0]), build_gradient_recipe(stage, update_bits=24)
    steps = build_steps(model, recipe, SAMPLE_COUNTS) + build_steps(model, recipe, [1] * 9, seed=1)
    steps.insert(20, steps.pop())
    expected = [encode_result(step.compute_result(compute_update)) for step in steps]
    member_counts, compute_gradients = [], Network.compute_member_gradients

    def record_members(self, parameters, batch_size, tiles, *arguments):
        member_counts.append(len(tiles))
        return compute_gradients(self, parameters, batch_size, tiles, *arguments)

    monkeypatch.setattr(Network, "compute_member_gradients", record_members)
    assert [encode_result(finish()) for finish in start_batches(steps)] == expected
    assert max(member_counts) == 16


@pytest.mark.parametrize("algorithm", ["shampoo", "kfac", "scaffold"])
def test_steps_that_share_only_the_decoded_broadcast_equal_separate_steps(algorithm):
    recipe = build_recipe(algorithm, TrainingSettings())
    steps = build_steps(build_network("patch_cnn", *SHAPES[0]), recipe, [1, 1, 5, 40, 1])
    expected = [encode_result(step.compute_result(compute_update)) for step in steps]
    assert [encode_result(finish()) for finish in start_batches(steps)] == expected


def test_member_that_diverges_spares_the_others(monkeypatch):
    steps = build_steps(build_network("patch_cnn", *SHAPES[0]), build_gradient_recipe(), [1] * 8)
    expected = [step.compute_result(compute_update).checksum for step in steps]
    compute_gradients = Network.compute_member_gradients

    def overflow_member(self, parameters, batch_size, tiles, labels, logit_offsets, weights):
        logit_offsets[3] = np.inf
        return compute_gradients(
            self, parameters, batch_size, tiles, labels, logit_offsets, weights
        )

    monkeypatch.setattr(Network, "compute_member_gradients", overflow_member)
    functions = start_batches(steps)
    with pytest.raises(DivergenceError):
        functions.pop(3)()
    assert [finish().checksum for finish in functions] == expected[:3] + expected[4:]
