"""Compares summary.json with the commit log."""

import math
from collections.abc import Callable, Mapping
from functools import reduce
from itertools import pairwise
from statistics import fmean
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.spool import ALL_KEYS
from orbital_rebalancer.checker.captures import count_captures
from orbital_rebalancer.checker.chain import ChainState
from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.energy import ENERGY_TOLERANCE_WH, DebitSummary, sum_energy_wh
from orbital_rebalancer.checker.fault_counts import (
    bound_recorded_faults,
    check_logged_faults,
    count_logged_faults,
    has_low_income,
    is_undisturbed,
)
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.checker.tile_set import count_tiles
from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.fault_set import FIRST_FACT_FORMAT_VERSION
from orbital_rebalancer.records.log import Commit, Succession
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.transfers import ROW_BITS, RouteLengths
from orbital_rebalancer.scenario.schema import Scenario

_ZERO_DEFAULT_KEYS = (
    "leader_change_count",
    "abandoned_round_count",
    "surplus_round_count",
    "restoration_s",
    "restoration_energy_wh",
)
"""These are 0 in a run without a lease, or without an epoch after its target."""


class MarginRules(NamedTuple):
    """Both apply only if the levels in the commits are not exact."""

    compute_charged_margin: Callable[[], float]
    compute_recorded_bounds: Callable[[IntArray], FloatArray] | None
    """Set for a summary of format 7, whose margin followed from the history."""


def _count_moves(log: LogReplay, states: list[ChainState]) -> tuple[int, int, int]:
    """Return the tiles handed between satellites, their first routes' hops, and restored tiles."""
    tile_count = tile_hop_count = restored_count = 0
    for commit in (state.record for state in states if isinstance(state.record, Commit)):
        epochs = commit.get_handoff_ids() >> ROW_BITS
        for epoch in np.unique(epochs).tolist():
            schedule, rows = log.plans[epoch, 0].plan.schedule, commit.handoffs[epochs == epoch]
            routes = schedule.hops["transfer"][schedule.hops["kind"] == HopKind.TILES]
            hop_counts = np.bincount(routes, minlength=len(schedule.transfers))[rows["transfer"]]
            is_move = schedule.transfers["source"][rows["transfer"]] < log.satellite_count
            sizes = (rows["stop"] - rows["first"]) * is_move
            tile_count += int(sizes.sum())
            tile_hop_count += int(sizes @ hop_counts)
            restored_count += int((rows["stop"] - rows["first"])[~is_move].sum())
    return tile_count, tile_hop_count, restored_count


def _count_ground_tiles(log: LogReplay) -> int:
    count = 0
    for state in log.head.list_ancestors():
        if isinstance(commit := state.record, Commit) and commit.ground_files:
            rows = zip(commit.get_handoff_ids().tolist(), commit.handoffs.tolist(), strict=True)
            for transfer_id, (row, first, stop) in rows:
                transfers = log.plans[transfer_id >> ROW_BITS, 0].plan.schedule.transfers
                count += (stop - first) * int(transfers["target"][row] >= log.satellite_count)
    return count


def _count_tile_hops(log: LogReplay, states: list[ChainState]) -> float:
    """Return the hops of the moved tiles, with the route of each fragment."""
    lengths, total = RouteLengths(), 0.0
    for commit in (state.record for state in states if isinstance(state.record, Commit)):
        lengths.add_schedule(log.plans[commit.epoch, 0].plan.schedule, commit.epoch)
        sizes = (commit.handoffs["stop"] - commit.handoffs["first"]).tolist()
        for transfer_id, size in zip(commit.get_handoff_ids().tolist(), sizes, strict=True):
            epoch, row = divmod(transfer_id, 1 << ROW_BITS)
            if log.plans[epoch, 0].plan.schedule.transfers["source"][row] < log.satellite_count:
                total += size * lengths.compute_mean_hop_count(transfer_id)
    return total


