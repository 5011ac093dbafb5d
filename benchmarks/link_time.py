"""A round's time on links, against the bound for the bits that it carries.

usage: python benchmarks/link_time.py RUN_DIRECTORY

A satellite's bound is its light round trip plus each direction's tensor over its maximum flow from
and to the ground, on the contacts that are open in the round. The round's bound is that of its
worst trainer, and its time on links is the longest that any trainer waits for them.
"""

import sys
from pathlib import Path

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra, maximum_flow

from orbital_rebalancer.checker.run_files import open_log, read_contacts
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory

FLOW_UNIT_BPS = 100.0


def compute_bounds_s(contacts, schedule, ends, bits):
    """Return each trainer's bound from the ground, along the contacts from ends[0] to ends[1]."""
    ground, trainers = len(schedule.eligible), schedule.training["satellite"]
    open_s = np.minimum(contacts["end_s"], schedule.deadline_s)
    open_s -= np.maximum(contacts["start_s"], schedule.start_s)
    contacts, shares = contacts[open_s > 0], open_s[open_s > 0]
    shares /= schedule.deadline_s - schedule.start_s
    nodes = tuple(contacts[end] for end in ends)
    node_count = max(map(np.max, nodes)) + 1
    delays_s = np.full((node_count, node_count), np.inf)
    np.minimum.at(delays_s, nodes, contacts["light_s"])
    light_s = dijkstra(delays_s, indices=range(ground, node_count), min_only=True)
    capacities = np.ceil(contacts["rate_bps"] * shares / FLOW_UNIT_BPS).astype(np.int32)
    graph = coo_array((capacities, np.minimum(nodes, ground)), (ground + 1, ground + 1)).tocsr()
    flows = np.array([maximum_flow(graph, ground, trainer).flow_value for trainer in trainers])
    return light_s[trainers] + bits / (flows * FLOW_UNIT_BPS)


def main():
    directory = RunDirectory(Path(sys.argv[1]))
    contacts = read_contacts(directory)
    with open_log(directory) as (entries, _):
        records = [decode_log_record(payload) for _, _, payload in entries]
    schedules = [record.schedule for record in records if isinstance(record, Plan)]
    rows = []
    for schedule in (schedule for schedule in schedules if len(schedule.training)):
        hops = schedule.hops[schedule.hops["has_model"] & (schedule.hops["transfer"] < 0)]
        is_sum = hops["kind"] == HopKind.REDUCE
        model_bits, update_bits = hops["bits"][~is_sum].min(), hops["bits"][is_sum].min()
        bounds_s = compute_bounds_s(contacts, schedule, ("source", "target"), model_bits)
        bounds_s += compute_bounds_s(contacts, schedule, ("target", "source"), update_bits)
        end_s = (hops["end_s"] + contacts["light_s"][hops["contact"]]).max()
        training_s = schedule.training["end_s"] - schedule.training["start_s"]
        link_s = end_s - schedule.hops["start_s"].min() - training_s.min()
        rows.append((link_s, bounds_s.max(), link_s / bounds_s.max()))
    link_s, bound_s, ratio = np.median(rows, axis=0)
    print(f"medians of {len(rows)} rounds: {link_s:.3f} s on links, bound {bound_s:.3f} s")
    print(f"ratio: median {ratio:.2f}, worst {np.max(rows, axis=0)[2]:.2f}")


if __name__ == "__main__":
    main()
