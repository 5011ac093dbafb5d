"""python -m orbital_rebalancer.simulation.host_faults --seeds 0-9999

Each seed applies one fault to simulated hosts, ends it again, and checks the job's progress.
"""

import itertools
from collections.abc import Callable
from random import Random
from typing import Annotated

import typer

from orbital_rebalancer.runtime.processes.activity import TICK_S
from orbital_rebalancer.simulation.__main__ import parse_seed_range
from orbital_rebalancer.simulation.hosts import HostSimulation, SimulatedHost

MAX_COMMIT_GAP_S = 10.0
MAX_SLOWDOWN = 1.5
SETTLING_S = 30.0
MEASUREMENT_S = 10.0

HostFault = Callable[[HostSimulation, SimulatedHost, Random], None]


def _crash_host(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    host.is_up = False


def _cut_host_links(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    peers = [peer.index for peer in simulation.hosts if peer is not host]
    for peer in rng.sample(peers, rng.randint(1, len(peers))):
        simulation.cut_links |= {(host.index, peer), (peer, host.index)}


def _cut_random_links(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    links = list(itertools.permutations(range(len(simulation.hosts)), 2))
    simulation.cut_links = set(rng.sample(links, rng.randint(1, len(simulation.hosts) + 1)))


def _cut_log_access(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    host.has_log_access = False


def _slow_disk(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    host.sync_s = rng.choice([0.5, 1.0, 2.0, 5.0, 20.0])


def _pause_satellite(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    stopped_count = rng.randint(2, 14)
    period = stopped_count + rng.randint(1, stopped_count)
    host.satellite.is_stopped = lambda tick: tick % period < stopped_count


def _stop_heartbeats(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    host.heartbeat_service.is_stopped = lambda tick: True


def _load_all_hosts(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    cpu_share, sync_s = rng.uniform(0.1, 0.4), rng.choice([0.0, 0.5, 4.0])
    for peer in simulation.hosts:
        peer.cpu_share, peer.sync_s = cpu_share * rng.uniform(1, 1.5), sync_s * rng.uniform(1, 1.5)


def _stop_log(simulation: HostSimulation, host: SimulatedHost, rng: Random) -> None:
    for peer in simulation.hosts:
        peer.has_log_access = False


BENIGN_FAULTS: tuple[HostFault, ...] = (_stop_heartbeats, _load_all_hosts, _stop_log)
"""These must neither change the leader nor exclude a host."""
HOST_FAULTS: tuple[HostFault, ...] = (
    _crash_host,
    _cut_host_links,
    _cut_random_links,
    _cut_log_access,
    _slow_disk,
    _pause_satellite,
    *BENIGN_FAULTS,
)


def _count_commits(simulation: HostSimulation, settling_s: float) -> int:
    simulation.advance_time(settling_s)
    previous_count = len(simulation.commit_ticks)
    simulation.advance_time(MEASUREMENT_S)
    return len(simulation.commit_ticks) - previous_count


def run_host_seed(seed: int) -> list[str]:
    """Return the failures of seed."""
    rng, apply_fault = Random(seed), HOST_FAULTS[seed % len(HOST_FAULTS)]
    host_count = rng.randint(3, 7)
    simulation = HostSimulation(rng, host_count, rng.randint(2, host_count), rng.uniform(0.2, 0.8))
    usual_count, failures = _count_commits(simulation, 2.0), []
    first_commit = len(simulation.commit_ticks) - 1
    apply_fault(simulation, simulation.hosts[rng.choice([0, rng.randrange(host_count)])], rng)
    must_progress = simulation.has_healthy_majority() and apply_fault is not _load_all_hosts
    commit_count = _count_commits(simulation, SETTLING_S)
    ticks = [*simulation.commit_ticks[first_commit:], simulation.tick]
    gap_s = TICK_S * max(later - earlier for earlier, later in itertools.pairwise(ticks))
    if must_progress and gap_s > MAX_COMMIT_GAP_S:
        failures.append(f"no commit for {gap_s:.1f} s")
    if must_progress and MAX_SLOWDOWN * commit_count < usual_count:
        failures.append(f"{commit_count=} under the fault, {usual_count=}")
    simulation.cut_links.clear()
    for host in simulation.hosts:
        host.is_up = host.has_log_access = True
        host.cpu_share, host.sync_s, host.remaining_sync_s = 1.0, 0.0, 0.0
    commit_count = _count_commits(simulation, MAX_COMMIT_GAP_S)
    if MAX_SLOWDOWN * commit_count < usual_count or len(simulation.last_members) < host_count:
        failures.append(f"{commit_count=} after the fault, on {sorted(simulation.last_members)}")
    if simulation.min_member_count <= host_count // 2:
        failures.append(f"a round began on {simulation.min_member_count} of {host_count} hosts")
    is_benign = apply_fault in BENIGN_FAULTS
    if simulation.leadership.term > (1 if is_benign else 3):
        failures.append(f"the log is at term {simulation.leadership.term}")
    if is_benign and simulation.excluded_hosts:
        failures.append(f"the healthy hosts {sorted(simulation.excluded_hosts)} were left out")
    return [f"{apply_fault.__name__.lstrip('_')}: {failure}" for failure in failures]


def run_host_seeds(
    seeds: Annotated[range, typer.Option(parser=parse_seed_range, metavar="FIRST[-LAST]")],
) -> None:
    """Simulate each seed. Print the failures; exit 1 if there is one."""
    lines = [f"seed {seed}: {failure}" for seed in seeds for failure in run_host_seed(seed)]
    print(*lines, f"{len(lines)} failures in {len(seeds)} seeds", sep="\n")
    raise typer.Exit(bool(lines))


if __name__ == "__main__":
    typer.run(run_host_seeds)
