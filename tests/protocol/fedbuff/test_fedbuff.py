"""FedBuff's sessions, buffer and steps on the production state machines."""

import msgspec
import numpy as np
import pytest
from support.fedbuff_jobs import (
    VARIANTS,
    build_job,
    list_discard_reasons,
    list_outcomes,
    run_cluster,
    run_reference,
)
from support.final_polling import assert_all_tiles_are_held
from support.orbit_jobs import (
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
    write_contacts,
)

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.planning.fedbuff import planner
from orbital_rebalancer.planning.fedbuff.sessions import SessionScheduler
from orbital_rebalancer.protocol.fedbuff import server
from orbital_rebalancer.protocol.state import committed_state
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import Trained
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.tensor_files import convert_tensors_to_update, decode_tensors
from orbital_rebalancer.simulation.fedbuff_simulator import (
    COMMON_OVERRIDES,
    FEDBUFF_OVERRIDES,
    FEDBUFF_SEEDS,
)
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.training.components import get_components


def list_versions(cluster):
    commits = list_records(cluster, Commit)
    return [(commit.time_s, commit.model.files) for commit in commits if commit.model]


@pytest.mark.simulated
@pytest.mark.parametrize("name", VARIANTS)
def test_job_takes_steps_and_passes_the_check(name):
    cluster = run_reference(name)
    assert get_violation_codes(cluster) == set()
    assert list_versions(cluster)


@pytest.mark.simulated
def test_updates_with_moved_or_buffered_tiles_are_discarded():
    assert "owner" in list_discard_reasons(run_reference("moves"))
    assert "buffer" in list_discard_reasons(run_reference("uneven"))


@pytest.mark.simulated
def test_step_is_the_mean_of_the_changes_weighted_by_staleness():
    cluster, job = run_reference("exact"), build_job("exact")
    *_, previous, commit = (item for item in list_records(cluster, Commit) if item.model)
    files = cluster.tensors.archive
    before, after = (decode_tensors(files[item.model.files.state]) for item in (previous, commit))
    total = convert_tensors_to_update(decode_tensors(files[commit.model.files.update]))
    codec = get_components(job.trainer.model.layout, job.planner.costs.recipe).update_codec
    stalenesses = [row[2] for row in commit.exchange.applied]
    assert len(stalenesses) == 3 and max(stalenesses) > 0
    changes = [codec.decode(term)[0].change for term in total.terms]
    expected = 0.7 / 3 * sum(map(np.divide, changes, np.add(stalenesses, 1)))
    np.testing.assert_allclose(after["parameters"] - before["parameters"], expected, atol=1e-6)


@pytest.mark.simulated
@pytest.mark.parametrize("name", ["moves", "slow_uplink"])
def test_restarts_keep_the_buffer_and_the_unfinished_uplinks(name):
    cluster = run_cluster(name, has_restarts=True)
    assert list_versions(cluster) == list_versions(run_reference(name))
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_crash_during_a_training_loses_its_update():
    plans = list_records(run_reference("few_tiles"), Plan)
    epoch, satellite, start_s, end_s = next(
        (plan.epoch, *row) for plan in plans for row in plan.schedule.training.tolist()
    )

    def has_arrived(cluster):
        arrivals = (item for outcome in list_outcomes(cluster) for item in outcome.arrivals)
        return (satellite, epoch) in {item.key for item in arrivals}

    cluster = run_cluster("few_tiles", [build_fault("crash", (satellite,), end_s - 2, end_s - 1)])
    assert start_s < end_s - 2 and has_arrived(run_reference("few_tiles"))
    assert not has_arrived(cluster)
    assert get_violation_codes(cluster) == set()


def run_pass_job(directory, faults, **settings):
    """Each satellite passes the station for 60 s in every 500 s, and meets no other satellite."""
    starts_s = [(index, 500 * orbit + 100 * index) for orbit in range(9) for index in range(4)]
    rows = [f"gs0,sat{index},{start_s},{start_s + 60},1e8" for index, start_s in starts_s]
    defaults = {
        "training.algorithm": "fedbuff",
        "training.aggregator": "ground",
        "training.buffer_size": 1,
        "training.horizon_s": 3000,
        "training.model_bytes": 1e6,
        "planner.policy": "none",
        "faults.random_per_hour": 1e-9,
    }
    job = build_mesh_job(directory, **defaults | write_contacts(directory, rows, ()) | settings)
    cluster = build_cluster(job, faults, job.planner)
    while cluster.run_step():
        pass
    assert get_violation_codes(cluster) == set()
    return cluster


