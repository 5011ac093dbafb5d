"""A satellite's decision on which planned actions it can afford (P4)."""

import math
from typing import NamedTuple

import msgspec

from orbital_rebalancer.constellation.battery import Load as Load
from orbital_rebalancer.constellation.battery import sum_later_energy_wh
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.true_battery import TrueBattery
from orbital_rebalancer.planning.leadership.bundle_routing import MAX_FRAGMENT_S
from orbital_rebalancer.protocol.messages import LeaseHeader, PlanHeader, Tag
from orbital_rebalancer.protocol.plan_parts import Hop, Part
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.store import Account, CompetingPlan, Gauge, Reservation

EMPTY_ACCOUNT = Account(0, 0, b"", 0.0, 0.0, {})
COMPETING_PLAN_TIMEOUT_S = 10.0
EARLIER_MARGIN_S = 120.0
"""Account.earlier_margin starts anew after this time, which is that of four long parcels."""
RELAYED_MODEL_COUNT = 4
"""Account.allowance withholds the energy to relay this many models of the nominal size."""
MAX_WITHHELD_SHARE = 0.5
"""Of a plan's margin. With all of it withheld, the least fall of income would stop the plan."""
MAX_LOAD_KEY_COUNT = 12
"""More than the debits of one call of the time service."""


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
    battery = energy.battery
    transmit_w, receive_w = battery.transmit_w, battery.receive_w
    loads = [
        (hop.start_s, hop.end_s, transmit_w if hop.source == satellite else receive_w)
        for hop in hops
        if admission == Admission.ALL or hop.kind != HopKind.TILES
    ]
    if training is not None and admission != Admission.RELAY_ONLY:
        loads.append((*training, battery.compute_w))
    return loads


def _integrate_loads(
    energy: EnergyModel,
    account: Account | None,
    level_wh: float,
    interval_s: tuple[float, float],
    loads: list[Load],
) -> tuple[float, float]:
    """Return the level at the end of interval_s, without what loads draw later, and the margin."""
    return energy.battery.debit_loads(level_wh, *interval_s, loads, _list_prepaid_loads(account))


def _list_prepaid_loads(account: Account | None, omitted_epoch: int = 0) -> list[Load]:
    if account is None:
        return []
    reservations = (item for item in account.reservations if item.epoch != omitted_epoch)
    return [load for item in reservations for load in item.loads] + account.prepaid_loads


def find_shutdown_s(
    energy: EnergyModel,
    account: Account | None,
    tag: Tag,
    level_wh: float,
    interval_s: tuple[float, float],
    loads: list[Load],
) -> float:
    """Return when the gauge reaches the reserve in the attempt tag, or inf if it does not."""
    battery = energy.battery
    assert isinstance(battery, TrueBattery)
    return battery.find_shutdown_s(
        level_wh, *interval_s, loads, _list_other_loads(account, tag, loads)
    )


def _compute_withheld_wh(
    energy: EnergyModel, header: PlanHeader, model_hop_s: float, forecast_wh: float
) -> float:
    """Return the part of a plan's margin forecast_wh that parcels and a standby's step may need."""
    assert header.lease is not None
    duration_s = header.deadline_s - header.start_s + MAX_FRAGMENT_S  # A hop may begin earlier.
    battery, relay_s = energy.battery, min(duration_s, RELAYED_MODEL_COUNT * model_hop_s)
    energy_j = (battery.transmit_w + battery.receive_w) * relay_s
    needed_wh = (energy_j + battery.compute_w * header.lease.step_s) / HOUR_S
    return min(MAX_WITHHELD_SHARE * forecast_wh, forecast_wh, needed_wh)


def find_plan_stop_s(
    energy: EnergyModel, tag: Tag, header: PlanHeader, debit: Debit, model_hop_s: float
) -> float:
    """Return when a fall of income leaves only what Account.allowance withholds, or inf.

    A plan is executed before the hops that end within it, so it cannot depend on their energy.
    """
    battery = energy.battery
    assert isinstance(battery, TrueBattery)
    interval_s, loads = (header.start_s, header.deadline_s), debit.loads
    if header.lease is None or not battery.sum_unexpected_shortfall_wh(*interval_s):
        return math.inf
    arguments = debit.level_wh, *interval_s, loads, _list_other_loads(debit.account, tag, loads)
    forecast_wh = battery.forecast_margin_wh(*arguments)
    withheld_wh = _compute_withheld_wh(energy, header, model_hop_s, forecast_wh)
    return battery.find_shutdown_s(*arguments, max(withheld_wh, 0.0))


