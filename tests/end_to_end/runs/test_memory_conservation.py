"""Neither what a host does to conserve memory nor a caller's BLAS threads change a result."""

import subprocess
import sys

import pytest
from support import commands

from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT

OPTIONS = [
    *("--set", "training.model=conv_net", "--set", "training.algorithm=shampoo"),
    *("--set", "planner.pilot=false", "--set", "training.samples_per_round=8"),
    *("--set", "faults.random_per_epoch=0.5", "--check"),
]
CONSERVING_SOURCE = """
from orbital_rebalancer.protocol.satellite import local_round
from orbital_rebalancer.runtime.hosts import host
from orbital_rebalancer.runtime.processes import model_workers
host.MAX_UNTRIMMED_BYTES = local_round.MIN_RELEASED_PARAMETER_COUNT = 0
model_workers.MAX_WORKER_MEMORY_SHARE = 0
"""
API_SOURCE = """
import sys, numpy, orbital_rebalancer
numpy.ones((512, 512)) @ numpy.ones((512, 512))
scenario = orbital_rebalancer.load_scenario(sys.argv[1], overrides=sys.argv[3:])
print(orbital_rebalancer.run(scenario, sys.argv[2]).summary["model_sha256"])
"""


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_run_with_faults_has_the_same_result(tmp_path, monkeypatch, aggregator):
    options = [*commands.QUICK_OPTIONS, *OPTIONS, "--set", f"training.aggregator={aggregator}"]
    expected = commands.run_json_command("run", *options, "--output", tmp_path / "plain")
    for name, value in SINGLE_THREAD_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)  # CONSERVING_SOURCE imports NumPy before main sets them
    *command, source = commands.COMMAND
    monkeypatch.setattr(commands, "COMMAND", [*command, CONSERVING_SOURCE + source])
    summary = commands.run_json_command("run", *options, "--output", tmp_path / "conserving")
    for key in ("model_sha256", "mission_time_s"):
        assert summary[key] == expected[key]
    assert not (tmp_path / "conserving" / "shared_arrays").exists()


def test_api_caller_with_blas_threads_gets_the_result_of_the_command(tmp_path, monkeypatch):
    options = [*commands.QUICK_OPTIONS, *OPTIONS[:-1]]
    expected = commands.run_json_command("run", *options, "--output", tmp_path / "command")
    for name in SINGLE_THREAD_ENVIRONMENT:
        monkeypatch.setenv(name, "4")
    arguments = [commands.TEST_SCENARIO_PATH, tmp_path / "api", *options[1::2]]
    output = subprocess.check_output([sys.executable, "-c", API_SOURCE, *arguments], text=True)
    assert output.strip() == expected["model_sha256"]
