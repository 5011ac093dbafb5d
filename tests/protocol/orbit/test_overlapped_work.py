"""Work that overlaps other work in wall-clock time changes neither the log nor the model."""

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
)

from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.leading import model_server
from orbital_rebalancer.protocol.orbit.time_service import TimeService
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.records.facts import Charge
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
    """A run without early charges or hints."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(TimeService, "_charge_next_hop", lambda service: iter(()))
        return finish_job(build_cluster(job, planner=planner))


def finish_job(cluster):
    while cluster.run_step():
        pass
    return cluster


def list_payloads(cluster):
    return [entry.payload for entry in cluster.log.read_entries()]


def list_steps(cluster):
    return [event for event in cluster.events if isinstance(event, Stepped)]


def track_early_charges(monkeypatch):
    """Return the list of the entry counts at which a Charge has preceded an acknowledgement."""

    @wrap_function(monkeypatch, TimeService, "_charge_next_hop")
    def charge_next_hop(original, service):
        entry_count = service._log.entry_count
        yield from original(service)
        if service._log.entry_count > entry_count:
            entry_counts.append(entry_count)

    entry_counts = []
    return entry_counts


def test_early_charges_leave_the_log_unchanged(job, planner, serial, monkeypatch):
    early_charges = track_early_charges(monkeypatch)
    cluster = finish_job(build_cluster(job, planner=planner))
    assert list_payloads(cluster) == list_payloads(serial)
    assert early_charges


def test_stop_between_an_early_charge_and_the_acknowledgement_changes_nothing(
    job, planner, serial, monkeypatch
):
    early_charges, stop_count = track_early_charges(monkeypatch), 0
    cluster = build_cluster(job, planner=planner)
    while cluster.run_step():
        if len(early_charges) > stop_count:
            stop_count += 1
            cluster.restart_job()
    assert stop_count > 3
    assert list_payloads(cluster) == list_payloads(serial)
    assert get_violation_codes(cluster) == set()


def test_early_charge_of_a_refused_hop_is_refunded(job, planner, monkeypatch):
    @wrap_function(monkeypatch, SatelliteMachine, "debit_loads")
    def refuse_early_hop(original, machine, key, *arguments):
        if key.startswith("send") and early_charges and not refused_keys:
            refused_keys.append(list_records(cluster, Charge)[-1].key)
            return False
        return (yield from original(machine, key, *arguments))

    early_charges, refused_keys = track_early_charges(monkeypatch), []
    cluster = build_cluster(job, planner=planner)
    finish_job(cluster)
    charges = [item for item in list_records(cluster, Charge) if item.key == refused_keys[0]]
    assert [bool(charge.loads) for charge in charges] == [True, False]
    assert get_violation_codes(cluster) == set()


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
