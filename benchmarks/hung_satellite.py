"""Hold one satellite of a run with ptrace after round 3, and print each round's wall-clock time.

python benchmarks/hung_satellite.py OUTPUT_DIRECTORY [SCENARIO] [OPTIONS OF run]
"""

import csv
import ctypes
import json
import subprocess
import sys
import time
from pathlib import Path

import psutil

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207

directory, options = Path(sys.argv[1]), sys.argv[2:]
command = [sys.executable, "-m", "orbital_rebalancer", "run", "--check", "--output", directory]
with subprocess.Popen([*command, *options]) as launcher:
    path = directory / "progress.json"
    while not (path.exists() and json.loads(path.read_text())["round_count"] >= 3):
        assert launcher.poll() is None, "the run ended before round 3"
        time.sleep(0.01)
    children = psutil.Process(launcher.pid).children()
    satellite = children[len(children) // 2]
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert ctypes.CDLL(None).ptrace(request, satellite.pid, None, None) == 0, "ptrace failed"
with (directory / "rounds.csv").open() as file:
    print(*(f"{float(row['epoch_wall_s']):.2f}" for row in csv.DictReader(file)))
sys.exit(launcher.returncode)
