"""Compares summary.json with the commit log."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial, reduce
from itertools import pairwise
from statistics import fmean
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.spool import ALL_KEYS
from orbital_rebalancer.checker.energy.batteries import (
    ENERGY_TOLERANCE_WH,
    DebitSummary,
    sum_energy_wh,
)
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import ChainState, Version
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.summary.fault_counts import (
    bound_recorded_faults,
    check_logged_faults,
    count_logged_faults,
    has_low_income,
    is_undisturbed,
)
from orbital_rebalancer.checker.tiles.captures import count_captures
from orbital_rebalancer.checker.tiles.tile_set import TileSet, count_tiles
from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.fault_set import FIRST_FACT_FORMAT_VERSION
from orbital_rebalancer.records.log import Admission, Commit, Finish, Succession
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.scheduled_transfers import RouteLengths
from orbital_rebalancer.records.transfers import ROW_BITS
from orbital_rebalancer.scenario.paths import TABLE_PREFIX

_ZERO_DEFAULT_KEYS = (
    "leader_change_count",
    "abandoned_round_count",
    "surplus_round_count",
    "restoration_s",
    "restoration_energy_wh",
)
"""These are 0 in a run without a lease, or without an epoch after its target."""
FIRST_CUT_FORMAT_VERSION = 9

ActionCut = Callable[[FloatArray, FloatArray], FloatArray]
"""From the starts and ends of actions, the share of each that counts in energy_wh."""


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
    """Count the tiles that the ground finally owns. A lost one may return to a satellite."""
    owned = TileSet()
    for state in log.head.list_ancestors():
        if isinstance(commit := state.record, Commit) and commit.ground_files:
            rows = zip(commit.get_handoff_ids().tolist(), commit.handoffs.tolist(), strict=True)
            for transfer_id, (row, first, stop) in rows:
                transfers = log.plans[transfer_id >> ROW_BITS, 0].plan.schedule.transfers
                if transfers["target"][row] >= log.satellite_count:
                    owned.add([(first, stop)])
            owned.remove([row[1:] for row in commit.returns if row[0] < log.satellite_count])
    return count_tiles(owned.list_ranges())


def _get_last_time(log: LogReplay) -> float:
    """Return the time of the last Commit on the ground's chain."""
    return log.head.commit.time_s if log.head.commit else 0.0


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
        has_lost[commit.lost["satellite"][commit.lost["satellite"] < log.satellite_count]] = True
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


def _compute_elapsed_shares(starts_s: FloatArray, ends_s: FloatArray, time_s: float) -> FloatArray:
    """Return the share of each action's duration that lies before time_s."""
    return np.asarray(((time_s - starts_s) / np.maximum(ends_s - starts_s, 1e-300)).clip(0.0, 1.0))


def _mark_started_actions(starts_s: FloatArray, ends_s: FloatArray, time_s: float) -> FloatArray:
    """Up to format version 8, a summary counted the whole of each action that had begun."""
    return np.asarray(starts_s < time_s, float)


def _compute_started_shares(world: WorldRecord, schedule: Schedule, cut: ActionCut) -> FloatArray:
    """Return the shares of the planned energy, in all and of tile hops, that cut counts."""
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
        started_j += parts_j @ cut(rows["start_s"], rows["end_s"])
    if schedule.leader is not None:
        step_j = world.compute_w[schedule.leader] * schedule.step_s
        total_j[0] += step_j
        end_s = np.array(schedule.deadline_s)
        started_j[0] += step_j * cut(end_s - schedule.step_s, end_s)
    return np.asarray(started_j / np.where(total_j > 0, total_j, 1.0))


def _sum_hop_energy(
    world: WorldRecord, hops: RecordArray, start_s: float = -math.inf, excluded: Sequence[int] = ()
) -> float:
    """Return the watt-hours that hops take after start_s, without the satellites in excluded."""
    energy_j = 0.0
    for end, ratings_w in ("source", world.transmit_w), ("target", world.receive_w):
        rows = hops[(hops[end] < len(ratings_w)) & ~np.isin(hops[end], excluded)]
        energy_j += ratings_w[rows[end]] @ (rows["end_s"] - rows["start_s"].clip(min=start_s))
    return float(energy_j) / 3600