def _list_other_loads(account: Account | None, tag: Tag, loads: list[Load]) -> list[Load]:
    prepaid_loads = _list_prepaid_loads(account, 0 if tag.attempt else tag.epoch)
    return [load for load in prepaid_loads if load not in loads]


def list_attempt_shutdowns(
    energy: EnergyModel, tag: Tag, header: PlanHeader, debit: Debit
) -> list[tuple[float, float]]:
    """Return the intervals of the attempt tag in which the gauge is at the reserve."""
    battery = energy.battery
    assert isinstance(battery, TrueBattery)
    other_loads = _list_other_loads(debit.account, tag, debit.loads)
    interval_s = header.start_s, header.deadline_s
    return battery.list_shutdowns(debit.level_wh, *interval_s, debit.loads, other_loads)


def list_idle_shutdowns(
    energy: EnergyModel, account: Account | None, end_s: float
) -> list[tuple[float, float]]:
    """Return those intervals from account's last debit to end_s."""
    if account is None or account.time_s >= end_s:
        return []
    battery = energy.battery
    assert isinstance(battery, TrueBattery)
    loads = _list_prepaid_loads(account)
    return battery.list_shutdowns(account.level_wh, account.time_s, end_s, [], loads)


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
    tag: Tag,
    header: PlanHeader,
    part: Part,
    model_hop_s: float = math.inf,
) -> Debit | None:
    """Debit the most that energy, one satellite's model, allows. None if not even relaying.

    A plan that was debited before keeps its admission and is not debited again.
    model_hop_s is that of SatelliteConfig.
    """
    satellite, bound_wh, hops, training = part.satellite, part.level_wh, part.hops, part.training
    lease, step_loads = header.lease, []
    if lease is not None and lease.leader == satellite and lease.step_s:
        step_loads = [
            (header.deadline_s - lease.step_s, header.deadline_s, energy.battery.compute_w)
        ]
    debits = account.debits if account is not None and account.epoch == tag.epoch else {}
    if account is not None and header.plan_id in debits:
        level_wh, admission = debits[header.plan_id]
        loads = _list_loads(energy, satellite, hops, training, admission) + step_loads
        return Debit(msgspec.structs.replace(account, term=tag.term), level_wh, admission, loads)
    if lease and lease.leader is not None and account and debits and tag.attempt:
        return _admit_repair(
            energy, account, tag, header, _list_loads(energy, satellite, hops, None, Admission.ALL)
        )
    if lease and account and (account.time_s > header.start_s or account.lease > lease.number):
        return None  # another fork occupies the satellite, or the plan's lease is revoked
    battery = energy.battery
    if isinstance(battery, TrueBattery) and account and account.time_s > header.start_s:
        return None  # bound_wh assumes the forecast income, and the gauge has moved on
    level_wh = get_start_level_wh(energy, account, header.start_s, bound_wh)
    is_processor_busy = lease and account and training and training[0] < account.compute_end_s
    for admission in [Admission.RELAY_ONLY] if is_processor_busy else Admission:
        loads = _list_loads(energy, satellite, hops, training, admission) + step_loads
        end_s = header.deadline_s
        end_level_wh, margin_wh = _integrate_loads(
            energy, account, level_wh, (header.start_s, end_s), loads
        )
        expected_margin_wh, allowance = margin_wh, None
        if isinstance(battery, TrueBattery):  # the satellite cannot know its later income
            expected_margin_wh = battery.forecast_margin_wh(
                level_wh, header.start_s, end_s, loads, _list_prepaid_loads(account)
            )
            if lease:
                withheld_wh = _compute_withheld_wh(energy, header, model_hop_s, expected_margin_wh)
                allowance = expected_margin_wh, withheld_wh
        if expected_margin_wh >= 0:
            if account is not None and account.time_s > end_s:
                # A later amendment is already debited, from a bound that included this plan.
                end_s, end_level_wh = account.time_s, account.level_wh
            debits = {**debits, header.plan_id: (level_wh, admission)}
            previous = account or EMPTY_ACCOUNT
            compute_ends_s = [previous.compute_end_s, *(load[1] for load in step_loads)]
            if training is not None and admission != Admission.RELAY_ONLY:
                compute_ends_s.append(training[1])
                if training[1] > end_s and header.session:
                    prepaid_loads = [(*training, battery.compute_w)]
                    previous = msgspec.structs.replace(previous, prepaid_loads=prepaid_loads)
            account = msgspec.structs.replace(
                _apply_lease_header(previous, lease, satellite) if lease else previous,
                term=tag.term,
                epoch=tag.epoch,
                base_hash=header.base_hash,
                time_s=end_s,
                level_wh=end_level_wh,
                debits=debits,
                margin_wh=margin_wh,
                margin_start_s=header.start_s,
                earlier_margin=_extend_margin(energy, previous, header.start_s) if lease else None,
                allowance=allowance,
                compute_end_s=max(compute_ends_s),
            )
            return Debit(account, level_wh, admission, loads)
    return None


