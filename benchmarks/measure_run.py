"""Time one `orbital-rebalancer run`, sample its summed PSS, check it, and print one JSON line.

    python benchmarks/measure_run.py OUTPUT_DIRECTORY [--memory] RUN_ARGUMENTS...

Reading the PSS of 600 processes slows them, so take times from runs without --memory.
"""

import contextlib
import csv
import json
import resource
import statistics
import subprocess
import sys
import time
from pathlib import Path

import psutil

COMMAND = str(Path(sys.executable).with_name("orbital-rebalancer"))
SAMPLE_INTERVAL_S = 0.2
SUMMARY_KEYS = ("mission_time_s", "round_count", "trained_sample_count", "provisioning_wall_s")


def measure_pss_gib(process_id):
    total_bytes = 0
    with contextlib.suppress(psutil.Error):
        launcher = psutil.Process(process_id)
        for process in (launcher, *launcher.children(recursive=True)):
            with contextlib.suppress(psutil.Error):
                total_bytes += process.memory_full_info().pss
    return round(total_bytes / 2**30, 2)


def main():
    directory, *arguments = sys.argv[1:]
    samples_memory = "--memory" in arguments
    arguments = [argument for argument in arguments if argument != "--memory"]
    started_s, pss_samples_gib = time.perf_counter(), []
    command = [COMMAND, "run", *arguments, "--output", directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        while samples_memory and run.poll() is None:
            pss_samples_gib.append(measure_pss_gib(run.pid))
            time.sleep(SAMPLE_INTERVAL_S)
    wall_s, usage = time.perf_counter() - started_s, resource.getrusage(resource.RUSAGE_CHILDREN)
    started_s = time.perf_counter()
    subprocess.run([COMMAND, "check", directory], stdout=subprocess.DEVNULL, check=True)
    check_wall_s = time.perf_counter() - started_s
    summary = json.loads(Path(directory, "summary.json").read_text())
    with Path(directory, "rounds.csv").open() as rows:
        round_times_s = [float(row["epoch_wall_s"]) for row in csv.DictReader(rows)]
    result = {
        "wall_s": wall_s,
        "user_s": usage.ru_utime,
        "system_s": usage.ru_stime,
        "check_wall_s": check_wall_s,
        "median_round_s": statistics.median(round_times_s),
        "max_round_s": max(round_times_s),
        "rounds_total_s": sum(round_times_s),
        **{key: summary[key] for key in SUMMARY_KEYS},
    }
    rounded = {key: round(value, 3) for key, value in result.items()}
    print(
        json.dumps({**rounded, "model": summary["model_sha256"][:12], "pss_gib": pss_samples_gib})
    )


if __name__ == "__main__":
    main()
