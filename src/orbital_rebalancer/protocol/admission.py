"""A satellite's decision on which planned actions it can afford (P4)."""

from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.messages import PlanHeader, Tag
from orbital_rebalancer.protocol.plan_parts import Hop
from orbital_rebalancer.records.arrays import LOAD, HopKind
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.store import Account, Reservation

Load = tuple[float, float, float]
"""(start_s, end_s, power_w)"""


class Debit(NamedTuple):
    """The account after admitting loads from level_wh."""

    account: Account
    level_wh: float
    admission: Admission
    loads: list[Load]


def _list_loads(
    energy: EnergyModel,
    satellite: int,
    hops: list[Hop],
    training: tuple[float, float] | None,
    admission: Admission,
) -> list[Load]:
    transmit_w, receive_w = energy.transmit_w.item(), energy.receive_w.item()
    loads = [
        (hop.start_s, hop.end_s, transmit_w if hop.source == satellite else receive_w)
        for hop in hops
        if admission == Admission.ALL or hop.kind != HopKind.TILES
    ]
    if training is not None and admission != Admission.RELAY_ONLY:
        loads.append((*training, energy.compute_w.item()))
    return loads


def _integrate_loads(
    energy: EnergyModel,
    account: Account | None,
    level_wh: float,
    interval_s: tuple[float, float],
    loads: list[Load],
) -> tuple[float, float]:
    """Return the level at the end of interval_s, without what loads draw later, and the margin."""
    table = np.array([(0, *load) for load in loads], LOAD)
    reservations = account.reservations if account else []
    prepaid = np.array(
        [(0, *load) for reservation in reservations for load in reservation.loads], LOAD
    )
    trajectory = energy.debit_loads(np.array([level_wh]), *interval_s, table, prepaid)
    return trajectory.end_levels_wh.item(), trajectory.margins_wh.item()


def get_start_level_wh(
    energy: EnergyModel, account: Account | None, start_s: float, bound_wh: float
) -> float:
    """Return the lesser of account's level and bound_wh, so a stale account undoes no debit."""
    if account is None or account.time_s > start_s:
        return bound_wh
    if account.time_s == start_s:
        return min(account.level_wh, bound_wh)
    level_wh, _ = _integrate_loads(energy, account, account.level_wh, (account.time_s, start_s), [])
    return min(level_wh, bound_wh)


def admit_actions(
    energy: EnergyModel,
    account: Account | None,
    satellite: int,
    tag: Tag,
    header: PlanHeader,
    bound_wh: float,
    hops: list[Hop],
    training: tuple[float, float] | None,
) -> Debit | None:
    """Debit the most that energy, one satellite's model, allows. None if not even relaying.

    A plan that was debited before keeps its admission and is not debited again.
    """
    debits = account.debits if account is not None and account.epoch == tag.epoch else {}
    if account is not None and header.plan_id in debits:
        level_wh, admission = debits[header.plan_id]
        loads = _list_loads(energy, satellite, hops, training, admission)
        return Debit(msgspec.structs.replace(account, term=tag.term), level_wh, admission, loads)
    level_wh = get_start_level_wh(energy, account, header.start_s, bound_wh)
    for admission in Admission:
        loads = _list_loads(energy, satellite, hops, training, admission)
        end_s = header.deadline_s
        end_level_wh, margin_wh = _integrate_loads(
            energy, account, level_wh, (header.start_s, end_s), loads
        )
        if margin_wh >= 0:
            if account is not None and account.time_s > end_s:
                # A later amendment is already debited, from a bound that included this plan.
                end_s, end_level_wh = account.time_s, account.level_wh
            debits = {**debits, header.plan_id: (level_wh, admission)}
            account = Account(
                tag.term,
                tag.epoch,
                header.base_hash,
                end_s,
                end_level_wh,
                debits,
                account.reservations if account else [],
            )
            return Debit(account, level_wh, admission, loads)
    return None


def add_reservation(account: Account, reservation: Reservation, header: PlanHeader) -> Account:
    """Return account with the part of reservation after the deadline, and without ended ones."""
    reservations = [
        earlier
        for earlier in account.reservations
        if earlier.epoch < reservation.epoch and earlier.hops["end_s"].max() > header.start_s
    ]
    if len(hops := reservation.hops[reservation.hops["end_s"] > header.deadline_s]):
        reservations.append(msgspec.structs.replace(reservation, hops=hops))
    return msgspec.structs.replace(account, reservations=reservations)
