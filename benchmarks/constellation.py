"""Time the world, the contact plan and the energy model, and print the link statistics.

Usage: python benchmarks/constellation.py SCENARIO [section.key=value ...]
"""

import sys
import time
import timeit

import numpy as np

from orbital_rebalancer.base.segments import merge_intervals
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.scenario.loader import load_scenario

CONTACTS_END_S = 1500


def time_integration(energy, load_count):
    """Return the median duration in seconds of integrating one 60 s epoch."""
    rng = np.random.default_rng(0)
    loads = np.empty(load_count, LOAD)
    loads["satellite"] = rng.integers(len(energy.initial_wh), size=load_count)
    loads["start_s"] = rng.uniform(1000, 1055, load_count)
    loads["end_s"] = loads["start_s"] + rng.uniform(0, 5, load_count)
    loads["power_w"] = 60
    durations_s = timeit.repeat(
        lambda: energy.integrate(energy.initial_wh, 1000, 1060, loads), number=1, repeat=51
    )
    return np.median(durations_s)


def print_link_statistics(world):
    indices = world.contacts.get_overlapping(0, CONTACTS_END_S + 1000)
    rows = world.contacts.rows[indices]
    count = world.satellite_count
    rows = rows[np.maximum(rows["source"], rows["target"]) < count]
    times_s = np.arange(5, CONTACTS_END_S, 50)[:, None]
    open_counts = ((rows["start_s"] <= times_s) & (rows["end_s"] > times_s)).sum(axis=1)
    links = merge_intervals(rows["source"].astype(np.int64) * count + rows["target"], rows)
    links = links[(links["start_s"] > 0) & (links["start_s"] < CONTACTS_END_S)]
    print(f"open links per satellite: {open_counts.mean() / count:.2f}")
    print(f"median window: {np.median(links['end_s'] - links['start_s']):.0f} s")
    print(f"mean rate: {rows['rate_bps'].mean() / 1e9:.2f} Gbit/s")


def main():
    scenario = load_scenario(sys.argv[1], sys.argv[2:])
    started_s = time.perf_counter()
    world = build_world(scenario)
    built_s = time.perf_counter()
    row_count = len(world.contacts.get_overlapping(0, CONTACTS_END_S))
    contacts_s = time.perf_counter() - built_s
    print(f"build_world, {world.satellite_count} satellites: {built_s - started_s:.2f} s")
    print(f"contacts to {CONTACTS_END_S} s, {row_count} rows: {contacts_s:.2f} s")
    print(f"integrate, 50,000 loads: {time_integration(world.energy, 50_000) * 1e3:.1f} ms")
    single_s = time_integration(world.energy.select(0), 10)
    print(f"integrate, one satellite, 10 loads: {single_s * 1e6:.0f} us")
    print_link_statistics(world)


if __name__ == "__main__":
    main()
