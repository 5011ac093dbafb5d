"""One seed: random commands and faults, and then the commands that must complete the job."""

import traceback
from collections import Counter
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.log import replace_limits
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.simulation.results import list_check_failures
from orbital_rebalancer.simulation.starts.actions import RandomActions
from orbital_rebalancer.simulation.starts.completion import Completion
from orbital_rebalancer.simulation.starts.launcher import Launchers
from orbital_rebalancer.simulation.starts.oracle import Oracle
from orbital_rebalancer.simulation.starts.real_workload import RealWorkload
from orbital_rebalancer.simulation.starts.site import Site
from orbital_rebalancer.simulation.starts.substitutions import Substitutions
from orbital_rebalancer.simulation.starts.user import User
from orbital_rebalancer.simulation.starts.workloads import (
    BUDGETS_WH,
    HORIZONS_S,
    RecordedWorkload,
    record_job,
)

FIRST_START_SEED = 8_000_000
REAL_SEED_STRIDE = 100
"""The multiples of this run a real job."""
HOST_COUNTS = 1, 1, 1, 2, 3, 3, 3, 4, 5
ACTION_COUNTS = 3, 6, 10, 16


def _draw_scenario(rng: Random, host_count: int) -> Scenario:
    scenario = record_job().job.scenario
    is_on_etcd = host_count > 1 or rng.random() < 0.7
    cluster = replace(
        scenario.cluster,
        etcd_endpoints=("etcd:12379",) if is_on_etcd else (),
        standby_count=rng.choice([0, 1, 2]) if host_count > 1 else 0,
    )
    limits = StoppingLimits(rng.choice(HORIZONS_S[:2]), rng.random() < 0.5, rng.choice(BUDGETS_WH))
    return replace_limits(replace(scenario, cluster=cluster), limits)


class StartResult(NamedTuple):
    """The outcome of one seed."""

    seed: int
    failures: list[str]
    coverage: Counter[str]
    trace: list[str]


def _run_phases(site: Site, oracle: Oracle, user: User, is_real: bool) -> None:
    actions = RandomActions(site, oracle, user, keeps_one_history=is_real)
    actions.launch_job()
    for _ in range(site.rng.choice(ACTION_COUNTS)):
        actions.run_action()
    site.end_faults()
    for process in site.commands:
        site.scheduler.wait_for_exit(process)
    Completion(site, oracle, user).complete_job()


def run_start_seed(seed: int) -> StartResult:
    rng = Random(seed)
    site = Site(rng, rng.choice(HOST_COUNTS))
    scenario = _draw_scenario(rng, len(site.machines))
    site.observer = oracle = Oracle(site, bool(scenario.cluster.etcd_endpoints))
    real_workload = None if seed % REAL_SEED_STRIDE else RealWorkload(rng)
    launchers = Launchers(site, oracle, real_workload or RecordedWorkload(rng))
    with Substitutions(launchers).apply():
        try:
            _run_phases(site, oracle, User(site, oracle, scenario), real_workload is not None)
        except Exception:
            site.scheduler.errors.append(traceback.format_exc())
        site.scheduler.close()
    failures = oracle.violations + site.scheduler.errors
    for check in real_workload.check_runs() if real_workload else ():
        site.coverage.update(checked_runs=1, examined_events=check.event_count)
        failures += list_check_failures(check)
    site.coverage[f"seeds.host_count_{len(site.machines)}"] += 1
    return StartResult(seed, failures, site.coverage, site.trace)
