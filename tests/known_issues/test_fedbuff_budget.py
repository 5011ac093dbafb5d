"""An open bug of FedBuff under an energy budget."""

import pytest
from support.fedbuff_jobs import BUDGETED_MOVES
from support.known_issues import guard_setup, mark_known_issue
from support.table_jobs import run_scenario


@pytest.mark.processes
@mark_known_issue("with a target, the training keeps as much of a budget as the moves request")
def test_tight_unused_budget_changes_no_move(tmp_path):
    expected = run_scenario(tmp_path / "without", BUDGETED_MOVES).summary
    with guard_setup():
        assert expected["reached_target"]
    budget = {"training.energy_budget_wh": 1.1 * expected["energy_wh"]}
    summary = run_scenario(tmp_path / "with", BUDGETED_MOVES | budget).summary
    assert summary["moved_tile_count"] == expected["moved_tile_count"]