def _extend_margin(
    energy: EnergyModel, account: Account, start_s: float
) -> tuple[float, float] | None:
    """Return Account.earlier_margin for a plan from start_s on.

    It is None after a time without a debit, and if margin_wh alone admits every parcel.
    """
    income_wh = energy.sunlit_income_w.item() * EARLIER_MARGIN_S / HOUR_S
    if account.time_s != start_s or account.margin_wh >= income_wh:
        return None
    margin_wh, first_s = account.earlier_margin or (math.inf, -math.inf)
    if first_s < start_s - EARLIER_MARGIN_S:
        return account.margin_wh, account.margin_start_s
    return min(margin_wh, account.margin_wh), first_s


def _admit_repair(
    energy: EnergyModel, account: Account, tag: Tag, header: PlanHeader, loads: list[Load]
) -> Debit | None:
    """Debit an amendment in orbit. It lies within the plan that account has debited last."""
    assert header.lease is not None
    if account.lease > header.lease.number:
        return None
    level_wh = next(iter(account.debits.values()))[0]
    debits = {**account.debits, header.plan_id: (level_wh, Admission.ALL)}
    extended = msgspec.structs.replace(account, term=tag.term, debits=debits)
    loads_in_order = sorted(loads)
    known_s = loads_in_order[0][0]  # The first plan's ShutDown stops the amendment too.
    debited = admit_loads(energy, extended, "", loads_in_order, account.time_s, known_s)
    if debited is None:
        return None
    # Both fields serve the calls of the time service, and this debit belongs to a plan.
    debited = msgspec.structs.replace(
        debited, clock_s=account.clock_s, load_starts_s=account.load_starts_s
    )
    return Debit(debited, level_wh, Admission.ALL, loads)


def _apply_lease_header(account: Account, lease: LeaseHeader, satellite: int) -> Account:
    delivered_epoch = max(account.delivered_epoch, lease.delivered_epoch)
    return msgspec.structs.replace(
        account,
        lease=lease.number,
        delivered_epoch=delivered_epoch,
        takeover_s=lease.takeovers_s.get(satellite, math.inf),
        pins={epoch: tiles for epoch, tiles in account.pins.items() if epoch > delivered_epoch},
    )


def find_competing_plan(account: Account | None, time_s: float) -> CompetingPlan | None:
    competing_plan = account.competing_plan if account else None
    return (
        competing_plan
        if competing_plan and time_s < competing_plan.deadline_s + COMPETING_PLAN_TIMEOUT_S
        else None
    )


def note_refusal(account: Account, header: PlanHeader) -> Account:
    """Remember a refused plan, so that the occupying fork cannot starve its fork for ever."""
    if (lease := header.lease) is None:
        return account
    competing_plan = find_competing_plan(account, header.start_s)
    if lease.leader is not None and account.time_s > header.start_s:
        rank = lease.number, lease.delivered_epoch, lease.sample_count, lease.leader
        if competing_plan is None or rank >= competing_plan.rank:
            competing_plan = CompetingPlan(rank, header.plan_id, header.deadline_s)
    return msgspec.structs.replace(
        account, lease=max(account.lease, lease.number), competing_plan=competing_plan
    )


def apply_gauge(
    energy: EnergyModel, account: Account | None, gauge: Gauge | None, time_s: float
) -> Account:
    """Return account with the debits that a disk fault has undone. No leader knows all of them.

    Without a gauge, account may be stale, so the satellite assumes that it has no spare energy.
    """
    if gauge is None:
        time_s = max(time_s, account.time_s if account else 0.0)
        lowest_wh = energy.reserve_wh if energy.income_factors else energy.get_floors(time_s)
        gauge = Gauge(time_s, lowest_wh.item(), 0.0, time_s, time_s)
    elif account and (gauge.time_s, -gauge.level_wh) <= (account.time_s, -account.level_wh):
        return msgspec.structs.replace(account, clock_s=max(account.clock_s, gauge.clock_s))
    return msgspec.structs.replace(
        account or EMPTY_ACCOUNT, **gauge._asdict(), earlier_margin=None, allowance=None
    )


