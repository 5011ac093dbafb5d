"""A launcher that lacks the descriptors to keep its satellites' listeners open."""

import resource

import pytest
from support import commands

from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT
from orbital_rebalancer.runtime.processes import process_limits

LIMITED_SOURCE = """
from orbital_rebalancer.runtime.processes import supervisor
supervisor.can_keep_listeners, supervisor.MAX_FORK_BATCH_SIZE = lambda *_: False, 4
"""


@pytest.mark.parametrize(
    ("satellite_count", "host_count", "keeps_listeners"),
    [(6000, 1, True), (10_476, 1, False), (15_000, 1, False), (15_000, 2, False)],
)
def test_large_fleet_fits_into_20_000_descriptors(
    monkeypatch, satellite_count, host_count, keeps_listeners
):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (20_000, 20_000))
    monkeypatch.setattr(process_limits, "list_process_limits", list)
    assert process_limits.describe_limit_shortfall(satellite_count, host_count) is None
    share_count = satellite_count // host_count
    assert process_limits.can_keep_listeners(share_count, host_count) == keeps_listeners
    assert "ulimit -Hn" in process_limits.describe_limit_shortfall(16_000 * host_count, host_count)


def test_crashed_satellites_return_on_their_ports(tmp_path, monkeypatch):
    options = [*commands.QUICK_OPTIONS, "--check", "--set", "faults.random_per_epoch=1"]
    options += [
        "--set",
        'faults.random_kinds=["crash"]',
        "--set",
        "faults.random_max_duration_s=30",
    ]
    expected = commands.run_json_command(
        "run", *options, "--engine", "in-process", "--output", tmp_path / "expected"
    )
    for name, value in SINGLE_THREAD_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)  # LIMITED_SOURCE imports NumPy before main sets them
    *command, source = commands.COMMAND
    monkeypatch.setattr(commands, "COMMAND", [*command, LIMITED_SOURCE + source])
    summary = commands.run_json_command("run", *options, "--output", tmp_path / "limited")
    assert summary["fault_count"] >= 3
    for key in ("model_sha256", "mission_time_s", "silenced_count"):
        assert summary[key] == expected[key]