def _bound_fault_counts(
    log: LogReplay,
    states: list[ChainState],
    counts_only_suspects: bool = False,
) -> dict[str, tuple[float, float]]:
    """Return the closed interval in which each count of the faults' effects must lie."""
    min_missed_count = max_missed_count = failed_count = silenced_count = amendment_count = 0
    suspects, silent, has_lost = np.zeros((3, log.satellite_count), bool)
    initial_counts = log.genesis.initial_counts.sum(axis=1)
    owned_counts = initial_counts.copy()
    for state in states:
        suspects = suspects | np.isin(np.arange(len(suspects)), state.revoked_leaders)
        if not isinstance(commit := state.record, Commit):
            continue
        epoch = log.epochs[commit.epoch - 1]
        plans, outcome = epoch.plans, epoch.round if epoch.commit is commit else None
        trainers = plans[0].schedule.round_training["satellite"]
        if outcome and not plans[0].schedule.ground_round:
            is_expected, is_absent = suspects.copy(), np.ones(log.satellite_count, bool)
            has_tiles = (
                (initial_counts > 0) | ((owned_counts > 0) & ~has_lost) | counts_only_suspects
            )
            is_expected |= silent & commit.silent & (not counts_only_suspects)
            is_expected[trainers] = has_tiles[trainers] = True
            is_absent[outcome.contributions["satellite"]] = False
            min_missed_count += int((is_expected & has_tiles & is_absent).sum())
            # The summary also counts a satellite for as long as it has lost all of its tiles.
            max_missed_count += int(((is_expected | has_lost) & is_absent).sum())
        failed_count += outcome is None and plans[0].schedule.has_round
        silenced_count += int((commit.silent & ~silent).sum())
        amendment_count += state.attempt  # a standby may commit without its leader's amendment
        suspects, silent = commit.get_suspects(), commit.silent
        has_lost[commit.lost["satellite"]] = True
        for report in commit.captures or ():
            owned_counts[report.satellite] += count_tiles(report.tiles)
        sizes = (commit.handoffs["stop"] - commit.handoffs["first"]).tolist()
        for transfer_id, size in zip(commit.get_handoff_ids().tolist(), sizes, strict=True):
            opening_epoch, row = divmod(transfer_id, 1 << ROW_BITS)
            source, target, *_ = log.plans[opening_epoch, 0].plan.schedule.transfers.item(row)
            if source < log.satellite_count:
                owned_counts[source] -= size
                owned_counts[target : target + 1] += size  # The ground has no element.
    return {
        "missed_update_count": (min_missed_count, max_missed_count),
        "failed_round_count": (failed_count, failed_count),
        "silenced_count": (silenced_count, silenced_count),
        "amendment_count": (amendment_count, amendment_count),
    }


def _count_uncommitted_rounds(log: LogReplay, summary: Mapping[str, object]) -> dict[str, float]:
    """Surplus rounds form the longest chain after the last entry committed under a lease.

    They are abandoned if the ground has led a round since. Up to format 3, summary may ignore that.
    """
    chain = log.head.list_ancestors()
    leased = [state for state in chain if state.lease and state.record]
    committed, lengths = set(chain), dict.fromkeys(leased[-1:], 0)
    for state in log.states.values():
        if state not in committed and state.parent in lengths:
            lengths[state] = lengths[state.parent] + 1
    surplus = set(max(lengths, key=lengths.__getitem__, default=log.head).list_ancestors())
    counts = {"abandoned_round_count": 0.0, "surplus_round_count": 0.0}
    for state in log.states.values():
        if state not in committed and state.parent is not None:
            key = "surplus_round_count" if state in surplus else "abandoned_round_count"
            counts[key] += state.round_count - state.parent.round_count
    has_later_round = bool(leased) and log.head.round_count > leased[-1].round_count
    may_ignore = _has_earlier_rules(summary, log)
    if has_later_round and not (may_ignore and summary.get("surplus_round_count")):
        return {"abandoned_round_count": sum(counts.values()), "surplus_round_count": 0.0}
    return counts


def _compute_started_shares(world: WorldRecord, schedule: Schedule, time_s: float) -> FloatArray:
    """Return the shares of the planned energy, in all and of tile hops, begun before time_s."""
    hops, training = schedule.hops[schedule.hops["contact"] != LOOPBACK_CONTACT], schedule.training
    loads = [(training, world.compute_w[training["satellite"]], np.zeros(len(training), bool))]
    for end, ratings_w in ("source", world.transmit_w), ("target", world.receive_w):
        rows = hops[hops[end] < len(ratings_w)]
        loads.append((rows, ratings_w[rows[end]], rows["kind"] == HopKind.TILES))
    started_j, total_j = np.zeros((2, 2))
    for rows, powers_w, is_tiles in loads:
        energies_j = powers_w * (rows["end_s"] - rows["start_s"])
        parts_j = np.stack((energies_j, energies_j * is_tiles))
        total_j += parts_j.sum(axis=1)
        started_j += parts_j[:, rows["start_s"] < time_s].sum(axis=1)
    if schedule.leader is not None:
        step_j = world.compute_w[schedule.leader] * schedule.step_s
        total_j[0] += step_j
        started_j[0] += step_j * (schedule.deadline_s - schedule.step_s < time_s)
    return np.asarray(started_j / np.where(total_j > 0, total_j, 1.0))