def list_sessions(cluster, satellite):
    """Return the schedule and the SESSION row of each session of satellite."""
    schedules = (plan.schedule for plan in list_records(cluster, Plan))
    return [
        (schedule, row)
        for schedule in schedules
        for row in schedule.exchange.sessions
        if row["satellite"] == satellite
    ]


def build_lost_hop(cluster, kind, session_index):
    """Return the link_drop that cuts one hop of a session of sat0."""
    hops = list_sessions(cluster, 0)[session_index][0].hops
    (hop,) = hops[(hops["kind"] == kind) & (np.minimum(hops["source"], hops["target"]) == 0)]
    return build_fault("link_drop", (0, 4), float(hop["start_s"]), float(hop["end_s"]))


@pytest.mark.simulated
@pytest.mark.parametrize("kind", [HopKind.BROADCAST, HopKind.REDUCE], ids=["plan", "report"])
def test_failed_session_loses_no_finished_update(tmp_path, kind):
    """The second session requests the first update, and starts the next training."""
    reference = run_pass_job(tmp_path, [], **{"training.buffer_size": 3})
    _, session = list_sessions(reference, 0)[1]
    assert session["update_epoch"] and session["pass_end_s"]
    faults = [build_lost_hop(reference, kind, 1)]
    cluster = run_pass_job(tmp_path, faults, **{"training.buffer_size": 3})
    trained_epochs = [
        event.epoch
        for event in cluster.events
        if isinstance(event, Trained) and not event.satellite
    ]
    arrivals = (item for outcome in list_outcomes(cluster) for item in outcome.arrivals)
    assert any(commit.silent[0] for commit in list_records(cluster, Commit))
    assert [item.epoch for item in arrivals if item.satellite == 0] == trained_epochs[:-1]


@pytest.mark.simulated
@pytest.mark.parametrize("kind", [HopKind.BROADCAST, HopKind.REDUCE], ids=["plan", "report"])
def test_failed_last_slice_keeps_the_confirmed_slices(tmp_path, kind):
    settings = {"training.model_bytes": 1.2e9, "training.broadcast_bits": 32}
    settings |= {"training.update_bits": 2}
    reference = run_pass_job(tmp_path, [], **settings)
    sessions = list_sessions(reference, 0)
    index = next(index for index, (_, row) in enumerate(sessions) if row["pass_end_s"])
    failed = sessions[index][1]
    faults = [build_lost_hop(reference, kind, index)]
    cluster = run_pass_job(tmp_path, faults, **settings)
    following = next(row for _, row in list_sessions(cluster, 0)[index + 1 :] if row["base_epoch"])
    assert following["base_epoch"] == failed["base_epoch"]
    assert following["first_byte"] == failed["first_byte"] > 0


@pytest.mark.simulated
def test_every_pass_of_an_owner_restores_its_tiles(tmp_path):
    """The uplink takes 80 s, and half of each pass is available."""
    faults = [build_fault("wipe_disk", (0,), 100, 100)]
    cluster = run_pass_job(
        tmp_path, faults, **{"data.tile_bytes": 2.5e7, "training.buffer_size": 3}
    )
    assert any(len(commit.lost) for commit in list_records(cluster, Commit))
    assert not cluster.leader.committed.ownership.is_missing.any()


@pytest.mark.simulated
@pytest.mark.parametrize("recovery_s", [10, 380])
def test_owner_without_a_session_is_polled_and_restored(tmp_path, recovery_s):
    """Only relays reach sat1. The first poll finds it down if it recovers late."""
    settings = {"training.algorithm": "fedbuff", "training.aggregator": "ground"}
    settings |= {"planner.policy": "none", "faults.random_per_hour": 1e-9}
    job = build_mesh_job(
        tmp_path, **settings, **{"training.horizon_s": 600, "data.tile_bytes": 1e6}
    )
    cluster = build_cluster(job, [build_fault("wipe_disk", (1,), 10, recovery_s)], job.planner)
    while cluster.run_step():
        pass
    assert get_violation_codes(cluster) == set()
    assert not list_sessions(cluster, 1)
    assert_all_tiles_are_held(cluster)


