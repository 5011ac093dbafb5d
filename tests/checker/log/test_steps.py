"""A server with a defect in its step or broadcast runs on, and the checker reports it."""

import numpy as np
import pytest
from support.paths import REPOSITORY_ROOT
from support.recording import get_codes

from orbital_rebalancer.protocol.leading import model_server
from orbital_rebalancer.records.history import ModelEncoded, StateStored, Stepped
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training.codecs.broadcast import BroadcastCodec

ROUND_COUNT = 4
TRAINERS = {
    "shampoo": {"training.algorithm": "shampoo"},
    "soap": {"training.algorithm": "soap"},
    "kfac_2_bits": {"training.algorithm": "kfac", "training.broadcast_bits": 2},
    "plug_in": {"training.algorithm": "custom_algorithm:fedyogi"},
}


@pytest.fixture(params=TRAINERS)
def run_rounds(request, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_ROOT / "examples")

    def run_cluster():
        cluster = InProcessCluster(
            build_custom_job({"planner.policy": "none"} | TRAINERS[request.param])
        )
        cluster.run_until_epoch(ROUND_COUNT)
        return cluster

    return run_cluster


@pytest.mark.simulated
def test_correct_server_passes(run_rounds):
    result = run_rounds().check_history()
    assert result.verdict == "passed"
    assert result.counts["server_step_count"] == result.counts["broadcast_count"] == ROUND_COUNT


@pytest.mark.simulated
def test_sum_applied_twice_in_one_step(monkeypatch, run_rounds):
    apply_update = model_server.apply_update

    def apply_twice(layout, state, *arguments):
        return apply_update(layout, apply_update(layout, state, *arguments).state, *arguments)

    monkeypatch.setattr(model_server, "apply_update", apply_twice)
    assert get_codes(run_rounds().check_history()) == {"wrong-server-step"}


@pytest.mark.simulated
def test_sum_applied_in_two_steps(monkeypatch, run_rounds):
    take_step = model_server.ModelServer.take_step

    def step_twice(*arguments):
        yield from take_step(*arguments)
        return (yield from take_step(*arguments))

    monkeypatch.setattr(model_server.ModelServer, "take_step", step_twice)
    assert get_codes(run_rounds().check_history()) == {"wrong-server-step"}


@pytest.mark.simulated
def test_sum_applied_again_in_the_next_round(monkeypatch, run_rounds):
    apply_update, sums = model_server.apply_update, []

    def apply_first_sum(layout, state, recipe, update_sum):
        sums.append(update_sum)
        return apply_update(layout, state, recipe, sums[0] if len(sums) == 2 else update_sum)

    monkeypatch.setattr(model_server, "apply_update", apply_first_sum)
    assert get_codes(run_rounds().check_history()) == {"wrong-server-step"}


@pytest.mark.simulated
def test_broadcast_of_the_previous_version(monkeypatch, run_rounds):
    build_broadcast, states = model_server.build_broadcast, []

    def build_stale_broadcast(layout, state, *arguments):
        states.append(state)
        return build_broadcast(layout, states[-2:][0], *arguments)

    monkeypatch.setattr(model_server, "build_broadcast", build_stale_broadcast)
    assert get_codes(run_rounds().check_history()) == {"wrong-broadcast"}


@pytest.mark.simulated
def test_codec_that_misplaces_the_weights(monkeypatch, run_rounds):
    encode = BroadcastCodec.encode

    def encode_shifted(codec, broadcast, *arguments):
        parameters = np.roll(broadcast.parameters, 1)
        return encode(codec, broadcast._replace(parameters=parameters), *arguments)

    monkeypatch.setattr(BroadcastCodec, "encode", encode_shifted)
    assert get_codes(run_rounds().check_history()) == {"wrong-broadcast"}


@pytest.mark.processes
@pytest.mark.parametrize(
    ("event_type", "expected_code"),
    [
        (Stepped, "wrong-server-step"),
        (StateStored, "wrong-server-step"),
        (ModelEncoded, "wrong-broadcast"),
    ],
)
def test_absent_evidence_is_a_violation(run, event_type, expected_code):
    run.remove_events(event_type)
    assert get_codes(run.check()) == {expected_code}