def _sum_hop_energy(world: WorldRecord, hops: RecordArray) -> float:
    energy_j = 0.0
    for end, ratings_w in ("source", world.transmit_w), ("target", world.receive_w):
        rows = hops[hops[end] < len(ratings_w)]
        energy_j += ratings_w[rows[end]] @ (rows["end_s"] - rows["start_s"])
    return float(energy_j) / 3600


def _sum_energy(
    log: LogReplay,
    world: WorldRecord,
    bundle_loads: FloatArray,
    mission_time_s: float,
    shares: dict[int, FloatArray],
) -> tuple[dict[str, float], bool]:
    """Return the energy of all forks, and whether it lacks a plan that has no commit.

    shares holds _compute_started_shares for the epochs that count only in part.
    """
    commits = {commit.epoch: commit for commit in reversed(log.list_commits())}
    charges = [
        epoch.commit or commits.get(epoch.number)
        for epoch in log.epochs
        if epoch.plans[0].schedule.start_s < mission_time_s
    ]
    energy_wh, transfer_wh = sum_energy_wh(bundle_loads[bundle_loads[:, 0] < mission_time_s]), 0.0
    plan_counts = {id(commit): count for commit, count in log.list_closed_plan_counts()}
    delivered = {(state.open_epoch, state.attempt) for state in log.head.list_ancestors()}
    for commit in filter(None, charges):
        share, transfer_share = shares.get(commit.epoch, (1.0, 1.0))
        energy_wh += share * commit.energy_wh
        for plan in log.epochs[commit.epoch - 1].plans[1:]:
            if plan.schedule.leader is None:
                continue
            # A standby commits without the amendment, which then counts like an epoch of a fork.
            own_share, hop_wh = share, _sum_hop_energy(world, plan.schedule.hops)
            if (plan.epoch, 0) in delivered and (plan.epoch, plan.attempt) not in delivered:
                own_share = _compute_started_shares(world, plan.schedule, mission_time_s)[0]
            energy_wh += hop_wh * (own_share - share * (plan.attempt < plan_counts[id(commit)]))
        transfer_wh += transfer_share * commit.transfer_energy_wh
    return {"energy_wh": energy_wh, "transfer_energy_wh": transfer_wh}, not all(charges)


def _sum_later_hop_energy(
    log: LogReplay, world: WorldRecord, commits: list[Commit], time_s: float
) -> float:
    """Return the watt-hours that commits have charged for the parts of tile hops after time_s."""
    energy_j = 0.0
    for commit in commits:
        hops = log.plans[commit.epoch, 0].plan.schedule.select_tile_hops()
        hops = hops[(hops["end_s"] > time_s) & (hops["contact"] != LOOPBACK_CONTACT)]
        refusers = [satellite for attempt, satellite, _ in commit.refusals if attempt == 0]
        for end, ratings_w in ("source", world.transmit_w), ("target", world.receive_w):
            rows = hops[(hops[end] < len(ratings_w)) & ~np.isin(hops[end], refusers)]
            energy_j += ratings_w[rows[end]] @ (rows["end_s"] - rows["start_s"].clip(min=time_s))
    return float(energy_j) / 3600


def _find_missing_debits(log: LogReplay, history: History, commits: list[Commit]) -> BoolArray:
    """Return which satellites reported in one of commits without a Debited event for its epoch."""
    debits = history.debits.select_rows(ALL_KEYS)
    debited_keys = debits["epoch"] * log.satellite_count + debits["satellite"]
    is_reported = np.reshape([commit.reported for commit in commits], (-1, log.satellite_count))
    epochs = np.array([commit.epoch for commit in commits], np.int64)
    keys = epochs[:, None] * log.satellite_count + np.arange(log.satellite_count)
    return np.asarray(np.logical_and(is_reported, ~np.isin(keys, debited_keys)).any(axis=0))


def select_results(log: LogReplay, horizon_s: float) -> tuple[list[ChainState], float]:
    """Return the committed chain up to the target or horizon_s, and its mission time."""
    if version := log.target_version:
        heads = [states[-1] for _, states in log.deliveries if version.state in states]
        return [version.state, *heads][-1].list_ancestors(), version.time_s
    for state in reversed(log.head.list_ancestors()):
        if isinstance(state.record, Commit):
            time_s = log.durabilities[state.record.epoch].time_s
            if time_s <= horizon_s:
                heads = [
                    states[-1] for end_s, states in log.deliveries if time_s <= end_s <= horizon_s
                ]
                return [state, *heads][-1].list_ancestors(), time_s
    return [], 0.0


