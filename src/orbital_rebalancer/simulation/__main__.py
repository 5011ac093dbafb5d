"""python -m orbital_rebalancer.simulation --seeds 0-9999 --jobs 8"""

import time
from collections import Counter
from typing import Annotated

import typer
from threadpoolctl import threadpool_limits

from orbital_rebalancer.base.processes.parallel import start_map
from orbital_rebalancer.simulation.results import SeedResult, run_seed
from orbital_rebalancer.simulation.starts.seed import FIRST_START_SEED, StartResult, run_start_seed
from orbital_rebalancer.simulation.world_simulator import FIRST_WORLD_SEED

MAX_SEED_COUNT = 10**6
MAX_PRINTED_FAILURE_COUNT = 3
"""Per seed."""


def parse_seed_range(text: str) -> range:
    """Parse SEED or FIRST-LAST."""
    bounds = [int(part) for part in text.split("-", 1)]
    if not 0 <= bounds[-1] - bounds[0] < MAX_SEED_COUNT:
        raise typer.BadParameter(f"{text!r} must hold 1 to {MAX_SEED_COUNT} seeds")
    return range(bounds[0], bounds[-1] + 1)


def run_selected_seed(seed: int) -> SeedResult | StartResult:
    return run_start_seed(seed) if FIRST_START_SEED <= seed < FIRST_WORLD_SEED else run_seed(seed)


def run_seeds(
    seeds: Annotated[range, typer.Option(parser=parse_seed_range, metavar="FIRST[-LAST]")],
    jobs: Annotated[int, typer.Option(min=1, help="Worker processes.")] = 1,
) -> None:
    """Simulate and check each seed. Print the failures and the coverage; exit 1 on a failure."""
    started_s, failed_seeds, coverage = time.perf_counter(), [], Counter[str]()
    with threadpool_limits(1), start_map(run_selected_seed, seeds, jobs) as results:
        for result in results:
            coverage.update(result.coverage)
            if isinstance(result, StartResult) and len(seeds) == 1:
                print(*result.trace, sep="\n")
            if result.failures:
                failed_seeds.append(result.seed)
            for failure in result.failures[:MAX_PRINTED_FAILURE_COUNT]:
                print(f"seed {result.seed}: {failure}", flush=True)
    width = max(map(len, coverage), default=0)
    for name, count in sorted(coverage.items()):
        print(f"{name:<{width}}{count:>14,}")
    elapsed_s = time.perf_counter() - started_s
    print(f"{len(seeds) - len(failed_seeds)} of {len(seeds)} seeds passed in {elapsed_s:.0f} s")
    if failed_seeds:
        print("Failed seeds:", *failed_seeds)
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(run_seeds)
