"""The rules for the tiles that are missing when a job ends.

The summary states each loss, and no tile is missing that the mission left time to restore. That
time follows from the contact plan, the horizon and the budget, and not from the job's decisions.
"""

import tomllib
from collections import Counter
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.records.log import Commit

from .audit import NO_OWNER, Audit
from .files import Events, list_ids, read_contacts, read_stored_captures

REACTION_SHARE, MAX_REACTION_S = 0.25, 600.0
"""To learn of a loss and to plan, a job may use this share of its horizon, within reach."""
TRANSFER_MARGIN, ENERGY_MARGIN = 3, 20
"""The multiples of the least time and energy for all missing tiles that must be available."""
SAMPLE_COUNT = 400
"""Of the times at which the routes to the stations are evaluated."""


class Mission(NamedTuple):
    """What limits a restoration. A node from satellite_count on is a station."""

    contacts: Any
    satellite_count: int
    horizon_s: float
    stop_s: float
    """The horizon, or the end of a job that a budget, a divergence or `--finish` has ended."""
    outages: tuple[tuple[float, float], ...] = ()
    """Intervals in which a fault may interrupt any route."""

    @property
    def reaction_s(self) -> float:
        return min(REACTION_SHARE * self.horizon_s, MAX_REACTION_S)


def compute_route_rates(mission: Mission, time_s: float) -> Any:
    """Return the rate of each satellite's widest route from a station at time_s, or 0."""
    contacts, count = mission.contacts, mission.satellite_count
    rates_bps = np.append(np.zeros(count), np.inf)
    if any(start_s <= time_s < end_s for start_s, end_s in mission.outages):
        return rates_bps[:count]
    rows = contacts[(contacts["start_s"] <= time_s) & (time_s < contacts["end_s"])]
    sources, targets = (rows[end].clip(max=count) for end in ("source", "target"))
    while True:
        previous_bps = rates_bps.copy()
        np.maximum.at(rates_bps, targets, np.minimum(rates_bps[sources], rows["rate_bps"]))
        if (rates_bps == previous_bps).all():
            return rates_bps[:count]


def has_time_to_restore(mission: Mission, nodes: list[int], loss_s: float, bits: float) -> bool:
    """Whether, after loss_s, the routes to all nodes last for the reaction and then carry bits."""
    stop_s = min(mission.stop_s, mission.contacts["end_s"].max(initial=0))
    if loss_s >= stop_s:
        return False
    times_s, step_s = np.linspace(loss_s, stop_s, SAMPLE_COUNT, endpoint=False, retstep=True)
    rates_bps = np.array([compute_route_rates(mission, time_s)[nodes].min() for time_s in times_s])
    rates_bps = rates_bps[rates_bps > 0][int(np.ceil(mission.reaction_s / step_s)) :]
    return bool(rates_bps.sum() * step_s > TRANSFER_MARGIN * bits)


def list_committed(audit: Audit) -> list[Commit]:
    """Return the commits of the committed chain, from the first to the last."""
    records = [audit.links[audit.head_hash].record]
    while records[-1] is not audit.genesis:
        records.append(audit.links[records[-1].previous_hash].record)
    return [record for record in reversed(records) if isinstance(record, Commit)]


def compute_loss_times(audit: Audit, commits: list[Commit], last_noticeable_s: float) -> Any:
    """Return when each tile's present loss was reported or became noticeable, or infinity.

    An erasure after last_noticeable_s counts only from its report.
    """
    owners = audit.links[audit.head_hash].owners
    loss_times_s, arrival_times_s = np.full(len(owners), np.inf), np.zeros(len(owners))
    for commit in commits:
        ids = list_ids(row[1:] for row in commit.lost.tolist())
        loss_times_s[ids] = np.minimum(loss_times_s[ids], commit.time_s)
        ids = list_ids(row[1:] for row in (*commit.handoffs.tolist(), *commit.returns))
        loss_times_s[ids], arrival_times_s[ids] = np.inf, commit.time_s
    for satellite, ids, first_s, last_s in audit.erasures:
        if last_s < last_noticeable_s:
            erased_ids = ids[(owners[ids] == satellite) & (arrival_times_s[ids] <= first_s)]
            loss_times_s[erased_ids] = np.minimum(loss_times_s[erased_ids], last_s)
    return loss_times_s


def build_mission(audit: Audit, events: Events, summary: dict[str, Any]) -> Mission:
    horizon_s = audit.limits[-1].horizon_s
    is_ended_early = summary["outcome"] in ("diverged", "stopped") or (
        summary["outcome"] == "infeasible" and audit.limits[-1].energy_budget_wh
    )
    outages = [
        (fault["time_s"], fault["time_s"] + fault["duration_s"])
        for fault in events["FaultInjected"]
    ]
    stop_s = summary["mission_time_s"] if is_ended_early else horizon_s
    contacts = read_contacts(audit.directories[0])
    return Mission(contacts, audit.ground_index, horizon_s, stop_s, (*outages, *audit.host_outages))


def read_tile_bits(audit: Audit) -> float:
    scenario = tomllib.loads((audit.directories[0] / "scenario.toml").read_text())
    return 8 * scenario["data"]["tile_bytes"]


def find_missing_with_copy(audit: Audit) -> Any:
    """Return, by tile id, whether a tile is missing although the archive or a disk has it."""
    is_missing = audit.is_absent | audit.links[audit.head_hash].is_missing
    return is_missing & (audit.genesis.has_archive | (audit.holders != NO_OWNER))


