"""The tensor files of an in-process run, and recovery from them."""

import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS

pytestmark = pytest.mark.simulated


def run_cluster(epoch_count, algorithm="fedavgm", **training):
    settings = {f"training.{key}": value for key, value in training.items()}
    job = build_custom_job({"planner.policy": "none", "training.algorithm": algorithm} | settings)
    cluster = InProcessCluster(job)
    cluster.run_until_epoch(epoch_count)
    return cluster


def remove_files(cluster, *prefixes):
    for prefix in prefixes:
        (name,) = (name for name in cluster.tensors.files if name.startswith(prefix))
        del cluster.tensors.files[name]


def test_only_the_models_accumulate_and_the_log_holds_no_tensor():
    cluster = run_cluster(6)
    stored = {name.rpartition("-")[0] for name in cluster.tensors.files}
    others = {"00004-state", "00005-state", "00006-state", "00005-update", "00006-update"}
    assert stored == {f"{version:05d}-model" for version in range(7)} | others
    parameter_count = cluster.job.trainer.parameter_count
    assert max(len(entry.payload) for entry in cluster.log.read_entries()) < parameter_count


@pytest.mark.parametrize("algorithm", ALGORITHMS)
@pytest.mark.parametrize(
    "lost_prefixes",
    [("00002-state", "00003-update", "00001-model", "00003-model"), ("00003-state",)],
)
def test_new_leader_continues_with_the_same_models(algorithm, lost_prefixes):
    epoch_count = 3 + (algorithm == "fedbuff")  # Its first epoch only sends the model.
    cluster = run_cluster(epoch_count, algorithm)
    files = cluster.leader.committed.files
    remove_files(cluster, *lost_prefixes)
    cluster.satellites = list(map(cluster.start_satellite, range(len(cluster.satellites))))
    cluster.start_leader()
    cluster.run_until_epoch(epoch_count + 1)
    assert {files.model, files.state} <= cluster.tensors.files.keys()
    expected = run_cluster(epoch_count + 1, algorithm)
    assert cluster.leader.committed.files == expected.leader.committed.files
    assert cluster.read_records()[-2].schedule.recipe.algorithm == algorithm
    assert not cluster.check_history().violations


@pytest.mark.parametrize("second_prefix", ["00002-state", "00003-update"])
def test_state_that_cannot_be_recomputed_is_named(second_prefix):
    cluster = run_cluster(3)
    name, entry_count = cluster.leader.committed.files.state, cluster.log.get_length()
    remove_files(cluster, name, second_prefix)
    cluster.start_leader()
    with pytest.raises(InputError, match=name):
        cluster.run_until_epoch(4)
    assert cluster.log.get_length() == entry_count


def test_recomputed_state_with_another_hash_is_refused():
    cluster = run_cluster(3)
    files = cluster.tensors.files
    older_name, newer_name = sorted(name for name in files if "-update-" in name)
    files[newer_name] = files[older_name]
    remove_files(cluster, "00003-state")
    cluster.start_leader()
    with pytest.raises(InputError, match="do not reproduce"):
        cluster.run_until_epoch(4)


def test_divergence_on_a_satellite_finishes_the_job():
    cluster = run_cluster(3, learning_rate=1e6)
    finish = cluster.read_records()[-1]
    assert isinstance(finish, Finish)
    assert (finish.status, cluster.leader.committed.model_version) == ("diverged", 0)
    assert "training.learning_rate" in finish.reason
