"""A checkpoint that was evaluated ahead of its arrival gives the same version."""

from unittest.mock import Mock

import numpy as np
import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.protocol.ground.version_store import VersionStore
from orbital_rebalancer.protocol.leading.model_server import ModelConfig
from orbital_rebalancer.training.codecs.checkpoint import CHECKPOINT_BITS, encode_checkpoint
from orbital_rebalancer.training.models.layout import ParameterLayout, Segment

LAYOUT = ParameterLayout(2, 2, 1.0, (), (Segment("all", 0, 2),))


def build_checkpoint(value):
    return encode_checkpoint(LAYOUT, np.float32([value, value]), CHECKPOINT_BITS).tobytes()


def build_store(evaluate):
    config = ModelConfig(LAYOUT, lambda: np.ones(2, np.float32), lambda *_: b"model", 1.0)
    return VersionStore(config, evaluate)


def compute_accuracy(store, checkpoint):
    effects = store.store_checkpoint(checkpoint, 1, None)
    with pytest.raises(StopIteration) as stop:
        while True:
            next(effects)
    return stop.value.value.accuracy


def test_each_checkpoint_gets_its_own_accuracy_and_is_evaluated_once():
    store = build_store(evaluate := Mock(side_effect=lambda parameters: parameters.astype(float)))
    for value in 0.25, 0.5:
        store.prepare_evaluation(build_checkpoint(value))
    values = [0.5, 0.75, 0.25]
    assert [compute_accuracy(store, build_checkpoint(value)) for value in values] == values
    assert evaluate.call_count == len(values)


def test_failed_evaluation_raises_only_once_its_checkpoint_arrives():
    store = build_store(Mock(side_effect=InputError("the model failed")))
    store.prepare_evaluation(build_checkpoint(0.5))
    with pytest.raises(InputError, match="the model failed"):
        compute_accuracy(store, build_checkpoint(0.5))