def compute_uplink_s(audit: Audit) -> float:
    """Return the time for all missing tiles from the archive, on the slowest uplink."""
    contacts = read_contacts(audit.directories[0])
    rates_bps = contacts["rate_bps"][contacts["source"] >= audit.ground_index]
    tile_count = audit.genesis.has_archive * find_missing_with_copy(audit).sum()
    return float(tile_count * read_tile_bits(audit) / rates_bps.min(initial=np.inf))


def has_energy_to_restore(audit: Audit, commits: list[Commit], loss_s: float) -> bool:
    """Whether the budget that was left at loss_s covers the uplinks, each with one relay."""
    if not (budget_wh := audit.limits[-1].energy_budget_wh):
        return True
    world = audit.read_world()
    power_w = 2 * world.receive_w.max() + world.transmit_w.max()
    spent_wh = sum(commit.energy_wh for commit in commits if commit.time_s <= loss_s)
    return ENERGY_MARGIN * power_w * compute_uplink_s(audit) / 3600 < budget_wh - spent_wh


def audit_restorations(audit: Audit, mission: Mission, summary: dict[str, Any]) -> None:
    """No tile with a copy is missing, if the job could still have restored it."""
    code, owners = "P1 restorable tiles are restored", audit.links[audit.head_hash].owners
    is_missing, commits = find_missing_with_copy(audit), list_committed(audit)
    # The archive needs no link, and the driver damages the ground's files only before the Finish.
    is_local = (owners == audit.ground_index) & (audit.genesis.has_archive | ~audit.is_absent)
    ground_count = int((is_missing & is_local).sum())
    if all(end_s < np.inf for _, end_s in audit.host_outages):  # Any host can supply a file.
        absent_count = int((audit.is_absent & (owners == audit.ground_index)).sum())
        ground_count += max(summary["missing_tile_counts"].get("ground", 0) - absent_count, 0)
    audit.require_valid(not ground_count, code, f"{ground_count} tiles of the ground are missing")
    ids = np.flatnonzero(is_missing & ~is_local)
    # After its target, a job has the time to ask every satellite.
    last_noticeable_s = summary["mission_time_s"]
    last_noticeable_s -= 0 if summary["reached_target"] else mission.reaction_s
    loss_times_s = compute_loss_times(audit, commits, last_noticeable_s)
    sources = owners if audit.genesis.has_archive else audit.holders
    sources = np.where(sources == audit.ground_index, owners, sources)
    bits = audit.genesis.has_archive * len(ids) * read_tile_bits(audit)
    groups = Counter(
        zip(*(column[ids].tolist() for column in (owners, sources, loss_times_s)), strict=True)
    )
    for (owner, source, loss_s), tile_count in groups.items():
        nodes = [node for node in (owner, source) if node != audit.ground_index]
        is_restorable = has_time_to_restore(mission, nodes, loss_s, bits)
        is_restorable &= has_energy_to_restore(audit, commits, loss_s)
        detail = f"satellite {owner} lacks {tile_count} tiles from {loss_s} s to {mission.stop_s} s"
        audit.require_valid(not is_restorable, code, detail)


def audit_stated_losses(audit: Audit, summary: dict[str, Any]) -> None:
    """The summary counts each owner's absent tiles, and every loss in the log."""
    code, stated_counts = "P1 loss is stated", summary["missing_tile_counts"]
    names = [*audit.genesis.node_names[: audit.ground_index], "ground"]
    owners = audit.links[audit.head_hash].owners
    for name, count in zip(names, np.bincount(owners[audit.is_absent]).tolist(), strict=False):
        detail = f"{name} lacks {count} tiles, and the summary states {stated_counts}"
        audit.require_valid(stated_counts.get(name, 0) >= count, code, detail)
    ids = list_ids(row[1:] for commit in list_committed(audit) for row in commit.lost.tolist())
    count = len(np.union1d(ids, np.flatnonzero(audit.is_absent)))
    detail = f"{count} tiles were lost, and lost_tile_count is {summary['lost_tile_count']}"
    audit.require_valid(summary["lost_tile_count"] >= count, code, detail)
    audit.counts["lost_tile_count"] = count


def audit_stored_captures(audit: Audit, summary: dict[str, Any]) -> None:
    """A capture that was ever stored has an owner or is unreported, and not skipped or missed."""
    code, times_s = "P1 stored capture is stated", audit.captures.schedule.times_s
    owners = audit.links[audit.head_hash].owners
    is_stored = audit.was_stored.copy()
    for directory in audit.directories:
        is_stored[read_stored_captures(directory)] = True
    is_unowned = is_stored & (owners == NO_OWNER)
    stop_numbers = {
        report.satellite: report.stop_number
        for commit in list_committed(audit)
        for report in commit.captures or ()
    }
    for satellite, stop_number in stop_numbers.items():
        ids = np.flatnonzero(audit.first_owners == satellite)
        count = is_unowned[ids[times_s[ids].argsort(kind="stable")[:stop_number]]].sum()
        detail = f"the reports of satellite {satellite} omit {count} stored captures"
        audit.require_valid(not count, code, detail)
    counts = (is_unowned & (times_s <= summary["mission_time_s"])).sum().item()
    counts = counts, summary["unreported_capture_count"]
    audit.require_valid(counts[0] <= counts[1], code, f"(unowned, unreported) is {counts}")


def audit_losses(audit: Audit, events: Events, summary: dict[str, Any]) -> None:
    """Apply the rules to a job whose stores audit_final_stores has read."""
    audit_stated_losses(audit, summary)
    if audit.captures:
        audit_stored_captures(audit, summary)
    audit_restorations(audit, build_mission(audit, events, summary), summary)
