"""Compares the debits of a window with its hops and with its commits' energy (P4)."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.checker.energy.batteries import ENERGY_TOLERANCE_WH, NOT_DEBITED
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.hops import Traffic
from orbital_rebalancer.records.arrays import LOAD, HopKind
from orbital_rebalancer.records.log import Admission, Commit
from orbital_rebalancer.records.run_directory import WorldRecord


class PlanEnergyCheck:
    def __init__(
        self,
        world: WorldRecord,
        log: LogReplay,
        history: History,
        traffic: Traffic,
        admissions: NDArray[np.int8],
    ) -> None:
        """admissions is the result of build_admissions."""
        self._world, self._log, self._history, self._traffic = world, log, history, traffic
        self._admissions = admissions[traffic.first_plan_index :][: len(traffic.plans)]

    def list_radio_loads(self) -> RecordArray:
        """Return a LOAD row for each satellite that sent or received on a hop."""
        world, traffic, hops = self._world, self._traffic, self._traffic.hops
        uses_radio = traffic.is_used & ~traffic.is_loopback
        sent, received = (
            np.flatnonzero(uses_radio & (hops[end] < self._log.satellite_count))
            for end in ("source", "target")
        )
        # A receiver that is down or refused the hop has its radio off.
        admissions = self._admissions[traffic.hop_plans[received], hops["target"][received]]
        is_tiles = hops["kind"][received] == HopKind.TILES
        received = received[np.where(is_tiles, admissions == 0, admissions != NOT_DEBITED)]
        senders, receivers = hops["source"][sent], hops["target"][received]
        used = np.concatenate((sent, received))
        loads = np.empty(len(used), LOAD)
        loads["satellite"] = np.concatenate((senders, receivers))
        loads["start_s"], loads["end_s"] = traffic.used_start_s[used], traffic.used_end_s[used]
        loads["power_w"] = np.concatenate((world.transmit_w[senders], world.receive_w[receivers]))
        return loads

    def check_receivers(self, receivers: Iterable[tuple[int, int]], findings: Findings) -> None:
        """A satellite that forwarded or took over tiles had admitted them.

        receivers has the (plan_epoch, target) of the handoffs.
        """
        traffic, hops, count = self._traffic, self._traffic.hops, self._log.satellite_count
        senders = np.flatnonzero(traffic.is_used & (hops["kind"] == HopKind.TILES))
        senders = senders[hops["source"][senders] < count]
        is_active = np.zeros_like(self._admissions, bool)
        is_active[traffic.hop_plans[senders], hops["source"][senders]] = True
        for epoch, target in receivers:
            is_active[traffic.find_attempts(epoch).start, target] = True
        for plan_index, satellite in np.argwhere(is_active & (self._admissions != 0)).tolist():
            epoch = int(traffic.plan_epochs[plan_index])
            message = f"epoch {epoch}: satellite {satellite} moved tiles without a debit for them"
            is_in_gap = self._history.has_gap(satellite, epoch)
            findings.add_missing_evidence("uncharged-energy", message, is_in_gap)

    def check_totals(self, commits: Iterable[tuple[Commit, int]], findings: Findings) -> None:
        """Each commit states at least the energy of the planned actions that were admitted.

        Only a commit without reports may omit the amendments that its chain lacks. commits
        is the window's part of LogReplay.list_closed_plan_counts.
        """
        world, traffic, hops = self._world, self._traffic, self._traffic.hops
        totals_j = np.zeros((len(traffic.plans), 2))  # per plan: others, and TILES hops
        for end, powers_w in ("source", world.transmit_w), ("target", world.receive_w):
            indices = np.flatnonzero(hops[end] < self._log.satellite_count)
            plans, nodes = traffic.hop_plans[indices], hops[end][indices]
            admissions, is_tiles = (
                self._admissions[plans, nodes],
                hops["kind"][indices] == HopKind.TILES,
            )
            energies_j = (hops["end_s"] - hops["start_s"])[indices] * powers_w[nodes]
            energies_j *= np.where(is_tiles, admissions == 0, admissions != NOT_DEBITED)
            cells = 2 * plans + is_tiles
            totals_j += np.bincount(cells, energies_j, totals_j.size).reshape(-1, 2)
        for plan_index, plan in enumerate(traffic.plans):
            rows = plan.schedule.training
            rows = rows[self._admissions[plan_index, rows["satellite"]] < Admission.RELAY_ONLY]
            durations_s = rows["end_s"] - rows["start_s"]
            totals_j[plan_index, 0] += durations_s @ world.compute_w[rows["satellite"]]
            leader = plan.schedule.leader
            if leader is not None and self._log.epochs[plan.epoch - 1].round:
                totals_j[plan_index, 0] += plan.schedule.step_s * world.compute_w[leader]
        for commit, plan_count in commits:
            first = traffic.find_attempts(commit.epoch).start
            all_count = len(self._log.epochs[commit.epoch - 1].plans)
            stop = first + (all_count if commit.reported.any() else plan_count)
            other_wh, tiles_wh = totals_j[first:stop].sum(axis=0) / 3600
            for name, debited_wh in (
                ("energy_wh", other_wh + tiles_wh),
                ("transfer_energy_wh", tiles_wh),
            ):
                if not getattr(commit, name) >= debited_wh - ENERGY_TOLERANCE_WH:
                    findings.add_violation(
                        "uncharged-energy",
                        f"epoch {commit.epoch}: the commit has {name} = {getattr(commit, name)}, "
                        f"but the satellites debited {debited_wh} Wh",
                    )
