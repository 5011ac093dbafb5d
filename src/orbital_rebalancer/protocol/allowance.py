"""A satellite's account of Schedule.allowance_wh, the energy for actions that its plan omits."""

from msgspec.structs import replace

from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.protocol.admission import Load, admit_further_loads
from orbital_rebalancer.protocol.messages import PlanHeader
from orbital_rebalancer.records.store import Account


def compute_unused_allowance_wh(account: Account | None, header: PlanHeader) -> float:
    """account has admitted the plan of header."""
    if account is None or not header.allowance_wh:
        return 0.0
    return header.allowance_wh - _sum_energy_wh(account.allowance_loads)


def _sum_energy_wh(loads: list[Load]) -> float:
    return sum((end_s - start_s) * power_w for start_s, end_s, power_w in loads) / HOUR_S


def admit_allowance_load(
    energy: EnergyModel, account: Account, header: PlanHeader, load: Load
) -> Account | None:
    """Return account after the debit of load, or None if that breaks the plan's bounds or P4.

    A load that was debited before a rewind is not debited again.
    """
    if load in account.allowance_loads:
        return account
    extended = replace(account, allowance_loads=[*account.allowance_loads, load])
    is_in_epoch = header.start_s <= load[0] <= load[1] <= header.deadline_s
    if not is_in_epoch or _sum_energy_wh(extended.allowance_loads) > header.allowance_wh:
        return None
    return admit_further_loads(energy, extended, [load])
