"""Where the mission time of a run went, along its committed chain.

Usage: python benchmarks/failures/time_use.py RUN_DIRECTORY ...
"""

import sys
from collections import Counter
from pathlib import Path

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader

MIN_REPORTED_SHARE = 0.1
"""A leader counts as isolated if it has heard from a smaller share of the fleet, or only itself."""


def sum_time_use(directory: Path) -> Counter[str]:
    """Return the seconds by use. A round counts as lost by the share of its missing samples."""
    times_s: Counter[str] = Counter()
    for epoch in LogReader(RunDirectory(directory)).read_epochs():
        if not epoch.is_in_results:
            break
        schedule, commit = epoch.plans[0].schedule, epoch.commit
        times_s["no leader"] += schedule.start_s - epoch.previous.time_s + epoch.outage_s
        duration_s = commit.time_s - schedule.start_s
        if outcome := commit.get_round():
            share = outcome.contributions["sample_count"].sum() / schedule.sample_counts.sum()
            times_s.update({"rounds": share * duration_s, "lost updates": (1 - share) * duration_s})
        elif len(schedule.hops) and not commit.reported.any():
            times_s["leader failed"] += duration_s
        elif commit.silent.mean() > 1 - MIN_REPORTED_SHARE or commit.reported.sum() == 1:
            times_s["isolated"] += duration_s
        else:
            times_s["failed rounds" if len(schedule.training) else "no round"] += duration_s
    return times_s


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        times_s = sum_time_use(Path(argument))
        print(argument, ", ".join(f"{use} {times_s[use]:.0f} s" for use in sorted(times_s)))
