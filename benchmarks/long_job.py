"""Run one job, and print the memory of its processes and the size of its files as it proceeds.

    python benchmarks/long_job.py OUTPUT_DIRECTORY ROUND_COUNT[,ROUND_COUNT...] RUN_ARGUMENTS...

One JSON line follows each of the round counts. The job is interrupted after the last, so that
`resume` can be timed. A process has its PSS and its RSS, in MiB and without files. Its PSS also
grows when other processes copy the pages that they have shared with it since their fork.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

COMMAND = [sys.executable, "-m", "orbital_rebalancer"]
SAMPLE_INTERVAL_S = 0.5


def find_role(process):
    """Return `satN` or `coordinator` from the files that the process has open, else its id."""
    for file in process.open_files():
        if file.path.endswith("commit-log.sqlite"):
            return "coordinator"  # or the in-process engine
    for file in process.open_files():
        if match := re.search(r"/satellites/(\d+)/journal", file.path):
            return f"sat{match[1]}"
    return f"process{process.pid}"


def measure_memory_mib(process):
    lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()[1:]
    sizes_kib = {name: int(size) for name, size, _ in map(str.split, lines)}
    pss_kib = sizes_kib["Pss:"] - sizes_kib["Pss_File:"]
    return round(pss_kib / 1024, 1), round(sizes_kib["Anonymous:"] / 1024, 1)


def measure_processes(launcher):
    memory_mib = {"launcher": measure_memory_mib(launcher)}
    # The compaction of the log is the youngest process, and also has the log open.
    for process in sorted(launcher.children(recursive=True), key=psutil.Process.create_time):
        with contextlib.suppress(psutil.Error, OSError, KeyError):  # the process has ended
            memory_mib.setdefault(find_role(process), measure_memory_mib(process))
    return memory_mib


def measure_files_mib(directory):
    output = subprocess.run(["du", "-sk", *directory.iterdir()], capture_output=True, text=True)
    sizes_kib = (line.split("\t") for line in output.stdout.splitlines())
    return {os.path.basename(path): int(size) >> 10 for size, path in sizes_kib if int(size) >> 10}


def read_round_count(directory):
    with contextlib.suppress(OSError, ValueError, KeyError):
        return json.loads((directory / "progress.json").read_text())["round_count"]
    return 0


def main():
    directory, round_counts, *arguments = sys.argv[1:]
    command = [*COMMAND, "run", *arguments, "--output", directory]
    with psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        started_s = time.perf_counter()
        for round_count in map(int, round_counts.split(",")):
            while read_round_count(Path(directory)) < round_count:
                if run.poll() is not None:
                    sys.exit(f"The job exited with {run.returncode} before round {round_count}.")
                time.sleep(SAMPLE_INTERVAL_S)
            memory_mib = measure_processes(run)
            result = {
                "round_count": round_count,
                "wall_s": round(time.perf_counter() - started_s),
                "total_mib": round(sum(pss_mib for pss_mib, _ in memory_mib.values())),
                "memory_mib": memory_mib,
                "files_mib": measure_files_mib(Path(directory)),
            }
            print(json.dumps(result), flush=True)
        run.send_signal(signal.SIGTERM)


if __name__ == "__main__":
    main()