def _drop_old_keys(starts_s: dict[str, float], time_s: float) -> dict[str, float]:
    """Keep the account small enough for an AccountCopy, which saves a sync of the journal.

    A hop's key ends with its time, so only those at time_s can recur. The last earlier one shows
    whether the bundle queue lacks an earlier hop too.
    """
    earlier_hops = [key for key in starts_s if " at " in key and not key.endswith(f" at {time_s}")]
    kept = [item for item in starts_s.items() if item[0] not in earlier_hops[:-1]]
    return dict(kept[-MAX_LOAD_KEY_COUNT:])


def _compute_known_margin_wh(energy: EnergyModel, account: Account, known_s: float) -> float:
    """Return what loads may draw before account.time_s, given the income up to known_s."""
    if account.allowance is None:
        return account.margin_wh
    battery, (forecast_wh, withheld_wh) = energy.battery, account.allowance
    assert isinstance(battery, TrueBattery)
    interval_s = account.margin_start_s, min(max(known_s, account.margin_start_s), account.time_s)
    forecast_wh -= battery.sum_unexpected_shortfall_wh(*interval_s)
    if known_s >= account.time_s:
        return max(forecast_wh, account.margin_wh)
    return min(forecast_wh, max(withheld_wh, account.margin_wh))


def admit_loads(
    energy: EnergyModel,
    account: Account,
    key: str,
    loads: list[Load],
    time_s: float,
    known_s: float | None = None,
) -> Account | None:
    """At time_s, debit loads that belong to no plan. Return None if they are unaffordable.

    The decision uses the income up to known_s. By default, that is when the loads are complete.
    """
    if key in account.load_starts_s:
        return account
    first_s = min(loads[0][0], time_s)
    if account.time_s <= first_s:
        level_wh = get_start_level_wh(energy, account, first_s, math.inf)
        account = msgspec.structs.replace(
            account,
            time_s=first_s,
            level_wh=level_wh,
            margin_wh=math.inf,
            margin_start_s=first_s,
            earlier_margin=None,
            allowance=None,
        )
    if known_s is None:
        known_s = max(time_s, *(load[1] for load in loads))
    # What the loads draw before account.time_s comes out of the margin of the earlier debits.
    # Before that margin began, the level was lower by at most the income since, unless
    # earlier_margin bounds it.
    start_s, end_s = account.time_s, max(account.time_s, time_s)
    earlier_j = sum(max(min(end, start_s) - start, 0) * power_w for start, end, power_w in loads)
    income_j = energy.sunlit_income_w.item() * max(account.margin_start_s - first_s, 0)
    level_wh = account.level_wh - earlier_j / HOUR_S
    if allowance := account.allowance:  # A shutdown before start_s then begins earlier.
        prepaid_wh = sum_later_energy_wh(_list_prepaid_loads(account), start_s)
        level_wh = max(level_wh, min(account.level_wh, energy.reserve_wh.item() - prepaid_wh))
        allowance = allowance[0] - earlier_j / HOUR_S, allowance[1] - earlier_j / HOUR_S
    level_wh, margin_wh = _integrate_loads(energy, account, level_wh, (start_s, end_s), loads)
    known_margin_wh = _compute_known_margin_wh(energy, account, known_s) - earlier_j / HOUR_S
    if allowance is None or known_s >= start_s:
        margin_wh = known_margin_wh = min(margin_wh, known_margin_wh)
    else:
        margin_wh = min(margin_wh, account.margin_wh - earlier_j / HOUR_S)
    if earlier_margin := account.earlier_margin:
        earlier_margin = earlier_margin[0] - earlier_j / HOUR_S, earlier_margin[1]
        if earlier_margin[0] >= 0 and earlier_margin[1] <= first_s:
            income_j = 0.0
    if known_margin_wh < income_j / HOUR_S:
        return None
    return msgspec.structs.replace(
        account,
        time_s=end_s,
        level_wh=level_wh,
        margin_wh=margin_wh,
        earlier_margin=earlier_margin,
        allowance=allowance if end_s == start_s else None,
        clock_s=time_s,
        load_starts_s=_drop_old_keys(account.load_starts_s | {key: loads[0][0]}, time_s),
        prepaid_loads=[load for load in account.prepaid_loads + loads if load[1] > end_s],
    )


def update_reservations(account: Account, added: list[Reservation], header: PlanHeader) -> Account:
    """Return account with the parts of added after the deadline, and without ended reservations."""
    reservations = [
        earlier
        for earlier in account.reservations
        if earlier.epoch < account.epoch and earlier.hops["end_s"].max() > header.start_s
    ]
    for reservation in added:
        if len(hops := reservation.hops[reservation.hops["end_s"] > header.deadline_s]):
            reservations.append(msgspec.structs.replace(reservation, hops=hops))
    return msgspec.structs.replace(account, reservations=reservations)
