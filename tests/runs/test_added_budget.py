"""A budget that `resume` adds counts everything that earlier leases have spent."""

from cli_runner import run_command, run_json_command
from cluster_support import SCENARIO, build_options

from orbital_rebalancer.checker.run_files import open_log
from orbital_rebalancer.records.log import Continuation, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory

SETTINGS = {
    "training.aggregator": "orbit",
    "training.horizon_s": 130,
    "training.target_accuracy": 0.99,
    "planner.policy": "none",
    "data.tiles_per_satellite": 100,
}


def test_continuation_states_the_debits_of_the_history(tmp_path):
    directory = tmp_path / "run"
    arguments = "run", SCENARIO, *build_options(SETTINGS), "--output", directory
    spent_wh = run_json_command(*arguments, exit_status=3)["energy_wh"]
    limits = {"training.horizon_s": 2000, "training.energy_budget_wh": 1.5 * spent_wh}
    summary = run_json_command("resume", directory, *build_options(limits), exit_status=3)
    assert "is exhausted" in summary["reason"]
    with open_log(RunDirectory(directory)) as (entries, _):
        records = [decode_log_record(payload) for _, _, payload in entries]
    (continuation,) = (record for record in records if isinstance(record, Continuation))
    assert continuation.debited_wh >= spent_wh - 1e-6
    run_command("check", directory)
