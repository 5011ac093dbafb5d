"""Work that overlaps other work in wall-clock time changes neither the log nor the model."""

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_mesh_job,
    wrap_function,
)

from orbital_rebalancer.execution import satellite_executor
from orbital_rebalancer.execution.in_process_loop import InProcessLoop
from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.leading import model_server
from orbital_rebalancer.protocol.orbit import orbit_leader
from orbital_rebalancer.records.history import Stepped
from orbital_rebalancer.records.tensor_files import decode_tensors, encode_tensors

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return build_mesh_job(tmp_path_factory.mktemp("job"), **{"training.horizon_s": 45})


@pytest.fixture(scope="module")
def planner(job):
    return ScriptedPlanner(job.planner, standbys=(1,))


@pytest.fixture(scope="module")
def serial(job, planner):
    """A run without hints."""
    return finish_job(build_cluster(job, planner=planner))


def finish_job(cluster):
    while cluster.run_step():
        pass
    return cluster


def list_payloads(cluster):
    return [entry.payload for entry in cluster.log.read_entries()]


def list_steps(cluster):
    return [event for event in cluster.events if isinstance(event, Stepped)]


def test_background_tasks_leave_the_log_unchanged(job, planner, serial, monkeypatch):
    @wrap_function(monkeypatch, InProcessLoop, "_execute_leader_effect")
    def run_task(original, loop, effect):
        if isinstance(effect, effects.RunInBackground):
            effect.task()
        return original(loop, effect)

    @wrap_function(monkeypatch, orbit_leader, "Raw")
    def count_packed_schedule(original, data):
        packed_schedules.append(data)
        return original(data)

    cluster, packed_schedules = build_cluster(job, planner=planner), []
    cluster.satellites[0].has_idle_time = True
    monkeypatch.setitem(satellite_executor._EFFECT_HANDLERS, effects.SendHint, lambda *_: None)
    while cluster.run_step():
        cluster.satellites[0].run_idle_task()
    assert packed_schedules
    assert list_payloads(cluster) == list_payloads(serial)


def alter_sum(hint):
    tensors = decode_tensors(hint.tensors)
    tensors["packed"] = tensors["packed"] ^ 1
    return replace(hint, tensors=encode_tensors(tensors))


@pytest.mark.parametrize(
    ("alter_hint", "is_computed", "is_used"),
    [
        (lambda hint: hint, True, True),
        (alter_sum, True, False),
        (lambda hint: replace(hint, parent_hash=bytes(32)), False, False),
        (lambda hint: replace(hint, tensors=b"malformed"), False, False),
    ],
    ids=["true", "other sum", "other fork", "malformed"],
)
def test_standby_uses_only_a_true_hint(
    job, planner, serial, monkeypatch, alter_hint, is_computed, is_used
):
    @wrap_function(monkeypatch, SatelliteExecutor, "execute_effect")
    def deliver_hint(original, executor, effect):
        if isinstance(effect, effects.SendHint):
            hints.append(effect.message)
            cluster.satellites[effect.endpoint].add_hint(alter_hint(effect.message))
        return original(executor, effect)

    @wrap_function(monkeypatch, model_server, "apply_update")
    def count_update(original, *arguments):
        is_early_flags.append(is_idle)
        return original(*arguments)

    hints, is_early_flags, is_idle = [], [], False
    cluster = build_cluster(job, planner=planner)
    while cluster.run_step():
        is_idle = True
        cluster.satellites[1].run_idle_task()
        is_idle = False
    assert list_payloads(cluster) == list_payloads(serial)
    assert list_steps(cluster) == list_steps(serial)
    assert hints
    assert is_early_flags.count(True) == is_computed * len(hints)
    assert is_early_flags.count(False) == len(list_steps(serial)) - is_used * len(hints)
