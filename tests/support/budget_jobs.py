"""Jobs that a satellite leads under an energy budget."""

from support.orbit_jobs import build_mesh_job, get_violation_codes, list_records

from orbital_rebalancer.records.log import Commit, Finish
from orbital_rebalancer.simulation.meter_audit import assert_meter_covers_debits

AMPLE_BUDGET_WH = 1e5


def build_budget_job(directory, budget_wh, horizon_s=400, **settings):
    settings |= {"training.energy_budget_wh": budget_wh, "training.horizon_s": horizon_s}
    return build_mesh_job(directory, **{"planner.policy": "none"} | settings)


def run_until(cluster, is_done=lambda: False):
    while not is_done() and cluster.run_step():
        pass


def assert_debits_are_counted(cluster):
    payloads = [entry.payload for entry in cluster.log.read_entries()]
    assert_meter_covers_debits(cluster.job.world.energy, payloads, cluster.events)
    assert cluster.leader._log.meter.charged_wh <= cluster.job.scenario.training.energy_budget_wh
    assert get_violation_codes(cluster) == set()


def count_lost_rounds(cluster):
    round_count = sum(commit.round is not None for commit in list_records(cluster, Commit))
    return round_count - cluster.leader.committed.round_count


def get_finish(cluster):
    return list_records(cluster, Finish)[-1]
