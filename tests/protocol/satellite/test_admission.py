"""In this model, relaying costs 2 Wh, training 4 Wh and the transfer 8 Wh."""

import dataclasses
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.messages import LeaseHeader, PlanHeader, Tag
from orbital_rebalancer.protocol.plan_parts import Hop
from orbital_rebalancer.protocol.satellite.admission import admit_actions, admit_loads
from orbital_rebalancer.records.arrays import HOP, SUNLIGHT, HopKind
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.store import Reservation

RESERVE_WH, PLAN_DURATION_S = 50.0, 100.0
VALUES = {
    "battery_wh": 100,
    "reserve_wh": RESERVE_WH,
    "initial_wh": 100,
    "sunlit_income_w": 36,
    "eclipse_income_w": 0,
    "idle_w": 36,
    "compute_w": 3600,
    "transmit_w": 3600,
    "receive_w": 3600,
    "period_s": 5000,
}
ENERGY = EnergyModel(
    **{name: np.array([value], float) for name, value in VALUES.items()},
    sunlight=np.array([(0, 0, 5000)], SUNLIGHT),
    end_s=5000.0,
)


def admit_plan(account, bound_wh, index=0, tag=None, energy=ENERGY):
    """Admit the index-th of a series of equal plans."""
    start_s = index * PLAN_DURATION_S
    header = PlanHeader(b"plan-%d" % index, b"base", start_s, start_s + PLAN_DURATION_S, 0, 0)
    hops = [
        Hop(HopKind.BROADCAST, True, 1, 0, 0, -1, start_s, start_s + 1, 1.0),
        Hop(HopKind.TILES, False, 0, 2, 1, 0, start_s + 10, start_s + 18, 1.0),
        Hop(HopKind.REDUCE, True, 0, 1, 2, -1, start_s + 50, start_s + 51, 1.0),
    ]
    tag, training = tag or Tag(1, index + 1, 0), (start_s + 2, start_s + 6)
    part = SimpleNamespace(satellite=0, level_wh=bound_wh, hops=hops, training=training)
    return admit_actions(energy, account, tag, header, part)


@pytest.mark.parametrize(
    ("spare_wh", "expected_admission", "expected_cost_wh"),
    [
        (14.001, Admission.ALL, 14),
        (13.999, Admission.NO_TRANSFERS, 6),
        (6.001, Admission.NO_TRANSFERS, 6),
        (5.999, Admission.RELAY_ONLY, 2),
        (2.001, Admission.RELAY_ONLY, 2),
    ],
)
def test_transfers_are_refused_before_training(spare_wh, expected_admission, expected_cost_wh):
    debit = admit_plan(None, RESERVE_WH + spare_wh)
    assert debit.admission == expected_admission
    assert debit.account.level_wh == pytest.approx(RESERVE_WH + spare_wh - expected_cost_wh)
    assert sum(end_s - start_s for start_s, end_s, _ in debit.loads) == expected_cost_wh


def test_plan_is_refused_if_relaying_breaks_the_reserve():
    assert admit_plan(None, RESERVE_WH + 1.999) is None


def test_next_eclipse_counts_against_the_plan():
    sunlight = np.array([(0, 0, 1000), (0, 1300, 5000)], SUNLIGHT)  # the eclipse drains 3 Wh
    energy = dataclasses.replace(ENERGY, sunlight=sunlight)
    assert admit_plan(None, RESERVE_WH + 17.001, energy=energy).admission == Admission.ALL
    assert admit_plan(None, RESERVE_WH + 16.999, energy=energy).admission == Admission.NO_TRANSFERS


@pytest.mark.parametrize("bound_wh", [90, 60, 53])
def test_plan_id_is_debited_once(bound_wh):
    first = admit_plan(None, bound_wh)
    repeated = admit_plan(first.account, 100, tag=Tag(2, 1, 0))
    assert repeated[1:] == first[1:]
    assert (repeated.account.term, repeated.account.level_wh) == (2, first.account.level_wh)


def test_prepaid_energy_occupies_a_full_battery():
    energy = dataclasses.replace(ENERGY, sunlit_income_w=np.array([36000.0]))
    reservation = Reservation(1, 100, [(500, 520, 3600)], np.zeros(0, HOP), np.zeros(0))
    account = admit_plan(None, 80, energy=energy).account
    account = msgspec.structs.replace(account, reservations=[reservation])
    assert admit_plan(account, 80, index=1, energy=energy).account.level_wh == pytest.approx(80)


def test_amendment_is_debited_on_top_of_its_plan():
    amended = admit_plan(admit_plan(None, 90).account, 90, index=1, tag=Tag(1, 1, 1))
    assert amended.account.level_wh == pytest.approx(62)
    assert admit_plan(amended.account, 90, tag=Tag(2, 1, 0)).account.level_wh == pytest.approx(62)


def test_plan_that_arrives_after_its_amendment_refunds_nothing():
    amended = admit_plan(None, 76, index=1, tag=Tag(1, 1, 1))
    account = admit_plan(amended.account, 90, tag=Tag(2, 1, 0)).account
    assert (account.time_s, account.level_wh) == (2 * PLAN_DURATION_S, pytest.approx(62))


@pytest.mark.parametrize("index", [1, 3])
def test_start_level_is_the_lesser_of_account_and_bound(index):
    account = admit_plan(None, 90).account
    assert admit_plan(account, 100, index).level_wh == pytest.approx(76)
    assert admit_plan(account, 70, index).level_wh == 70
    assert admit_plan(None, 70, index).level_wh == 70


@pytest.mark.parametrize(("first_hop_s", "is_admitted"), [(0.1, True), (1.0, False)])
def test_parcel_that_spans_several_plans_needs_the_lowest_of_their_margins(
    first_hop_s, is_admitted
):
    """The battery holds 1 Wh above the reserve, less than the income during the parcel's hop."""
    values = {"battery_wh": RESERVE_WH + 1, "sunlit_income_w": 360, "eclipse_income_w": 360}
    energy = dataclasses.replace(
        ENERGY, **{key: np.array([value], float) for key, value in values.items()}
    )
    account, lease = None, LeaseHeader(1, 1, 0.0, 0, [], {})
    for index, duration_s in enumerate([first_hop_s, 0.1, 0.1]):
        start_s = 15.0 * (index + 1)
        header = PlanHeader(bytes([index]), b"", start_s, start_s + 15, 0, 0, lease=lease)
        hops = [Hop(HopKind.REDUCE, False, 0, 1, 0, -1, start_s, start_s + duration_s, 1.0)]
        part = SimpleNamespace(satellite=0, level_wh=RESERVE_WH + 1, hops=hops, training=None)
        account = admit_actions(energy, account, Tag(1, index + 1, 0), header, part).account
    assert bool(admit_loads(energy, account, "send", [(15.5, 50.0, 36.0)], 50.0)) == is_admitted
