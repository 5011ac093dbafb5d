"""Integrates each battery (P4), from the recorded actions instead of the debits."""

import math
from collections import defaultdict
from typing import Any

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.run_directory import WorldRecord

from .audit import Audit
from .files import Events, read_gauges

TOLERANCE_WH = 1e-6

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
    world: WorldRecord, satellite: int, loads: list[Load], times_s: list[float], events: Events
) -> dict[float, float]:
    """Return the level at each of times_s, and at each change of power before the last of them.

    From its first low_income fault on, a satellite at its reserve shuts down. Only its sending and
    training can then take it lower, since the history does not show what it has received.
    """
    faults = {
        event["fault_id"]: (event["time_s"], event["time_s"] + event["duration_s"], event["factor"])
        for event in events["FaultInjected"]
        if event["kind"] == "low_income" and satellite in event["targets"]
    }.values()
    actions = [
        (event["start_s"], event["end_s"])
        for event in (events["Sent"] + events["Trained"] if faults else ())
        if event.get("source", event.get("satellite")) == satellite
    ]
    sunlight = world.sunlight[world.sunlight["satellite"] == satellite].tolist()
    changes = [(time_s, 0.0, 0, 0) for time_s in times_s]  # Of the load, sunlight and action count.
    for sign, index in (1, 0), (-1, 1):
        changes += [(load[index], sign * load[2], 0, 0) for load in loads]
        changes += [(row[1 + index], 0.0, sign, 0) for row in sunlight]
        changes += [(action[index], 0.0, 0, sign) for action in actions]
        changes += [(fault[index], 0.0, 0, 0) for fault in faults]
    level_wh, load_w = world.initial_wh[satellite], world.idle_w[satellite]
    previous_s, last_s, sunlit_count, action_count, levels_wh = 0.0, max(times_s), 0, 0, {}
    for time_s, load_change_w, sunlit_change, action_change in sorted(changes):
        if (time_s := max(time_s, 0.0)) > last_s:
            break
        income_w = (world.sunlit_income_w if sunlit_count else world.eclipse_income_w)[satellite]
        income_w *= math.prod(
            factor for first, stop, factor in faults if first <= previous_s < stop
        )
        can_shut_down = not action_count and any(fault[0] <= previous_s for fault in faults)
        floor_wh = min(level_wh, world.reserve_wh[satellite]) if can_shut_down else -math.inf
        level_wh = max(level_wh + (income_w - load_w) * (time_s - previous_s) / 3600, floor_wh)
        levels_wh[time_s] = level_wh = min(level_wh, world.battery_wh[satellite])
        load_w, previous_s = load_w + load_change_w, time_s
        sunlit_count, action_count = sunlit_count + sunlit_change, action_count + action_change
    return levels_wh


def audit_batteries(audit: Audit, events: Events, summary: dict[str, Any]) -> None:
    """After the first lease the log's levels are estimates, so the gauges are compared."""
    world = audit.read_world()
    loads = list_plan_loads(world, events)
    debits = {
        (event["satellite"], tuple(load))
        for event in events["Debited"] + events["LoadDebited"]
        for load in event["loads"]
    }
    schedules = [audit.plans[commit.epoch].schedule for commit in audit.commits if commit.round]
    for satellite, load in list_lease_loads(world, events, schedules):
        audit.require_valid((satellite, load) in debits, "P4 debit is recorded", (satellite, load))
        loads[satellite].append(load)
    gauges = {key: gauge for host in audit.directories for key, gauge in read_gauges(host).items()}
    exact = [commit for commit in audit.commits if commit.time_s <= audit.first_lease_s]
    end_s, stated_margin_wh = summary["mission_time_s"], summary["min_reserve_margin_wh"]
    faults = [event for event in events["FaultInjected"] if event["kind"] == "low_income"]
    for satellite, reserve_wh in enumerate(world.reserve_wh):
        stated = [(commit.time_s, commit.levels_wh[satellite]) for commit in exact]
        if starts_s := [event["time_s"] for event in faults if satellite in event["targets"]]:
            # From the first of these on, the leader does not know the true income.
            stated = [(time_s, level_wh) for time_s, level_wh in stated if time_s <= min(starts_s)]
            stated += [
                (audit.plans[event["epoch"]].schedule.start_s, event["level_wh"])
                for event in events["Debited"]
                if (event["satellite"], event["attempt"]) == (satellite, 0)
            ]
        audit.require_valid(gauges.get(satellite, ()) is not None, "P4 gauge is intact", satellite)
        stated += [gauges[satellite]] if schedules and gauges.get(satellite) else []
        times_s = [audit.commits[-1].time_s, end_s, *(time_s for time_s, _ in stated)]
        levels_wh = compute_levels(world, satellite, loads[satellite], times_s, events)
        margin_wh = min(levels_wh.values()) - reserve_wh
        excess_wh = max(level_wh - levels_wh[time_s] for time_s, level_wh in stated or [(end_s, 0)])
        audit.require_valid(margin_wh > -TOLERANCE_WH, "P4 reserve", (satellite, margin_wh))
        audit.require_valid(excess_wh < TOLERANCE_WH, "P4 charged", (satellite, excess_wh))
        lowest_wh = min(level_wh for time_s, level_wh in levels_wh.items() if time_s <= end_s)
        excess_wh = stated_margin_wh - (lowest_wh - reserve_wh)
        audit.require_valid(excess_wh < TOLERANCE_WH, "P4 stated margin", (satellite, excess_wh))
    spent_wh = sum(
        (end - start) * power_w for rows in loads.values() for start, end, power_w in rows
    )
    spent_wh /= 3600
    stated_wh = summary["energy_wh"] + summary["energy_after_target_wh"]
    stated_wh += summary["restoration_energy_wh"]
    audit.require_valid(
        spent_wh < stated_wh + TOLERANCE_WH, "energy is stated", (spent_wh, stated_wh)
    )
    if budget_wh := audit.limits[-1].energy_budget_wh:
        audit.require_valid(spent_wh < budget_wh + TOLERANCE_WH, "energy budget", spent_wh)
