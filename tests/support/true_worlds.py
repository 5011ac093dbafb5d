"""Runs a job in a world that differs from its plans."""

from support.orbit_jobs import build_cluster
from support.recording import Recording

from orbital_rebalancer.scenario.faults import Fault


def build_rate_fault(kind, targets, start_s, end_s, factor):
    return Fault(start_s, kind, targets, False, end_s - start_s, (), factor)


def record_job(job, faults=()):
    cluster = build_cluster(job, faults, job.planner)
    while cluster.run_step():
        pass
    return Recording.from_cluster(cluster)