@pytest.mark.simulated
@pytest.mark.parametrize(("horizon_s", "fault_s"), [(25, 5), (55, 31), (178, 125)])
def test_tiles_that_are_lost_shortly_before_the_horizon_are_restored(tmp_path, horizon_s, fault_s):
    """No epoch of transfers of the full length fits after the loss."""
    rows = [f"gs{index % 2},sat{index},0,9000,1e8" for index in range(4)]
    settings = write_contacts(tmp_path, rows) | {"training.horizon_s": horizon_s}
    settings |= {"training.algorithm": "fedbuff", "training.aggregator": "ground"}
    settings |= {"training.buffer_size": 1, "training.same_pass_return": True}
    settings |= {"planner.policy": "none", "data.tile_bytes": 1e5, "training.model_bytes": 1e6}
    job = build_mesh_job(tmp_path, **settings, **{"training.tiles_per_s": 8})
    cluster = build_cluster(
        job, [build_fault("wipe_live_disk", (0,), fault_s, fault_s)], job.planner
    )
    while cluster.run_step():
        pass
    assert get_violation_codes(cluster) == set()
    assert any(len(commit.lost) for commit in list_records(cluster, Commit))
    assert_all_tiles_are_held(cluster)


@pytest.mark.simulated
def test_last_move_does_not_postpone_a_restoration_beyond_the_horizon(tmp_path):
    rows = [f"gs{index},sat{index},0,9000,1e9" for index in range(4)]
    settings = write_contacts(tmp_path, rows) | {"training.horizon_s": 60, "data.skew": "shards"}
    settings |= {"training.algorithm": "fedbuff", "training.aggregator": "ground"}
    settings |= {"training.same_pass_return": True, "training.tiles_per_s": 8}
    settings |= {"planner.policy": "full", "data.tile_bytes": 1e5, "faults.random_per_hour": 1e-9}
    job = build_mesh_job(tmp_path, **settings)
    cluster = build_cluster(job, [build_fault("wipe_live_disk", (0,), 35, 35)], job.planner)
    while cluster.run_step():
        pass
    assert get_violation_codes(cluster) == set()
    assert any(len(commit.lost) for commit in list_records(cluster, Commit))
    assert not cluster.leader.committed.ownership.is_missing.any()


@pytest.mark.simulated
def test_restoration_leaves_the_budget_to_the_sessions(tmp_path):
    faults = [build_fault("wipe_disk", (0,), 100, 100)]
    settings = {"data.tile_bytes": 2.5e7, "energy.compute_w": 1, "training.objective": "accuracy"}
    reference = run_pass_job(tmp_path, faults, **settings, **{"ground.archive": False})
    budget_wh = 1.5 * reference.leader.committed.spent_wh
    assert run_pass_job(tmp_path, faults, **settings).leader.committed.spent_wh > 2 * budget_wh
    cluster = run_pass_job(tmp_path, faults, **settings, **{"training.energy_budget_wh": budget_wh})
    assert len(list_versions(cluster)) == len(list_versions(reference))


def list_step_sizes(cluster):
    return [len(outcome.applied) for outcome in list_outcomes(cluster) if outcome.applied]


@pytest.mark.simulated
@pytest.mark.parametrize(("kind", "end_s"), [("wipe_disk", 0), ("crash", 1e6)])
def test_step_does_not_wait_for_a_satellite_that_cannot_send_an_update(kind, end_s):
    cluster = run_cluster("no_archive", [build_fault(kind, (3,), 0, end_s)])
    assert set(list_step_sizes(run_reference("no_archive"))) == {6}
    assert set(list_step_sizes(cluster)) == {5}
    assert get_violation_codes(cluster) == set()
    *_, commit = (item for item in list_records(cluster, Commit) if item.model)
    tensors = decode_tensors(cluster.tensors.archive[commit.model.files.update])
    expected_weights = [row[3] / 6 for row in commit.exchange.applied]
    assert convert_tensors_to_update(tensors).weights / 5 == pytest.approx(expected_weights)


