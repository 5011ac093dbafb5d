"""A budget that `resume` adds counts everything that earlier leases have spent."""

import signal

from cli_runner import run_command, run_json_command
from cluster_support import SCENARIO, Launcher, build_options, list_events, wait_until

SETTINGS = {
    "training.aggregator": "orbit",
    "training.horizon_s": 130,
    "training.target_accuracy": 0.99,
    "planner.policy": "none",
    "data.tiles_per_satellite": 100,
}


def test_added_budget_counts_the_earlier_lease(tmp_path):
    directory = tmp_path / "run"
    arguments = "run", SCENARIO, *build_options(SETTINGS), "--output", directory
    spent_wh = run_json_command(*arguments, exit_status=3)["energy_wh"]
    limits = {"training.horizon_s": 2000, "training.energy_budget_wh": 1.5 * spent_wh}
    summary = run_json_command("resume", directory, *build_options(limits), exit_status=3)
    assert "is exhausted" in summary["reason"]
    assert 1.2 * spent_wh < summary["energy_wh"] <= 1.5 * spent_wh
    run_command("check", directory)


def test_extension_after_finish_counts_the_debits_of_an_open_epoch_once(tmp_path):
    directory = tmp_path / "run"
    settings = {"training.aggregator": "ground", "planner.policy": "gated_policy:GatedPolicy"}
    arguments = "run", SCENARIO, *build_options(SETTINGS | settings), "--output", directory
    launcher = Launcher(directory, *arguments, environment={"BLOCKED_COMMIT_EPOCH": "2"})

    def count_debits(epoch):
        events = list_events({"directory": directory}, "Debited")
        return len({event.satellite for event in events if event.epoch == epoch})

    try:
        wait_until(lambda: launcher.read_progress()["epoch"] >= 1)
        wait_until(lambda: count_debits(2) >= count_debits(1) > 0)
        launcher.stop(signal.SIGINT)
    finally:
        launcher.close()
    spent_wh = run_json_command("resume", directory, "--finish", exit_status=3)["energy_wh"]
    limits = {"training.horizon_s": 2000, "training.energy_budget_wh": 4.6 * spent_wh}
    summary = run_json_command("resume", directory, *build_options(limits), exit_status=3)
    assert "is exhausted" in summary["reason"]
    assert summary["energy_wh"] > 3.6 * spent_wh
    run_command("check", directory)
