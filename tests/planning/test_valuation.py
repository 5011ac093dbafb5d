from types import SimpleNamespace

from orbital_rebalancer.planning.valuation import choose_sample_totals
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.simulation.jobs import build_custom_job


def test_small_rounds_of_a_long_job_are_valued_at_more_distinct_tiles():
    job = build_custom_job({"training.samples_per_round": 32, "training.target_accuracy": 0.8})
    snapshot = CommittedState.from_genesis(job.build_leader_config(0).genesis).build_snapshot()
    estimate = SimpleNamespace(round_s=10.0, sample_total=32)
    predictor = build_predictor(job.scenario, 10)
    totals = choose_sample_totals(job.scenario.training, job.world, predictor, snapshot, estimate)
    assert totals.min() > 2 * 32
