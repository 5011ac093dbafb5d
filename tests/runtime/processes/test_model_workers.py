"""Model workers give the results of the local computation, also when they fail."""

import contextlib
import os
import signal
from functools import partial

import numpy as np
import pytest
from support.rounds import SPEC, draw_tiles

from orbital_rebalancer.datasets.dataset import LabelledTiles
from orbital_rebalancer.runtime.processes.model_workers import ModelWorkers
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.client_round import ClientInput
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import build_broadcast, compute_update
from orbital_rebalancer.training.server_state import initialize_state
from orbital_rebalancer.training.trainer import build_trainer

pytestmark = pytest.mark.processes

SCENARIO = load_scenario(None, {})
LABELS = np.arange(150) % 3
TILES = draw_tiles(LABELS, np.random.default_rng(0))


def kill_process():
    os.kill(os.getpid(), signal.SIGKILL)


def raise_error():
    raise MemoryError


def loop_forever():
    while True:
        pass


@contextlib.contextmanager
def start_workers(trainer, failure):
    workers = ModelWorkers(trainer, LabelledTiles(TILES, LABELS), 2)

    def run_worker(index):
        if failure:
            trainer.model.start_training = trainer.model.compute_logits = lambda *_: failure()
        workers.serve_forever(index, 60.0, 0.05 if failure else 60.0)

    with contextlib.ExitStack() as stack, workers.listener:
        for index in range(workers.worker_count):
            task = Task("worker", partial(run_worker, index), 60.0, 60.0, [workers.listener])
            stack.callback(task.close)
        yield workers


@pytest.mark.parametrize("failure", [None, kill_process, raise_error, loop_forever])
def test_update_equals_the_local_one(failure):
    trainer, recipe = build_trainer(SCENARIO, SPEC), build_recipe("scaffold", SCENARIO.training)
    model, client_state, local_calls = trainer.model, {}, []

    def compute_locally(*arguments):
        local_calls.append(arguments)
        return compute_update(*arguments)

    with start_workers(trainer, failure) as workers:
        for seed in (0, 1) if failure else (0, 0, 0, 1, 1):
            state = initialize_state(trainer.initialize(seed))
            broadcast = build_broadcast(model.layout, state, recipe, np.array([[3, 3, 3]]))
            arguments = model, recipe, broadcast
            flip_seed = 30 if seed else None  # the highest bit of the first exponent
            inputs = ClientInput(
                TILES[:9], LABELS[:9], np.random.default_rng(7), client_state, flip_seed
            )
            expected = compute_update(*arguments, inputs)
            assert expected.is_repaired == bool(seed)
            result = workers.compute_update(
                compute_locally, *arguments, inputs._replace(rng=np.random.default_rng(7))
            )
            np.testing.assert_equal(result[1:], expected[1:])
            assert np.array_equal(result.update.packed, expected.update.packed)
            client_state = result.client_state
    assert len(local_calls) == (2 if failure else 0)


@pytest.mark.parametrize("failure", [None, kill_process])
@pytest.mark.parametrize("send_buffer_bytes", [2**12, 2**21], ids=["threads", "serial"])
def test_recalls_equal_the_local_ones(failure, send_buffer_bytes, monkeypatch):
    monkeypatch.setattr(f"{ModelWorkers.__module__}.SEND_BUFFER_BYTES", send_buffer_bytes)
    trainer = build_trainer(SCENARIO, SPEC)
    parameters = trainer.initialize(0)
    expected = trainer.evaluate(parameters, TILES, LABELS)
    with start_workers(trainer, failure) as workers:
        if not failure:
            trainer.model.compute_logits = None  # only in this process
        assert np.array_equal(workers.evaluate(parameters), expected)
        assert workers.poll_activity()