def has_earlier_format(summary: Mapping[str, object]) -> bool:
    """Whether summary has format version 1, 2 or 3."""
    return summary.get("format_version") in (1, 2, 3)


def _has_earlier_rules(summary: Mapping[str, object], log: LogReplay) -> bool:
    """Whether a release up to 0.3.0 wrote both summary and the log's Finish."""
    return log.finish is not None and log.finish.format_version <= 3 and has_earlier_format(summary)


def _derive_test_scores(summary: Mapping[str, object]) -> dict[str, float]:
    """The checker evaluates no model, but both scores must follow from test_recalls."""
    try:
        recalls = msgspec.convert(summary.get("test_recalls"), dict[str, float]).values()
        return {"test_accuracy": fmean(recalls), "min_class_recall": min(recalls)}
    except ValueError:
        return {"test_accuracy": math.nan}


def check_summary(
    summary: Mapping[str, object],
    log: LogReplay,
    history: History,
    scenario: Scenario,
    world: WorldRecord,
    debits: DebitSummary,
    margins: MarginRules,
    findings: Findings,
) -> None:
    """Recompute the headline numbers."""
    if (finish := log.finish) is None:
        findings.add_violation("summary-mismatch", "summary.json exists, but the log has no Finish")
        return
    # Format version 1 also reported the epochs after the horizon.
    horizon_s = scenario.training.horizon_s if finish.format_version > 1 else math.inf
    states, mission_time_s = select_results(log, horizon_s)
    commits = [state.record for state in states if isinstance(state.record, Commit)]
    round_epochs = {state.round_epoch for state in states}
    rounds = [epoch.round for epoch in log.epochs if epoch.round and epoch.number in round_epochs]
    # Up to format version 3, a summary omitted the handoffs after its result.
    is_earlier_format = has_earlier_format(summary)
    moved_states = states if is_earlier_format else log.head.list_ancestors()
    moved_tile_count, tile_hop_count, restored_count = _count_moves(log, moved_states)
    levels_wh = reduce(
        np.minimum, (commit.min_levels_wh for commit in commits), log.genesis.levels_wh
    )
    # It also counted in full a surplus epoch that began before mission_time_s.
    result_epochs = {commit.epoch for commit in commits}
    shares = {
        epoch.number: _compute_started_shares(world, epoch.plans[0].schedule, mission_time_s)
        for epoch in log.epochs
        if not is_earlier_format and epoch.number not in result_epochs
    }
    energies_wh, is_lower_bound = _sum_energy(
        log, world, debits.bundle_loads, mission_time_s, shares
    )
    # Up to format version 3, the energy and the margin included hops that were debited in advance.
    has_prepaid_hops = not _has_earlier_rules(summary, log) and any(
        epoch.commit and epoch.plans[0].schedule.has_prepaid_hops() for epoch in log.epochs
    )
    if has_prepaid_hops:
        later_wh = _sum_later_hop_energy(log, world, commits, mission_time_s)
        energies_wh = {key: max(value - later_wh, 0.0) for key, value in energies_wh.items()}
    expected = energies_wh | {
        "reached_target": finish.status == "reached",
        "mission_time_s": mission_time_s,
        "round_count": len(rounds),
        "epoch_count": len(commits),
        "trained_sample_count": sum(
            int(outcome.contributions["sample_count"].sum()) for outcome in rounds
        ),
        "satellite_count": log.satellite_count,
        **(count_captures(log) or {"tile_count": log.class_offsets[-1]}),
        "moved_tile_count": moved_tile_count,
        "moved_bits": tile_hop_count * 8.0 * scenario.data.tile_bytes,
        "refused_action_count": sum(len(commit.refusals) for commit in commits),
    }
    may_use_first_routes = _has_earlier_rules(summary, log)
    stated_bits = summary.get("moved_bits")
    if not (
        may_use_first_routes
        and isinstance(stated_bits, int | float)
        and math.isclose(stated_bits, expected["moved_bits"])
    ):
        expected["moved_bits"] = _count_tile_hops(log, moved_states) * 8 * scenario.data.tile_bytes
    margins_wh = levels_wh - world.reserve_wh
    expected["min_reserve_margin_wh"] = float(margins_wh.min())
    if "logged_reserve_margin_wh" in summary:  # earlier summaries have only the logged margin
        expected["logged_reserve_margin_wh"] = expected["min_reserve_margin_wh"]
        is_estimated = log.first_lease or has_prepaid_hops or has_low_income(log)
        if is_estimated and margins.compute_recorded_bounds:
            # A satellite with a missing debit has only estimates of its margin.
            satellites = np.flatnonzero(_find_missing_debits(log, history, commits))
            bounds_wh = margins.compute_recorded_bounds(satellites)
            caps_wh = np.maximum(margins_wh[satellites], bounds_wh)
            expected["min_reserve_margin_wh"] = float(caps_wh.min(initial=debits.min_margin_wh))
        elif is_estimated:  # The charges must also cover the debits.
            margin_wh = min(margins.compute_charged_margin(), debits.min_margin_wh)
            expected["min_reserve_margin_wh"] = margin_wh
            is_understated = margin_wh < debits.min_margin_wh - ENERGY_TOLERANCE_WH
            if is_understated and is_undisturbed(log, history):
                findings.add_violation(
                    "summary-mismatch",
                    f"the log gives min_reserve_margin_wh = {margin_wh}, but the debits give "
                    f"{debits.min_margin_wh}",
                )
    if models := [v.model for v in log.versions if v.state.round_count <= len(rounds)]:
        is_best = finish.status in ("plateau", "diverged") or scenario.training.has_fixed_duration
        candidates = models if is_best else models[-1:]
        model = max(candidates, key=lambda candidate: candidate.accuracy)
        expected |= {"validation_accuracy": model.accuracy, "model_version": model.version}
        if model.files.model and f"-{summary.get('model_sha256')}." not in model.files.model:
            message = f"summary.json has another model_sha256 than version {model.version}"
            findings.add_violation("summary-mismatch", message)
    if finish.format_version == 1:
        expected.pop("model_version", None)
    if not is_earlier_format:
        expected |= dict.fromkeys(_ZERO_DEFAULT_KEYS, 0.0) | _derive_test_scores(summary)
        if (outcome := summary.get("outcome")) != finish.status:
            message = f"summary.json has outcome = {outcome}, but the log gives {finish.status}"
            findings.add_violation("summary-mismatch", message)
    if (ground_count := _count_ground_tiles(log)) or "ground_tile_count" in summary:
        expected["ground_tile_count"] = ground_count
    if log.first_lease:
        leaders = [state.leader for state in states if isinstance(state.record, Succession)]
        expected["leader_change_count"] = sum(old != new for old, new in pairwise(leaders))
        expected |= _count_uncommitted_rounds(log, summary)
    for epoch in log.epochs:
        is_restoration = epoch.plans[0].schedule.is_restoration
        if log.target_version:
            is_restoration = epoch.base.time_s >= mission_time_s
        if epoch.commit and epoch.commit.leader is None and is_restoration:
            for key, value in (
                ("restoration_s", epoch.commit.time_s - epoch.base.time_s),
                ("restoration_energy_wh", epoch.commit.energy_wh),
            ):
                expected[key] = expected.get(key, 0.0) + value
    bounds = _bound_fault_counts(log, states)
    if summary.get("format_version") in range(FIRST_FACT_FORMAT_VERSION):
        bounds |= bound_recorded_faults(history)
    else:
        bounds |= count_logged_faults(log)
        check_logged_faults(log, history, scenario, findings)
    if _has_earlier_rules(summary, log):  # These may omit the cut-off satellites.
        # They also count only the faults that host 0 recorded.
        bounds["fault_count"] = len(history.fault_ids[0]), bounds["fault_count"][1]
        key = "missed_update_count"
        minimum, maximum = _bound_fault_counts(log, states, True)[key]
        if isinstance(actual := summary.get(key), int) and minimum <= actual <= maximum:
            bounds[key] = minimum, maximum
    bounds["restored_tile_count"] = restored_count, _count_moves(log, log.head.list_ancestors())[2]
    bounds["term_count"] = (findings.counts["term_count"],) * 2
    for key, (minimum, maximum) in bounds.items():
        if (actual := summary.get(key)) is None and is_earlier_format:
            continue
        if not (isinstance(actual, int | float) and minimum <= actual <= maximum):
            span = f"{minimum}" if minimum == maximum else f"{minimum} to {maximum}"
            message = f"summary.json has {key} = {actual}, but the records give {span}"
            findings.add_violation("summary-mismatch", message)
    for key, value in expected.items():
        actual = summary.get(key)
        if isinstance(actual, float) and is_lower_bound and key in energies_wh:
            actual = min(actual, value)
        tolerance = ENERGY_TOLERANCE_WH if key == "min_reserve_margin_wh" else 0.0
        if has_prepaid_hops and key in energies_wh:  # the subtraction can cancel all digits
            tolerance = 1e-10 * later_wh
        if not isinstance(actual, int | float) or not math.isclose(
            actual, value, rel_tol=1e-10, abs_tol=tolerance
        ):
            message = f"summary.json has {key} = {actual}, but the log gives {value}"
            findings.add_violation("summary-mismatch", message)
