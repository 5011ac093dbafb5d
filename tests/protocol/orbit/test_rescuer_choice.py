"""Which group gets the lease after a failure, if the best one cannot be reached."""

import pytest
from support.stall_cases import FOR_EVER_S, ORBIT, SHORT_CYCLES, build_oracle
from support.table_jobs import build_mesh, build_pass

from orbital_rebalancer.simulation.table_simulator import TableCase

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("size", [5, 6])
def test_rescuer_leads_again_after_it_has_returned_the_lease_for_an_unreachable_group(size):
    """The crashed sat0 is that group's only link to a station. Without it, 4 or 5 remain."""
    rows = [*build_mesh(range(size)), build_pass(0, 0)]
    rows += [*build_mesh(range(size, size + 4)), build_pass(1, size)]
    case = TableCase(rows, [(30, "crash", "sat0", FOR_EVER_S, "")], ORBIT)
    assert build_oracle(case).list_stalls() == []


def test_smaller_group_trains_until_the_pass_of_the_better_one():
    rows = [*build_mesh(range(7)), build_pass(0, 0), build_pass(0, 1, 850)]
    rows += [*build_mesh(range(7, 9)), build_pass(1, 7)]
    settings = ORBIT | {"data.tiles_per_satellite": 400, "training.horizon_s": 1000}
    case = TableCase(rows, [(30, "crash", "sat0", FOR_EVER_S, "")], settings)
    assert build_oracle(case).list_stalls() == []


def test_ground_leads_short_rounds_while_it_probes_for_the_next_holder():
    """The leader returns its lease at 650 s, since the two others would be the better group."""
    rows = [*build_mesh(range(3)), build_pass(0, 0), build_pass(1, 1)]
    case = TableCase(rows, [(500, "crash", "sat1;sat2", FOR_EVER_S, "")], SHORT_CYCLES)
    assert build_oracle(case).list_stalls() == []