def _sum_energy(
    log: LogReplay,
    world: WorldRecord,
    bundle_loads: FloatArray,
    mission_time_s: float,
    shares: dict[int, FloatArray],
    cut: ActionCut,
) -> tuple[dict[str, float], bool]:
    """Return the energy of all forks, and whether it lacks a plan that has no commit.

    shares holds _compute_started_shares for the epochs that count only in part.
    """
    commits = {commit.epoch: commit for commit in reversed(log.list_commits())}
    ancestors = log.head.list_ancestors()
    commits |= {epoch.number: epoch.commit for epoch in log.epochs if epoch.commit}
    # A standby does not know that the leader refused an action, so its commit may be higher.
    commits |= {item.record.epoch: item.record for item in ancestors if type(item.record) is Commit}
    charges = [
        commits.get(epoch.number)
        for epoch in log.epochs
        if epoch.plans[0].schedule.start_s < mission_time_s
    ]
    starts_s, ends_s, powers_w = bundle_loads.T
    counted_loads = np.column_stack((starts_s, ends_s, powers_w * cut(starts_s, ends_s)))
    energy_wh, transfer_wh = sum_energy_wh(counted_loads), 0.0
    plan_counts = {id(commit): count for commit, count in log.list_closed_plan_counts()}
    delivered = {(state.open_epoch, state.attempt) for state in ancestors}
    for commit in filter(None, charges):
        share, transfer_share = shares.get(commit.epoch, (1.0, 1.0))
        energy_wh += share * commit.energy_wh
        for plan in log.epochs[commit.epoch - 1].plans[1:]:
            if plan.schedule.leader is None:
                continue
            # A standby commits without the amendment, which then counts like an epoch of a fork.
            own_share, hop_wh = share, _sum_hop_energy(world, plan.schedule.hops)
            if (plan.epoch, 0) in delivered and (plan.epoch, plan.attempt) not in delivered:
                own_share = _compute_started_shares(world, plan.schedule, cut)[0]
            energy_wh += hop_wh * (own_share - share * (plan.attempt < plan_counts[id(commit)]))
        transfer_wh += transfer_share * commit.transfer_energy_wh
    return {"energy_wh": energy_wh, "transfer_energy_wh": transfer_wh}, not all(charges)


def _sum_later_hop_energy(
    log: LogReplay, world: WorldRecord, commits: list[Commit], time_s: float
) -> float:
    """Return the watt-hours that commits have charged for the parts of tile hops after time_s."""
    energy_wh = 0.0
    for commit in (commit for commit in commits if not commit.is_unsent):
        hops = log.plans[commit.epoch, 0].plan.schedule.select_tile_hops()
        hops = hops[(hops["end_s"] > time_s) & (hops["contact"] != LOOPBACK_CONTACT)]
        refusers = [satellite for attempt, satellite, _ in commit.refusals if attempt == 0]
        energy_wh += _sum_hop_energy(world, hops, time_s, refusers)
    return energy_wh


def _sum_later_training_energy(
    log: LogReplay, world: WorldRecord, commits: list[Commit], time_s: float
) -> float:
    """Return the same for the trainings that outlast their epochs, as those of FedBuff do."""
    energy_j = 0.0
    for commit in commits:
        schedule = log.plans[commit.epoch, 0].plan.schedule
        for row in schedule.training[schedule.training["end_s"] > max(time_s, schedule.deadline_s)]:
            if (0, row["satellite"], Admission.RELAY_ONLY) not in commit.refusals:
                duration_s = row["end_s"] - max(row["start_s"], time_s)
                energy_j += world.compute_w[row["satellite"]] * duration_s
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


def list_result_versions(log: LogReplay, states: Sequence[ChainState]) -> list[Version]:
    """Return the versions of the rounds in states, a chain of select_results."""
    round_count = states[-1].round_count if states else 0
    return [version for version in log.versions if version.state.round_count <= round_count]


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


