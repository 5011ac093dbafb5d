"""Splits the energy above the idle load by its use, and at the end of the mission time.

Invariant: EnergyParts sums to the summary's energy_wh.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.results.account.time_account import has_failed_round
from orbital_rebalancer.results.epoch_costs import (
    build_prepaid_loads,
    compute_move_energy,
    compute_started_shares,
    sum_prepaid_energy,
)
from orbital_rebalancer.results.forks import UncommittedEpoch
from orbital_rebalancer.results.log_reader import LoggedEpoch


class EnergyParts(NamedTuple):
    """Watt-hours within the mission time. The fields are keys of the summary."""

    round_energy_wh: float
    """The committed epochs without their tile hops: training, models, plans and reports."""
    failed_energy_wh: float
    """The same of the epochs whose round failed, which round_energy_wh omits."""
    move_energy_wh: float
    restoration_hop_energy_wh: float
    abandoned_energy_wh: float
    surplus_energy_wh: float
    bundle_energy_wh: float
    """Bundles, and the steps of standbys."""


class EnergyBalance(NamedTuple):
    parts: EnergyParts
    transfer_energy_wh: float
    """The tile hops in parts, on every fork."""
    energy_after_target_wh: float
    uncommitted_epochs: list[UncommittedEpoch]
    """With the part of each that is in energy_after_target_wh."""


def compute_failed_energy(epoch: LoggedEpoch) -> float:
    """Return the energy of epoch without its tile hops if its round failed, or else 0."""
    return (epoch.commit.energy_wh - epoch.commit.transfer_energy_wh) * has_failed_round(epoch)


class EnergyAccount:
    """Takes the committed epochs in order."""

    def __init__(self, world: WorldRecord) -> None:
        self._world = world
        self._charged_wh = self._failed_wh = self._move_wh = self._restoration_wh = 0.0
        """Of the epochs in the results, including their actions after the mission time."""
        self._prepaid_loads: FloatArray = np.empty((0, 4))
        """The build_prepaid_loads rows of those epochs that may end after the mission time."""
        self._late_charges: list[tuple[Schedule, float, float]] = []
        """(schedule, energy_wh, transfer_energy_wh) of orbit epochs delivered after the result."""
        self.restoration_epoch_wh = 0.0
        """The epochs after the target that poll the satellites and restore tiles."""
        self.restoration_hop_wh = 0.0
        """The restorations in all other epochs."""

    def add_epoch(self, epoch: LoggedEpoch) -> None:
        commit, schedule = epoch.commit, epoch.plans[0].schedule
        move_wh = compute_move_energy(self._world, epoch)
        if schedule.is_restoration:
            self.restoration_epoch_wh += commit.energy_wh
        else:
            self.restoration_hop_wh += commit.transfer_energy_wh - move_wh
        if epoch.is_in_results:
            self._charged_wh += commit.energy_wh
            self._failed_wh += compute_failed_energy(epoch)
            self._move_wh += move_wh
            self._restoration_wh += commit.transfer_energy_wh - move_wh
            loads = np.vstack((self._prepaid_loads, build_prepaid_loads(self._world, epoch)))
            self._prepaid_loads = loads[loads[:, 1] > commit.time_s]
        elif commit.leader is not None:
            self._late_charges.append((schedule, commit.energy_wh, commit.transfer_energy_wh))

    def sum_committed_energy(self, time_s: float) -> float:
        """Return the energy of the epochs so far, without what their actions draw after time_s."""
        return self._charged_wh - sum(sum_prepaid_energy(self._prepaid_loads, time_s))

    def compute_balance(
        self,
        mission_time_s: float,
        uncommitted_epochs: Sequence[UncommittedEpoch],
        schedules: dict[int, Schedule],
        unplanned_loads: Sequence[tuple[float, float, float]],
    ) -> EnergyBalance:
        """schedules holds the uncommitted plans by epoch. A load is (start_s, end_s, power_w)."""
        charges = [
            (schedules.get(row.epoch), row.energy_wh, row.transfer_energy_wh)
            for row in uncommitted_epochs
        ]
        charges += self._late_charges
        started_wh, started_transfer_wh = np.reshape(
            [self._compute_started_energy(*charge, mission_time_s) for charge in charges], (-1, 2)
        ).T
        is_abandoned = np.zeros(len(charges), bool)
        is_abandoned[: len(uncommitted_epochs)] = [row.is_abandoned for row in uncommitted_epochs]
        starts_s, ends_s, powers_w = np.reshape(unplanned_loads, (-1, 3)).T
        earlier_wh = (ends_s.clip(max=mission_time_s) - starts_s).clip(min=0.0) @ powers_w / 3600
        later_loads_wh = (
            (ends_s - starts_s.clip(min=mission_time_s)).clip(min=0.0) @ powers_w / 3600
        )
        prepaid_wh = sum_prepaid_energy(self._prepaid_loads, mission_time_s)
        prepaid_restoration_wh, prepaid_move_wh, prepaid_training_wh = prepaid_wh
        move_wh = max(self._move_wh - prepaid_move_wh, 0.0)
        restoration_wh = max(self._restoration_wh - prepaid_restoration_wh, 0.0)
        parts = EnergyParts(
            round_energy_wh=self._charged_wh
            - self._failed_wh
            - self._move_wh
            - self._restoration_wh
            - prepaid_training_wh,
            failed_energy_wh=self._failed_wh,
            move_energy_wh=move_wh,
            restoration_hop_energy_wh=restoration_wh,
            abandoned_energy_wh=float(started_wh[is_abandoned].sum()),
            surplus_energy_wh=float(started_wh[~is_abandoned].sum()),
            bundle_energy_wh=float(earlier_wh),
        )
        later_wh = np.array([energy_wh for _, energy_wh, _ in charges]) - started_wh
        return EnergyBalance(
            parts,
            move_wh + restoration_wh + float(started_transfer_wh.sum()),
            sum(prepaid_wh) + float(later_wh.sum() + later_loads_wh),
            [
                row._replace(energy_after_target_wh=energy_wh)
                for row, energy_wh in zip(uncommitted_epochs, later_wh.tolist(), strict=False)
            ],
        )

    def _compute_started_energy(
        self, schedule: Schedule | None, energy_wh: float, transfer_wh: float, time_s: float
    ) -> tuple[float, float]:
        """schedule is None if the committed chain has the plan, and so its energy."""
        if schedule is None:
            return 0.0, 0.0
        share, transfer_share = compute_started_shares(self._world, schedule, time_s)
        return energy_wh * share, transfer_wh * transfer_share
