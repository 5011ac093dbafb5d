"""Writes the tables of a job that a satellite leads, runs it and reads its records."""

import dataclasses

from support.orbit_jobs import ScriptedPlanner, build_cluster, get_violation_codes, list_records

from orbital_rebalancer.protocol.effects import run_effects
from orbital_rebalancer.records.history import ParcelSent
from orbital_rebalancer.records.log import Continuation, Lease, Succession

FEW_CLASSES = {"data.skew": "shards", "data.classes_per_satellite": 3}


def list_station_rows(station, satellites, rate_bps=1e9):
    return [f"{station},sat{index},0,9000,{rate_bps}" for index in satellites]


def list_holders(cluster):
    """Return the holder of each lease, without its rescuers."""
    leases = list_records(cluster, Lease)
    return [lease.holder for lease in leases if lease.holder is not None and not lease.is_rescue]


def list_rescues_s(cluster):
    return [lease.time_s for lease in list_records(cluster, Lease) if lease.is_rescue]


def run_planned_job(job, faults=()):
    """Run job with the production planner, and check its history."""
    cluster = build_cluster(job, faults, job.planner)
    while cluster.run_step():
        pass
    assert get_violation_codes(cluster) == set()
    return cluster


def write_rows(directory, rows, header="source,target,start_s,end_s,rate_bps"):
    (path := directory / "rows.csv").write_text("\n".join([header, *rows]))
    return {"constellation.contacts": str(path)}


def list_successions(cluster):
    return [(item.leader, item.cause) for item in list_records(cluster, Succession)]


def list_parcels(cluster, kind):
    return [item for item in cluster.events if isinstance(item, ParcelSent) and item.kind == kind]


def extend_job(cluster, job, planner=None):
    """Reopen the finished job with the settings of job, and run it to its end."""
    log = cluster.leader._log
    handler = log.append_record(Continuation(previous_hash=log.head_hash))
    run_effects(handler, cluster._execute_leader_effect)
    cluster.job = job
    cluster.leader_config = dataclasses.replace(
        cluster.leader_config,
        scenario=job.scenario,
        planner=planner or ScriptedPlanner(job.planner),
        build_restoration_planner=job.build_restoration_planner,
    )
    cluster.restart_job()
    while cluster.run_step():
        pass


def finish_job(cluster):
    while cluster.run_step():
        pass
    return cluster