class _SummaryCheck:
    """Each _derive method returns a group of summary keys with their expected values."""

    def __init__(
        self, summary: Mapping[str, object], run: RecordedRun, finish: Finish, findings: Findings
    ) -> None:
        self._summary, self._run, self._finish, self._findings = summary, run, finish, findings
        self._log = log = run.log
        # Format version 1 also reported the epochs after the horizon.
        horizon_s = run.scenario.training.horizon_s if finish.format_version > 1 else math.inf
        self._states, self._mission_time_s = select_results(log, horizon_s)
        self._commits = [item.record for item in self._states if isinstance(item.record, Commit)]
        numbers = {state.round_epoch for state in self._states}
        self._rounds = [item.round for item in log.epochs if item.round and item.number in numbers]
        self._is_earlier_format = has_earlier_format(summary)
        self._has_earlier_rules = _has_earlier_rules(summary, log)
        # Up to format version 3, a summary omitted the handoffs after its result.
        self._moved_states = self._states if self._is_earlier_format else log.head.list_ancestors()
        # Its energy and its margin also included hops that were debited in advance.
        self._has_prepaid_hops = not self._has_earlier_rules and any(
            epoch.commit and epoch.plans[0].schedule.has_prepaid_hops() for epoch in log.epochs
        )

    def check_values(self, debits: DebitSummary, margins: MarginRules) -> None:
        moved_count, first_hop_count, restored_count = _count_moves(self._log, self._moved_states)
        expected = self._derive_counts() | self._derive_moves(moved_count, first_hop_count)
        expected |= self._derive_margins(debits, margins) | self._derive_model()
        expected |= self._derive_outcome() | self._derive_leases() | self._derive_restoration()
        if self._summary.get("format_version") not in range(FIRST_FACT_FORMAT_VERSION):
            expected |= self._derive_progress()
            self._check_settings()
        self._check_bounds(restored_count)
        self._check_energy(debits)
        for key, value in expected.items():
            tolerance = ENERGY_TOLERANCE_WH if key == "min_reserve_margin_wh" else 0.0
            self._compare_value(key, self._summary.get(key), value, tolerance)

    def _report_mismatch(self, message: str) -> None:
        self._findings.add_violation("summary-mismatch", message)

    def _compare_value(self, key: str, actual: object, expected: float, tolerance: float) -> None:
        if not isinstance(actual, int | float) or not math.isclose(
            actual, expected, rel_tol=1e-10, abs_tol=tolerance
        ):
            message = f"summary.json has {key} = {actual}, but the log gives {expected}"
            self._report_mismatch(message)

    def _check_energy(self, debits: DebitSummary) -> None:
        log, world, time_s = self._log, self._run.world, self._mission_time_s
        counts_whole = self._summary.get("format_version") in range(FIRST_CUT_FORMAT_VERSION)
        compute_shares = _mark_started_actions if counts_whole else _compute_elapsed_shares
        cut = partial(compute_shares, time_s=time_s)
        # Up to format version 3, a surplus epoch that began before time_s counted in full.
        result_epochs = {commit.epoch for commit in self._commits}
        shares = {
            epoch.number: _compute_started_shares(world, epoch.plans[0].schedule, cut)
            for epoch in log.epochs
            if not self._is_earlier_format and epoch.number not in result_epochs
        }
        energies_wh, is_lower_bound = _sum_energy(
            log, world, debits.bundle_loads, time_s, shares, cut
        )
        later_wh = 0.0
        if self._has_prepaid_hops:
            later_wh = _sum_later_hop_energy(log, world, self._commits, time_s)
            energies_wh = {key: max(value - later_wh, 0.0) for key, value in energies_wh.items()}
        if not counts_whole:
            training_wh = _sum_later_training_energy(log, world, self._commits, time_s)
            energies_wh["energy_wh"] -= training_wh
            later_wh += training_wh
        for key, value in energies_wh.items():
            actual = self._summary.get(key)
            if isinstance(actual, float) and is_lower_bound:
                actual = min(actual, value)
            # The subtraction can cancel all digits.
            self._compare_value(key, actual, value, 1e-10 * later_wh)

    def _derive_counts(self) -> dict[str, float]:
        log = self._log
        expected: dict[str, float] = {
            "reached_target": self._finish.status == "reached",
            "mission_time_s": self._mission_time_s,
            "round_count": len(self._rounds),
            "epoch_count": len(self._commits),
            "trained_sample_count": sum(
                int(outcome.contributions["sample_count"].sum()) for outcome in self._rounds
            ),
            "satellite_count": log.satellite_count,
            **(count_captures(log) or {"tile_count": log.class_offsets[-1]}),
            "refused_action_count": sum(len(commit.refusals) for commit in self._commits),
        }
        if (ground_count := _count_ground_tiles(log)) or "ground_tile_count" in self._summary:
            expected["ground_tile_count"] = ground_count
        return expected

    def _derive_progress(self) -> dict[str, float]:
        expected: dict[str, float] = {"last_epoch": self._commits[-1].epoch if self._commits else 0}
        if (captures := self._run.world.captures) and (counts := count_captures(self._log)):
            due_count = np.count_nonzero(captures.schedule.times_s <= _get_last_time(self._log))
            expected["unreported_capture_count"] = int(due_count) - sum(counts.values())
        return expected

    def _check_settings(self) -> None:
        """The file of a table policy may have moved since the summary was written."""
        scenario = self._run.scenario
        settings = {"seed": scenario.seed, "objective": scenario.training.objective}
        for key, value in (settings | {"policy": scenario.planner.policy}).items():
            actual = self._summary.get(key)
            is_table = all(str(item).startswith(TABLE_PREFIX) for item in (actual, value))
            if actual != value and not is_table:
                message = f"summary.json has {key} = {actual}, but scenario.toml has {value}"
                self._report_mismatch(message)

    def _derive_moves(self, tile_count: int, first_hop_count: int) -> dict[str, float]:
        """first_hop_count is on the tiles' first routes, which earlier rules may have used."""
        tile_bytes, stated = self._run.scenario.data.tile_bytes, self._summary.get("moved_bits")
        bits = first_hop_count * 8.0 * tile_bytes
        if not (
            self._has_earlier_rules
            and isinstance(stated, int | float)
            and math.isclose(stated, bits)
        ):
            bits = _count_tile_hops(self._log, self._moved_states) * 8 * tile_bytes
        return {"moved_tile_count": tile_count, "moved_bits": bits}

    def _derive_margins(self, debits: DebitSummary, margins: MarginRules) -> dict[str, float]:
        log, history, commits = self._log, self._run.history, self._commits
        levels_wh = reduce(
            np.minimum, (commit.min_levels_wh for commit in commits), log.genesis.levels_wh
        )
        margins_wh = levels_wh - self._run.world.reserve_wh
        margin_wh = logged_wh = float(margins_wh.min())
        if "logged_reserve_margin_wh" not in self._summary:  # earlier ones have only that margin
            return {"min_reserve_margin_wh": logged_wh}
        is_estimated = log.first_lease or self._has_prepaid_hops or has_low_income(log)
        if is_estimated and margins.compute_recorded_bounds:
            # A satellite with a missing debit has only estimates of its margin.
            satellites = np.flatnonzero(_find_missing_debits(log, history, commits))
            bounds_wh = margins.compute_recorded_bounds(satellites)
            caps_wh = np.maximum(margins_wh[satellites], bounds_wh)
            margin_wh = float(caps_wh.min(initial=debits.min_margin_wh))
        elif is_estimated:  # The charges must also cover the debits.
            margin_wh = min(margins.compute_charged_margin(), debits.min_margin_wh)
            is_understated = margin_wh < debits.min_margin_wh - ENERGY_TOLERANCE_WH
            if is_understated and is_undisturbed(log, history):
                self._report_mismatch(
                    f"the log gives min_reserve_margin_wh = {margin_wh}, but the debits give "
                    f"{debits.min_margin_wh}"
                )
        return {"min_reserve_margin_wh": margin_wh, "logged_reserve_margin_wh": logged_wh}

    def _derive_model(self) -> dict[str, float]:
        finish = self._finish
        models = [version.model for version in list_result_versions(self._log, self._states)]
        if not models:
            return {}
        is_best = finish.status in ("plateau", "diverged")
        is_best |= self._run.scenario.training.has_fixed_duration
        model = max(models if is_best else models[-1:], key=lambda candidate: candidate.accuracy)
        if model.files.model and f"-{self._summary.get('model_sha256')}." not in model.files.model:
            message = f"summary.json has another model_sha256 than version {model.version}"
            self._report_mismatch(message)
        if finish.format_version == 1:
            return {"validation_accuracy": model.accuracy}
        return {"validation_accuracy": model.accuracy, "model_version": model.version}

    def _derive_outcome(self) -> dict[str, float]:
        if self._is_earlier_format:
            return {}
        outcome, status = self._summary.get("outcome"), self._finish.status
        if outcome != status:
            message = f"summary.json has outcome = {outcome}, but the log gives {status}"
            self._report_mismatch(message)
        return dict.fromkeys(_ZERO_DEFAULT_KEYS, 0.0) | _derive_test_scores(self._summary)

    def _derive_leases(self) -> dict[str, float]:
        if not self._log.first_lease:
            return {}
        leaders = [state.leader for state in self._states if isinstance(state.record, Succession)]
        change_count = sum(old != new for old, new in pairwise(leaders))
        counts = _count_uncommitted_rounds(self._log, self._summary)
        return {"leader_change_count": change_count, **counts}

    def _derive_restoration(self) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        for epoch in self._log.epochs:
            is_restoration = epoch.plans[0].schedule.is_restoration
            if self._log.target_version:
                is_restoration = epoch.base.time_s >= self._mission_time_s
            if epoch.commit and epoch.commit.leader is None and is_restoration:
                totals["restoration_s"] += epoch.commit.time_s - epoch.base.time_s
                totals["restoration_energy_wh"] += epoch.commit.energy_wh
        return dict(totals)

    def _check_bounds(self, min_restored_count: int) -> None:
        """Check the keys for which the records give only a closed interval."""
        summary, log, history = self._summary, self._log, self._run.history
        bounds = _bound_fault_counts(log, self._states)
        if summary.get("format_version") in range(FIRST_FACT_FORMAT_VERSION):
            bounds |= bound_recorded_faults(history)
        else:
            bounds |= count_logged_faults(log)
            check_logged_faults(log, history, self._run.scenario, self._findings)
        if self._has_earlier_rules:  # These may omit the cut-off satellites.
            # They also count only the faults that host 0 recorded.
            bounds["fault_count"] = len(history.fault_ids[0]), bounds["fault_count"][1]
            key = "missed_update_count"
            minimum, maximum = _bound_fault_counts(log, self._states, True)[key]
            if isinstance(actual := summary.get(key), int) and minimum <= actual <= maximum:
                bounds[key] = minimum, maximum
        max_restored_count = _count_moves(log, log.head.list_ancestors())[2]
        bounds["restored_tile_count"] = min_restored_count, max_restored_count
        bounds["term_count"] = (self._findings.counts["term_count"],) * 2
        for key, (minimum, maximum) in bounds.items():
            if (actual := summary.get(key)) is None and self._is_earlier_format:
                continue
            if not (isinstance(actual, int | float) and minimum <= actual <= maximum):
                span = f"{minimum}" if minimum == maximum else f"{minimum} to {maximum}"
                message = f"summary.json has {key} = {actual}, but the records give {span}"
                self._report_mismatch(message)


def check_summary(
    summary: Mapping[str, object],
    run: RecordedRun,
    debits: DebitSummary,
    margins: MarginRules,
    findings: Findings,
) -> None:
    """Recompute the headline numbers."""
    if (finish := run.log.finish) is None:
        findings.add_violation("summary-mismatch", "summary.json exists, but the log has no Finish")
    else:
        _SummaryCheck(summary, run, finish, findings).check_values(debits, margins)
