"""A flipped bit costs at most its own update, and is counted."""

import numpy as np
import pytest
from support.orbit_jobs import build_mesh_job
from support.true_worlds import record_job

from orbital_rebalancer import Algorithm
from orbital_rebalancer.records.history import Trained, UpdateCorrupted
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.training import client_round
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS
from orbital_rebalancer.training.codecs.corruption import MAX_DOMINANCE, flip_bit, remove_outlier


def list_events(run, event_type):
    return [event for event in run.events if type(event) is event_type]


@pytest.mark.parametrize("scale", [1e-6, 1e-2, 30.0])
def test_error_after_any_flip_is_bounded_by_the_updates_own_norm(tmp_path, scale):
    layout, rng = build_mesh_job(tmp_path).trainer.model.layout, np.random.default_rng(0)
    change = (scale * rng.standard_normal(layout.size)).astype(np.float32)
    change[::3] = 0
    original, norm, repaired_count = change.copy(), np.linalg.norm(change), 0
    assert remove_outlier(change) is None
    for seed in rng.integers(2**63, size=2000).tolist():
        flipped = flip_bit(layout, change, seed)
        assert np.bitwise_count(flipped.view(np.uint32) ^ change.view(np.uint32)).sum() == 1
        repaired = remove_outlier(flipped)
        repaired_count += repaired is not None
        error = np.linalg.norm((flipped if repaired is None else repaired) - change)
        assert error <= (MAX_DOMINANCE + 0.1 if repaired is None else 1) * norm
    assert repaired_count > 0
    assert np.array_equal(change, original)


@pytest.mark.parametrize(
    "values", [[0, 0, 0], [0, 5, 0], [np.nan, np.nan, 1], [1e30, 1e20, 1], [900, -100, 1]]
)
def test_sparse_large_and_diverged_updates_are_not_repaired(values):
    assert remove_outlier(np.array(values, np.float32)) is None


@pytest.mark.parametrize("value", [np.nan, -np.inf, 3e38, 400])
def test_single_outlier_is_removed(value):
    assert remove_outlier(np.array([1, value, -2], np.float32)).tolist() == [1, 0, -2]


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_row_flips_only_the_next_update(tmp_path, aggregator):
    job = build_mesh_job(tmp_path, **{"training.aggregator": aggregator})
    run = record_job(job, [Fault(30.0, "bit_flip", (1, 2), False, 0.0)])
    assert run.check().violations == []
    trainings = [event for event in list_events(run, Trained) if event.end_s >= 30]
    expected = [(node, next(e.epoch for e in trainings if e.satellite == node)) for node in (1, 2)]
    assert sorted((e.satellite, e.epoch) for e in list_events(run, UpdateCorrupted)) == expected


@pytest.mark.simulated
@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_named_algorithm_survives_the_worst_bit_in_every_update(tmp_path, monkeypatch, algorithm):
    def flip_exponent(layout, change, seed):
        return flip_bit(layout, change, 32 * seed + 30)

    monkeypatch.setattr(client_round, "flip_bit", flip_exponent)
    settings = {
        "training.algorithm": algorithm,
        "faults.bit_flip_share": 1,
        "training.horizon_s": 60,
    }
    if algorithm == "fedbuff":  # The ground leads it, and only two satellites see a station.
        settings |= {"training.aggregator": "ground", "training.horizon_s": 120}
    run = record_job(build_mesh_job(tmp_path, **settings))
    assert run.find_record(Finish).status == "horizon"
    events = list_events(run, UpdateCorrupted)
    assert len(events) == len(list_events(run, Trained)) > 8
    assert any(event.is_repaired for event in events)


class SpikingSgd(LocalSgd):
    """Its own arithmetic has the error, so no checksum of its result could find it."""

    def train(self, task):
        change = np.array(super().train(task))
        change[np.abs(change).argmax()] *= 2.0**32
        return change


spiking = Algorithm(SpikingSgd, ALGORITHMS["fedavgm"].server)


class TwoElementSgd(LocalSgd):
    def train(self, task):
        change = np.zeros_like(super().train(task))
        change[-2:] = 0.17, 0.01
        return change


two_elements = Algorithm(TwoElementSgd, ALGORITHMS["fedavgm"].server)


@pytest.mark.simulated
def test_valid_update_of_a_custom_algorithm_is_not_changed(tmp_path):
    settings = {"training.algorithm": f"{__name__}:two_elements", "training.horizon_s": 60}
    run = record_job(build_mesh_job(tmp_path, **settings))
    assert list_events(run, Trained)
    assert list_events(run, UpdateCorrupted) == []


@pytest.mark.simulated
def test_error_inside_a_custom_algorithm_is_repaired(tmp_path):
    settings = {"training.algorithm": f"{__name__}:spiking", "training.horizon_s": 60}
    run = record_job(build_mesh_job(tmp_path, **settings))
    assert run.find_record(Finish).status == "horizon"
    repairs = [event.is_repaired for event in list_events(run, UpdateCorrupted)]
    assert repairs == [True] * len(list_events(run, Trained)) != []