@pytest.mark.simulated
def test_step_does_not_wait_for_satellites_that_pass_no_station(tmp_path):
    settings = {"training.algorithm": "fedbuff", "training.aggregator": "ground"}
    settings |= {"training.buffer_size": 3, "training.samples_per_round": 40}
    job = build_mesh_job(tmp_path, **settings, **{"planner.policy": "none"})
    cluster = build_cluster(job, planner=job.planner)
    cluster.run_until_epoch(6)
    assert set(list_step_sizes(cluster)) == {2}
    assert get_violation_codes(cluster) == set()


def apply_update_twice(patch):
    @wrap_function(patch, committed_state, "advance_exchange")
    def advance_exchange(original, state, epoch, version, schedule, outcome, reported):
        outcome = msgspec.structs.replace(outcome, applied=outcome.applied[1:])
        return original(state, epoch, version, schedule, outcome, reported)

    @wrap_function(patch, server.FedBuffServer, "complete_commit")
    def complete_commit(original, self, *arguments):
        messages = self._messages
        commit = yield from original(self, *arguments)
        for item in commit.exchange.arrivals:
            updates[item.key] = next(m.last_piece for m in messages if m.source == item.satellite)
        self._updates |= updates
        return commit

    updates = {}


def count_tile_twice(patch):
    patch.setattr(server, "shares_tiles", lambda *_: False)


def accept_former_owner(patch):
    patch.setattr(server, "owns_tiles", lambda *_: True)


def request_update_during_training(patch):
    patch.setattr(SessionScheduler, "_get_due_s", lambda _, satellite, start_s, *__: start_s + 1)


def ignore_staleness(patch):
    patch.setattr(server, "compute_staleness_weight", lambda *_: 1.0)


def discard_valid_update(patch):
    patch.setattr(server, "shares_tiles", lambda update, _: update.epoch == 1)


def omit_decoding_time(patch):
    @wrap_function(patch, SessionScheduler, "build_schedule")
    def build_schedule(original, scheduler, *arguments):
        scheduler._ground_s /= 2
        return original(scheduler, *arguments)


def step_before_buffer_is_full(patch):
    patch.setattr(planner, "choose_step_size", lambda buffer_size, *_: buffer_size - 1)


def reverse_arrivals(patch):
    @wrap_function(patch, server.FedBuffServer, "add_report")
    def add_report(original, self, message):
        original(self, msgspec.structs.replace(message, time_s=-message.time_s))


SEEDED_BUGS = {
    step_before_buffer_is_full: ("plain", "wrong-buffer"),
    reverse_arrivals: ("plain", "wrong-buffer"),
    apply_update_twice: ("plain", "duplicate-contributor"),
    count_tile_twice: ("uneven", "tile-trained-twice"),
    accept_former_owner: ("moves", "trained-unowned-tile"),
    request_update_during_training: ("plain", "causality"),
    ignore_staleness: ("plain", "wrong-staleness"),
    discard_valid_update: ("plain", "wrong-buffer"),
    omit_decoding_time: ("plain", "uncharged-ground-time"),
}


@pytest.mark.simulated
@pytest.mark.parametrize("insert_bug", SEEDED_BUGS, ids=lambda function: function.__name__)
def test_checker_finds_seeded_bug(monkeypatch, insert_bug):
    name, expected_code = SEEDED_BUGS[insert_bug]
    insert_bug(monkeypatch)
    assert expected_code in get_violation_codes(run_cluster(name))


@pytest.mark.simulated
@pytest.mark.parametrize("seed", FEDBUFF_SEEDS[: len(FEDBUFF_OVERRIDES) : 2])
def test_simulated_faults_break_no_promise(seed):
    result = run_seed(seed)
    assert not result.error and not result.check.violations


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("training.aggregator", "orbit"),
        ("training.whitening", True),
        ("training.grow_kernels", True),
        ("training.buffer_size", 7),
        ("planner.policy", "full-first"),
        ("planner.policy", "downlink"),
    ],
)
def test_unsupported_setting_is_refused(key, value):
    with pytest.raises(InputError, match=key):
        build_custom_job(COMMON_OVERRIDES | {key: value})
