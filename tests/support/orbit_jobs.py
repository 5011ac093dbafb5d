"""A job of four satellites that sat0 leads, for directed tests of the lease protocol."""

import dataclasses
from itertools import combinations

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.protocol.orbit.grants import GrantSender
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.log import Delivery, Succession
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job


def build_mesh_job(directory, **settings):
    """All satellites are linked, and sat2 and sat3 to the ground. A round takes about 10 s."""
    links = [*combinations((f"sat{index}" for index in range(4)), 2), ("gs0", "sat2")]
    rows = [f"{source},{target},0,9000,1e9" for source, target in [*links, ("gs1", "sat3")]]
    contacts, sunlight = directory / "contacts.csv", directory / "sunlight.csv"
    contacts.write_text("\n".join(["source,target,start_s,end_s,rate_bps", *rows]))
    rows = [f"sat{index},0,9000" for index in range(4)]
    sunlight.write_text("\n".join(["satellite,start_s,end_s", *rows]))
    defaults = {
        "constellation.contacts": str(contacts),
        "constellation.sunlight": str(sunlight),
        "constellation.period_s": 5730,
        "data.skew": "iid",
        "data.tiles_per_satellite": 40,
        "energy.allowance_wh_per_orbit": 400,
        "training.aggregator": "orbit",
        "training.horizon_s": 120,
        "training.min_participation": 0.25,
        "training.model_bytes": 20e6,
        "training.samples_per_round": 16,
        "training.stop_on_plateau": False,
        "training.tiles_per_s": 2,
    }
    return build_custom_job(defaults | settings)


def write_contacts(directory, rows, satellites=range(4)):
    """Return the setting for links between all of satellites, and rows."""
    mesh = [f"sat{first},sat{second},0,9000,1e9" for first, second in combinations(satellites, 2)]
    path = directory / "custom_contacts.csv"
    path.write_text("\n".join(["source,target,start_s,end_s,rate_bps", *mesh, *rows]))
    return {"constellation.contacts": str(path)}


class ScriptedPlanner:
    """sat0 gets the first lease. successors maps an epoch to the node that leads after it."""

    def __init__(self, planner, standbys=(), successors=None):
        self._planner, self._standbys = planner, standbys
        self._successors, self._schedules = {1: 0} | (successors or {}), {}

    def schedule_epoch(self, snapshot):
        if (key := encode(snapshot)) not in self._schedules:
            self._schedules[key] = self._planner.schedule_epoch(snapshot)
        successor = self._successors.get(snapshot.epoch, 3 if snapshot.leader is None else None)
        standbys = tuple(node for node in self._standbys if node != snapshot.leader)
        standbys = standbys if successor is None else ()
        return replace(self._schedules[key], standbys=standbys, successor=successor)

    def schedule_amendment(self, snapshot, targets):
        return self._planner.schedule_amendment(snapshot, targets)


def build_fault(kind, targets, start_s, end_s):
    return Fault(start_s, kind, targets, False, end_s - start_s)


def build_cluster(job, faults=(), planner=None):
    return InProcessCluster(
        dataclasses.replace(job, faults=list(faults)),
        planner=planner or ScriptedPlanner(job.planner),
        read_clock_s=lambda: 0.0,
        evaluate=lambda _: np.full(job.dataset.spec.class_count, 0.5),
    )


def run_job(job, faults=(), standbys=(), successors=None):
    """Return the cluster after the job's end."""
    cluster = build_cluster(job, faults, ScriptedPlanner(job.planner, standbys, successors))
    while cluster.run_step():
        pass
    return cluster


def list_records(cluster, record_type):
    return [record for record in cluster.read_records() if isinstance(record, record_type)]


def list_version_times_s(cluster):
    return [record.time_s for record in list_records(cluster, Delivery) if record.checkpoints]


def list_grantees(cluster):
    """Return the satellites that have started from a Grant, as holders or as rescuers."""
    successions = list_records(cluster, Succession)
    return [item.leader for item in successions if item.cause in ("lease", "rescue")]


def forbid_rescuers(patch):
    """Let the planner name no rescuer, so that the ground revokes the lease of a silent leader."""

    @wrap_function(patch, GrantSender, "plan_rescue")
    def plan_rescue(original, sender, *arguments):
        result = yield from original(sender, *arguments)
        return replace(result, schedule=replace(result.schedule, successor=None))


def get_violation_codes(cluster):
    return {violation.code for violation in cluster.check_history().violations}


def wrap_function(patch, owner, name):
    """Replace owner.name by the decorated function, which receives the original first."""
    original = getattr(owner, name)
    return lambda wrapper: patch.setattr(owner, name, lambda *args: wrapper(original, *args))
