"""Compare the memory and disk estimates of `validate` with the peaks of a run, in MiB.

python benchmarks/resource_estimates.py SCENARIO [--variant, --set, --policy, --engine]
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil

COMMAND = [sys.executable, "-m", "orbital_rebalancer"]
SAMPLE_INTERVAL_S = 0.3


def measure_memory_bytes(launcher):
    """Sum the PSS, but count in full the libraries that the run shares with other programs."""
    anonymous_kib, file_kib, max_file_kib = 0, 0, 0
    with contextlib.suppress(psutil.Error):
        for process in (launcher, *launcher.children(recursive=True)):
            with contextlib.suppress(OSError, KeyError):  # the process has ended
                lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()[1:]
                sizes = {name: int(size) for name, size, _ in map(str.split, lines)}
                anonymous_kib += sizes["Pss:"] - sizes["Pss_File:"]
                file_kib += sizes["Pss_File:"]
                max_file_kib = max(max_file_kib, sizes["Rss:"] - sizes["Anonymous:"])
    return 1024 * (anonymous_kib + max(file_kib, max_file_kib))


def measure_missed_bytes(launcher, peaks_kib):
    """Return the most that one process has freed after a new peak since the previous call."""
    missed_kib = 0
    with contextlib.suppress(psutil.Error):
        for process in (launcher, *launcher.children(recursive=True)):
            with contextlib.suppress(OSError, KeyError):  # the process has ended
                lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
                sizes = {line.split()[0]: int(line.split()[1]) for line in lines if "kB" in line}
                if sizes["VmHWM:"] > peaks_kib.get(process.pid, 0):
                    missed_kib = max(missed_kib, sizes["VmHWM:"] - sizes["VmRSS:"])
                peaks_kib[process.pid] = sizes["VmHWM:"]
    return 1024 * missed_kib


def measure_unnamed_bytes(launcher, directory):
    """Return the size of the run's temporary files, which `du` cannot see."""
    sizes = {}
    with contextlib.suppress(psutil.Error):
        for process in (launcher, *launcher.children(recursive=True)):
            with contextlib.suppress(OSError):  # the process has ended, or closed a file
                for path in Path(f"/proc/{process.pid}/fd").iterdir():
                    target = str(path.readlink())
                    if target.startswith(directory) and target.endswith(" (deleted)"):
                        sizes[target] = 512 * path.stat().st_blocks
    return sum(sizes.values())


def measure_disk_bytes(path):
    return int(subprocess.run(["du", "-sB1", path], capture_output=True).stdout.split()[0])


def estimate_resources(arguments):
    """Return the report of `validate`, which as a command lacks the option --engine."""
    from orbital_rebalancer.cli.options import resolve_scenario
    from orbital_rebalancer.jobs.inputs import load_inputs
    from orbital_rebalancer.jobs.preview.validate import validate_inputs

    parser = argparse.ArgumentParser()
    parser.add_argument("scenario", type=Path, nargs="?")
    parser.add_argument("--variant", action="append")
    parser.add_argument("--set", action="append")
    parser.add_argument("--policy")
    parser.add_argument("--engine", default="processes")
    options = parser.parse_args(arguments)
    scenario = resolve_scenario(
        options.scenario, options.variant, options.set, options.policy, None
    )
    return validate_inputs(load_inputs(scenario), Path.cwd(), options.engine)


def main():
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    arguments = [*sys.argv[1:], "--json"]
    with ProcessPoolExecutor(1) as executor:  # so that this process shares no page with the run
        estimates = executor.submit(estimate_resources, sys.argv[1:]).result()
    peaks, process_peaks_kib = {"memory": 0, "disk": 0}, {}
    with tempfile.TemporaryDirectory() as directory:
        with psutil.Popen([*COMMAND, "run", *arguments, "--output", directory], **options) as run:
            while run.poll() is None:
                time.sleep(SAMPLE_INTERVAL_S)
                missed_bytes = measure_missed_bytes(run, process_peaks_kib)
                peaks["memory"] = max(peaks["memory"], measure_memory_bytes(run) + missed_bytes)
                disk_bytes = measure_disk_bytes(directory) + measure_unnamed_bytes(run, directory)
                peaks["disk"] = max(peaks["disk"], disk_bytes)
            summary = json.load(run.stdout)
        parts = {path.name: measure_disk_bytes(path) / 2**20 for path in Path(directory).iterdir()}
    result = {key: summary[key] for key in ("satellite_count", "round_count", "moved_tile_count")}
    for name, peak in peaks.items():
        estimate = estimates[f"estimated_{name}_bytes"]
        result |= {name: peak >> 20, f"{name}_estimate_ratio": round(estimate / peak, 2)}
    print(json.dumps(result | {name: round(size, 1) for name, size in parts.items() if size > 0.5}))


if __name__ == "__main__":
    main()
