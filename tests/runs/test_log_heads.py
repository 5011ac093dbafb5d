"""The last entry of a finished log identifies that log."""

import pytest

import orbital_rebalancer as orbital
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import read_log_head

pytestmark = pytest.mark.processes

SETTINGS = {"training.model": "mlp", "training.target_accuracy": 0.1, "planner.pilot": False}


def test_logs_of_equal_length_with_equal_inventories_have_different_heads(tmp_path):
    scenario = orbital.load_scenario(None, SETTINGS | {"planner.policy": "none"})
    results = [orbital.run(scenario, output=tmp_path / name) for name in ("first", "second")]
    first, second = (read_log_head(RunDirectory(result.directory)) for result in results)
    assert first.length == second.length
    assert not first.has_same_end(second)
