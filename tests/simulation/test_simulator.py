import os
import subprocess
import sys
from collections import Counter

import pytest

from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.execution.timeouts import TimeoutService
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import (
    ALL_OVERRIDES,
    FIRST_EXTENDED_SEED,
    FIRST_LONG_TRANSFER_SEED,
    JOB_COUNT,
    JOB_OVERRIDES,
    build_custom_job,
)
from orbital_rebalancer.simulation.results import run_seed
from orbital_rebalancer.simulation.simulator import EXTENDED_FAULT_RATES, FAULT_RATES

QUICK_SEEDS = range(4 * JOB_COUNT)
LOW_ENERGY_SEEDS = [
    seed
    for seed in range(len(QUICK_SEEDS), 50 * JOB_COUNT)
    if "energy.initial_wh" in ALL_OVERRIDES[seed % JOB_COUNT]
]
COMMAND = [sys.executable, "-m", "orbital_rebalancer.simulation"]


@pytest.mark.simulated
def test_quick_seeds_pass_and_cover_every_fault():
    results = [run_seed(seed) for seed in QUICK_SEEDS]
    for seed in LOW_ENERGY_SEEDS:  # about one in ten has a refusal
        if not any(result.coverage["refusals"] for result in results):
            results.append(run_seed(seed))
    assert {result.seed: result.failures for result in results if result.failures} == {}
    coverage = sum((result.coverage for result in results), Counter())
    expected = {"amendments", "failovers", "moved_tiles", "refusals", "restored_tiles", "rounds"}
    assert coverage.keys() >= expected | {f"fault.{kind}" for kind in FAULT_RATES}


@pytest.mark.simulated
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(26793, id="deposed leader reads its successor's plan"),
        pytest.param(2025836, id="replaced disk cannot be read"),
        pytest.param(2022149, id="sync fails on a disk that was just emptied"),
        pytest.param(20265, id="moves compete with restorations for energy"),
        pytest.param(6000115, id="crash before a truncated journal is repaired"),
    ],
)
def test_rare_interleaving_passes(seed):
    assert run_seed(seed).failures == []


@pytest.mark.processes
def test_seed_replays_byte_for_byte_in_another_process():
    seeds = [1, 9, 10]
    other_digests = {run_seed(seed + JOB_COUNT).digest for seed in seeds}  # fills the job's caches
    digests = [run_seed(seed).digest for seed in seeds]
    assert other_digests.isdisjoint(digests)
    code = f"from {run_seed.__module__} import *; print(*(run_seed(i).digest for i in {seeds}))"
    environment = os.environ | {"PYTHONHASHSEED": "12345"}
    output = subprocess.check_output([sys.executable, "-c", code], env=environment, text=True)
    assert output.split() == digests


@pytest.mark.simulated
def test_deadlock_fails_the_seed(monkeypatch):
    monkeypatch.setattr(TimeoutService, "_expire_link", lambda *args: None)
    assert any("deadlock" in (run_seed(seed).error or "") for seed in QUICK_SEEDS)


@pytest.mark.simulated
def test_satellite_that_never_rejoins_fails_the_seed(monkeypatch):
    handle_event = SatelliteExecutor.handle_event

    def refuse_in_satellite_zero(self, event):
        self._store.save_account = lambda account: self._satellite != 0
        handle_event(self, event)

    monkeypatch.setattr(SatelliteExecutor, "handle_event", refuse_in_satellite_zero)
    assert "no recovery" in run_seed(0).error


@pytest.mark.processes
def test_command_prints_coverage():
    output = subprocess.check_output([*COMMAND, "--seeds", "2-3", "--jobs", "2"], text=True)
    assert "examined_events" in output
    assert "2 of 2 seeds passed" in output


@pytest.mark.processes
@pytest.mark.parametrize("seeds", ["9-3", "x"])
def test_command_refuses_bad_seed_range(seeds):
    process = subprocess.run([*COMMAND, "--seeds", seeds], capture_output=True, text=True)
    assert process.returncode == 2
    assert "--seeds" in process.stderr


@pytest.mark.simulated
def test_seeds_with_long_transfers_pass():
    results = [run_seed(FIRST_LONG_TRANSFER_SEED + index) for index in range(15)]
    assert {result.seed: result.failures for result in results if result.failures} == {}
    coverage = sum((result.coverage for result in results), Counter())
    assert coverage.keys() >= {
        "continued_tiles",
        "hops_after_deadline",
        "later_handoffs",
        "rewinds",
    }


@pytest.mark.simulated
def test_seeds_with_other_algorithms_and_stripes_pass():
    missing = {"failovers", "rounds.kfac", "rounds.soap", "striped_rounds"}
    missing |= {f"fault.{kind}" for kind in EXTENDED_FAULT_RATES}
    for index in range(4 * len(ALL_OVERRIDES)):
        result = run_seed(FIRST_EXTENDED_SEED + index)
        assert result.failures == [], f"seed {result.seed}"
        missing -= {name for name, count in result.coverage.items() if count}
        if not missing and index + 1 >= len(ALL_OVERRIDES):
            break
    assert not missing


@pytest.mark.simulated
@pytest.mark.parametrize("overrides", JOB_OVERRIDES)
def test_job_moves_tiles_although_its_target_is_out_of_reach(overrides):
    cluster = InProcessCluster(build_custom_job(overrides))
    while cluster.log.get_length() < 21:
        assert cluster.run_step()
    plans = [record for record in cluster.read_records() if isinstance(record, Plan)]
    assert any(len(plan.schedule.transfers) for plan in plans)
