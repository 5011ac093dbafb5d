"""Run a job that a satellite leads, without faults and with each case. Print one JSON line a run.

python benchmarks/leader_faults.py OUTPUT all -- SCENARIO [OPTIONS OF run]
"""

import json
import random
import shutil
import statistics
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

from fault_check.commands import parse_case_arguments, start_command

from orbital_rebalancer.checker.run_files import open_log
from orbital_rebalancer.records.chain import ChainResolver
from orbital_rebalancer.records.log import Commit, LogRecord, Plan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import read_genesis

CASES = ("leader", "leader_and_standbys", "paused", "stations", "partition")
PERMANENT_S = 1e7


def read_chain(run: Path) -> Iterator[LogRecord]:
    with open_log(RunDirectory(run)) as (entries, _):
        yield from ChainResolver().iterate_committed(payload for _, _, payload in entries)


def list_round_times_s(run: Path) -> list[float]:
    """Return when each round of the committed chain ended."""
    return [
        item.time_s for item in read_chain(run) if isinstance(item, Commit) and item.get_round()
    ]


def build_fault_row(case: str, reference: Path) -> str:
    """The fault strikes in the middle of a round, after a third of the reference's rounds."""
    genesis, times_s = read_genesis(RunDirectory(reference)), list_round_times_s(reference)
    count, third_s = len(genesis.levels_wh), times_s[-1] / 3
    satellites, stations = genesis.node_names[:count], genesis.node_names[count:]
    time_s = statistics.mean(times_s[len(times_s) // 3 :][:2])
    schedules = (item.schedule for item in read_chain(reference) if isinstance(item, Plan))
    schedule = next(schedule for schedule in schedules if schedule.deadline_s > time_s)
    # Half of the fleet keeps the leader, and the other half has both standbys.
    side = {(schedule.leader + offset) % count for offset in range(count // 2)}
    side = sorted(side - set(schedule.standbys))
    paused = random.Random(genesis.job_id).sample(satellites, count // 10)
    kind, targets, duration_s = {
        "leader": ("crash", ["leader"], PERMANENT_S),
        "leader_and_standbys": ("crash", ["leader", "standbys"], PERMANENT_S),
        "paused": ("pause", paused, PERMANENT_S),
        "stations": ("pause", stations, third_s),
        "partition": ("partition", [satellites[index] for index in side], third_s),
    }[case]
    return f"{time_s},{kind},{';'.join(targets)},{duration_s}"


def measure_run(run: Path, options: list[str]) -> None:
    exit_code = start_command(run, "run", *options, "--output", run, "--check").wait()
    summary = json.loads((run / "summary.json").read_text())
    gaps_s = [end_s - start_s for start_s, end_s in pairwise(list_round_times_s(run))]
    keys = ("mission_time_s", "round_count", "abandoned_round_count", "leader_change_count")
    row = {"case": run.name, "exit_code": exit_code} | {key: summary[key] for key in keys}
    row |= {"median_round_s": statistics.median(gaps_s), "longest_gap_s": max(gaps_s)}
    print(json.dumps(row), flush=True)
    shutil.rmtree(run / "satellites")


def main() -> None:
    arguments = parse_case_arguments(__doc__, CASES, "run")
    arguments.output.mkdir(parents=True)
    measure_run(reference := arguments.output / "none", arguments.options)
    for case in arguments.cases:
        table = arguments.output.absolute() / f"{case}.csv"
        table.write_text(f"time_s,kind,target,duration_s\n{build_fault_row(case, reference)}\n")
        measure_run(table.with_suffix(""), [*arguments.options, f"--set=faults.schedule={table}"])


if __name__ == "__main__":
    main()
