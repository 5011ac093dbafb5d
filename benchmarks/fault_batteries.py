"""Integrates each battery for the fault audit, from the recorded actions instead of the debits."""

from collections import defaultdict
from typing import Any

from fault_files import Events

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.run_directory import WorldRecord

Load = tuple[float, float, float]
"""(start_s, end_s, power_w)"""


def list_plan_loads(world: WorldRecord, events: Events) -> dict[int, list[Load]]:
    """Return, by satellite, every recorded hop and training step that no rewind made void."""
    terms = {(event["epoch"], event["attempt"]): event["term"] for event in events["Rewound"]}
    admissions = {
        (event["satellite"], event["epoch"], event["attempt"]): event["admission"]
        for event in events["Debited"]
    }
    loads = defaultdict(list)
    for event in events["Sent"]:
        if event["term"] >= terms.get((event["epoch"], event["attempt"]), 0):
            interval_s, source, target = (
                (event["start_s"], event["end_s"]),
                event["source"],
                event["target"],
            )
            if source < len(world.idle_w):
                loads[source].append((*interval_s, world.transmit_w[source]))
            key = (target, event["epoch"] - event.get("plan_age", 0), event["attempt"])
            if key in admissions and not (admissions[key] and event["kind"] == HopKind.TILES):
                loads[target].append((*interval_s, world.receive_w[target]))
    for event in events["Trained"]:
        load = (event["start_s"], event["end_s"], world.compute_w[event["satellite"]])
        if (event["epoch"], 0) not in terms or load not in loads[event["satellite"]]:
            loads[event["satellite"]].append(load)
    return loads


def list_lease_loads(
    world: WorldRecord, events: Events, schedules: list[Any]
) -> set[tuple[int, Load]]:
    """Return (satellite, load) of each parcel and server step. schedules are those with a step."""
    steps = [
        (event["satellite"], event["start_s"], event["end_s"]) for event in events["StepRepeated"]
    ]
    steps += [(item.leader, item.deadline_s - item.step_s, item.deadline_s) for item in schedules]
    loads = {(node, (start_s, end_s, world.compute_w[node])) for node, start_s, end_s in steps}
    receptions, parcels = {}, sorted(events["ParcelSent"], key=lambda event: event["segments"])
    for event in parcels:
        receptions[event["target"], event["bundle"], event["index"]] = event["segments"]
        if (source := event["source"]) < len(world.idle_w):
            loads |= {(source, (*bounds, world.transmit_w[source])) for bounds in event["segments"]}
            received = receptions.pop((source, event["bundle"], event["index"]), ())
            loads |= {(source, (*bounds, world.receive_w[source])) for bounds in received}
    arrivals_s = {
        (event["node"], event["bundle"]): event["time_s"]
        for event in sorted(events["BundleReceived"], key=lambda event: event["time_s"])
    }
    completed = {
        (event["target"], event["bundle"], event["index"]): event["segments"]
        for event in parcels
        if event["segments"][-1][1] <= arrivals_s.get((event["target"], event["bundle"]), -1.0)
    }
    for (node, _, _), segments in completed.items():
        if node < len(world.idle_w):
            loads |= {(node, (*bounds, world.receive_w[node])) for bounds in segments}
    return loads


def compute_levels(
    world: WorldRecord, satellite: int, loads: list[Load], times_s: list[float]
) -> dict[float, float]:
    """Return the level at each of times_s, and at each change of power before the last of them."""
    gain_w = world.sunlit_income_w[satellite] - world.eclipse_income_w[satellite]
    sunlight = world.sunlight[world.sunlight["satellite"] == satellite].tolist()
    loads = loads + [(start_s, end_s, -gain_w) for _, start_s, end_s in sunlight]
    steps = [(max(start_s, 0.0), -power_w) for start_s, _, power_w in loads]
    steps += [(max(end_s, 0.0), power_w) for _, end_s, power_w in loads]
    level_wh, previous_s, last_s = world.initial_wh[satellite], 0.0, max(times_s)
    net_w, levels_wh = world.eclipse_income_w[satellite] - world.idle_w[satellite], {}
    for time_s, step_w in sorted(steps + [(time_s, 0.0) for time_s in times_s]):
        if time_s > last_s:
            break
        level_wh += net_w * (time_s - previous_s) / 3600
        levels_wh[time_s] = level_wh = min(level_wh, world.battery_wh[satellite])
        net_w, previous_s = net_w + step_w, time_s
    return levels_wh
