"""Open bug: a summary's reason omits the tiles that only the final verification finds missing."""

from cli_runner import run_json_command
from known_issues.support import guard_setup, mark_known_issue
from runs.test_lifecycle import run_to_horizon


@mark_known_issue("the reason counts only the losses that the log holds")
def test_reason_has_the_missing_tile_count_of_the_summary(tmp_path):
    settings = {"ground.archive": "false", "planner.policy": "none", "training.horizon_s": 30}
    with guard_setup():
        run_to_horizon(directory := tmp_path / "run", settings)
        path = directory / "satellites/0/segment-0.tiles"
        path.write_bytes(bytes(path.stat().st_size))
        option = "--set=training.horizon_s=30.001"
        summary = run_json_command("resume", directory, option, exit_status=3)
        missing_count = sum(summary["missing_tile_counts"].values())
        assert missing_count > 0
    assert f" {missing_count} missing tiles" in summary["reason"]
