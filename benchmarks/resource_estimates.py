"""Compare the memory and disk estimates of `validate` with the peaks of a run, in MiB.

python benchmarks/resource_estimates.py RUN_ARGUMENTS...
"""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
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


def main():
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    arguments = [*sys.argv[1:], "--json"]
    estimates = json.loads(subprocess.run([*COMMAND, "validate", *arguments], **options).stdout)
    peaks = {"memory": 0, "disk": 0}
    with tempfile.TemporaryDirectory() as directory:
        with psutil.Popen([*COMMAND, "run", *arguments, "--output", directory], **options) as run:
            while run.poll() is None:
                time.sleep(SAMPLE_INTERVAL_S)
                peaks["memory"] = max(peaks["memory"], measure_memory_bytes(run))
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
