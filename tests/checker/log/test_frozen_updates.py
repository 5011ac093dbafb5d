"""Exact updates omit frozen weights. Those of format version 3 held them."""

from dataclasses import replace

import numpy as np
import pytest

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.models import ModelCheck
from orbital_rebalancer.protocol.effects import LoadTensors, StoreTensors
from orbital_rebalancer.protocol.ground.version_store import VersionStore
from orbital_rebalancer.protocol.leading.model_server import ModelConfig
from orbital_rebalancer.records.arrays import CONTRIBUTION
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.codecs.packing import compute_checksum
from orbital_rebalancer.training.codecs.update_codec import FixedPointCodec, Update
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout, Segment
from orbital_rebalancer.training.recipes import build_recipe

LAYOUT = ParameterLayout(12, 2, 1.0, (Matrix("head", 2, 2, 3, 9),))
UNFROZEN_LAYOUT = replace(LAYOUT, matrices=(), vectors=(Segment("all", 0, 12),))
CHANGE = np.float32([0, 0, 0, 1, 2, 3, 4, 0, 0, 5, 6, 0]) / 8
RECIPE = build_recipe("fedavgm", TrainingSettings(update_bits=64))


def run_effects(effects, files):
    result = None
    while True:
        try:
            effect = effects.send(result)
        except StopIteration as stop:
            return stop.value
        result = files.get(effect.name) if isinstance(effect, LoadTensors) else None
        if isinstance(effect, StoreTensors):
            files.update(effect.files)


def build_store(layout):
    config = ModelConfig(
        layout, lambda: np.ones(12, np.float32), lambda values, _: values.tobytes(), 1.0
    )
    return VersionStore(config, lambda parameters: np.ones(2))


def commit_round(layout, files, recipe=RECIPE):
    """Return the files of version 0, and version 1."""
    store = build_store(layout)
    store.add_initial_version(initial := run_effects(store.store_initial_state(), files))
    update = (
        FixedPointCodec(layout, {}).encode(Update(CHANGE, {}, 1.0), 4, None, None).pack_values()
    )
    rows = np.zeros(1, CONTRIBUTION)
    rows["sample_count"], rows["checksum"] = 4, compute_checksum(update)
    return initial, run_effects(store.apply_round(recipe, update, rows), files)


@pytest.mark.parametrize("layout", [LAYOUT, UNFROZEN_LAYOUT])
@pytest.mark.parametrize(("sample_count", "codes"), [(4, []), (5, ["wrong-server-step"])])
def test_server_step_is_verified_for_both_update_lengths(layout, sample_count, codes):
    initial, version = commit_round(layout, files := {})
    version.contributions["sample_count"] = sample_count
    ModelCheck(initial, files.get, findings := Findings()).add_version(1, version, RECIPE)
    assert [violation.code for violation in findings.build_result(0).violations] == codes


def test_lost_state_is_recomputed_from_an_update_with_frozen_weights():
    initial, version = commit_round(UNFROZEN_LAYOUT, files := {})
    expected = files.pop(version.files.state)
    store = build_store(LAYOUT)
    store.add_initial_version(initial)
    store.add_version(version, RECIPE)
    run_effects(store.recover_state(), files)
    assert files[version.files.state] == expected


@pytest.mark.parametrize("algorithm", ["fedavg", "fedavgm", "fedprox"])
@pytest.mark.parametrize(("unit", "codes"), [(2**10, []), (1, ["wrong-server-step"])])
def test_step_of_buffers_is_verified_in_their_unit(monkeypatch, algorithm, unit, codes):
    monkeypatch.setattr("orbital_rebalancer.training.server_step.BUFFER_UNIT", unit)
    layout = replace(
        LAYOUT, matrices=(Matrix("head", 2, 2, 3, None),), buffers=(Segment("variance", 9, 3),)
    )
    recipe = build_recipe(algorithm, TrainingSettings(update_bits=64))
    initial, version = commit_round(layout, files := {}, recipe)
    ModelCheck(initial, files.get, findings := Findings()).add_version(1, version, recipe)
    assert [violation.code for violation in findings.build_result(0).violations] == codes
