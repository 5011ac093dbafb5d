from cli_runner import run_json_command


def test_surplus_rounds_without_planned_energy_count_in_the_summary(tmp_path):
    """The leader trains alone, so only its commits charge anything: the loopback hops."""
    (tmp_path / "scenario.toml").write_text(
        "constellation = {planes = 1, satellites_per_plane = 4, altitude_km = 2000, phasing = 0}\n"
        "links.terminal_count = 0\n"
        "energy.compute_w = 0\n"
        "data = {tiles_per_satellite = 300, skew = 'iid'}\n"
        "training = {target_accuracy = 0.4, aggregator = 'orbit'}\n"
        "planner.pilot = false\n"
    )
    summary = run_json_command("run", "scenario.toml", "--output=run", "--check", cwd=tmp_path)
    assert summary["surplus_round_count"] > 0
    assert summary["verdict"] == "passed"
