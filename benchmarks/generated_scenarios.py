"""Run small generated scenarios, the odd ones with faults, and print one JSON row for each.

python benchmarks/generated_scenarios.py OUTPUT_DIRECTORY FIRST_SEED END_SEED [JOB_COUNT]

Exits 1 on a traceback, a violation or a hang, and keeps the directories of those seeds.
"""

import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

import tomli_w

TIMEOUT_S = 600
ALGORITHMS = "shampoo kfac local_soap local_kfac local_muon soap fedavg fedavgm fedadam scaffold"
POLICIES = "planned planned none full full-first fraction:0.5 floor:5 nearest-balanced free"
REQUIRED_CHOICES = {
    "constellation.planes": [1, 2, 3],
    "constellation.satellites_per_plane": [2, 3, 4],
    "constellation.phasing": [0],
    "constellation.altitude_km": [2000, 4000, 8000],
    "links.max_range_km": [6000, 16000, 30000],
    "data.skew": ["dirichlet", "hot_spot", "iid", "ocean", "plane_shards", "shards"],
    "data.tiles_per_satellite": [20, 100, 300],
    "data.tile_size": [4, 8],
    "data.tile_bytes": [1e4, 1e6, 2.7e7],
    "training.model": ["patch_cnn", "patch_cnn", "mlp"],
    "training.model_bytes": [1e5, 1e7, 1e8],
    "training.aggregator": ["auto", "ground", "orbit"],
    "training.tiles_per_s": [0.5, 2, 20],
    "training.target_accuracy": [0.2, 0.35, 0.6],
    "training.horizon_s": [150, 1000, 3000],
    "training.max_samples_per_round": [64, 256],
    "planner.policy": POLICIES.split(),
    "planner.pilot": [False],
}
OPTIONAL_CHOICES = {
    "constellation.inclination_deg": [0, 86.4, 140],
    "links.terminal_count": [0, 1, 2, 3],
    "links.setup_s": [0, 100],
    "links.max_contact_s": [20, 240],
    "links.min_rate_bps": [1e6, 1e8],
    "links.pattern": ["rings"],
    "ground.rate_bps": [1e6, 2e7],
    "ground.uplink_rate_bps": [1e5, 4e6],
    "ground.round_overhead_s": [0, 10],
    "ground.flops": [1e10],
    "ground.terminal_count": [1, 8],
    "ground.min_elevation_deg": [0, 30],
    "ground.stations": [[[46.0, -119.0]], [[0.0, 0.0], [26.0, 50.5], [-33.9, 151.2]]],
    "ground.archive": [False],
    "energy.initial_wh": [48.5, 52, 120],
    "energy.allowance_wh_per_orbit": [200, 1000],
    "energy.eclipse_factor": [0, 1],
    "energy.idle_w": [0, 3],
    "energy.compute_w": [0, 400],
    "energy.transmit_w": [0, 600],
    "data.has_orientation": [True],
    "data.plane_images": [True],
    "training.algorithm": ALGORITHMS.split(),
    "training.update_bits": [2, 8, 64],
    "training.broadcast_bits": [4, 32],
    "training.flops": [1e9, 1e13],
    "training.samples_per_round": [1, 16, 64],
    "training.sampler": ["pooled", "quota", "uniform"],
    "training.replay_share": [0, 0.9],
    "training.whitening": [False, True],
    "training.average_decay": [0, 0.9],
    "training.min_participation": [0.1, 0.5, 1.0],
    "training.max_contact_wait_s": [5, 1000],
    "training.target_class_recall": [0.1],
    "training.stop_on_plateau": [False],
    "training.energy_budget_wh": [0.5, 10, 10000],
    "planner.planning_s": [0, 20],
    "cluster.standby_count": [1],
}
FAULT_KINDS = (
    "crash pause partition link_drop wipe_disk stale_disk corrupt_disk full_disk "
    "wipe_live_disk stale_live_disk"
)


def build_scenario(seed):
    rng = Random(seed)
    settings = {key: rng.choice(values) for key, values in REQUIRED_CHOICES.items()}
    for key, values in OPTIONAL_CHOICES.items():
        if rng.random() < (0.5 if key in ("training.algorithm", "ground.archive") else 0.15):
            settings[key] = rng.choice(values)
    if rng.random() < 0.2:
        stored_bytes = settings["data.tiles_per_satellite"] * settings["data.tile_bytes"]
        settings["data.storage_bytes"] = stored_bytes * rng.choice([1, 1.1, 2])
    if seed % 2:
        settings["faults.random_per_epoch"] = rng.choice([0.2, 0.5, 1.5])
        settings["faults.random_kinds"] = rng.sample(FAULT_KINDS.split(), rng.randint(1, 10))
        settings["faults.random_max_duration_s"] = rng.choice([5, 30, 120])
        for name in ("contact_failure", "ground_contact_failure", "satellite_outage", "bit_flip"):
            settings[f"faults.{name}_share"] = rng.choice([0, 0, 0.02, 0.2])
    scenario = {"seed": seed}
    for key, value in settings.items():
        section, name = key.split(".")
        scenario.setdefault(section, {})[name] = value
    return scenario


def run_seed(output_directory, seed):
    directory, start_s = output_directory / str(seed), time.monotonic()
    directory.mkdir(parents=True)
    (directory / "scenario.toml").write_text(tomli_w.dumps(build_scenario(seed)))
    command = ["timeout", "--kill-after=30", str(TIMEOUT_S), sys.executable, "-m"]
    command += ["orbital_rebalancer", "run", "scenario.toml", "--output", "run", "--check"]
    process = subprocess.run([*command, "--json"], cwd=directory, capture_output=True, text=True)
    (directory / "stderr.txt").write_text(process.stderr)
    summary = json.loads(process.stdout or "{}")
    row = {"seed": seed, "exit_status": process.returncode}
    keys = ("outcome", "reason", "verdict", "violations", "error", "round_count", "fault_count")
    row |= {key: summary[key] for key in keys if key in summary}
    row["wall_s"] = round(time.monotonic() - start_s, 1)
    row["has_failed"] = (
        process.returncode not in (0, 2, 3, 4)
        or "Traceback" in process.stderr
        or "stall_timeout_s" in process.stdout + process.stderr
        or summary.get("verdict") == "violated"
        or (summary.get("verdict") == "incomplete" and seed % 2 == 0)
    )
    if not row["has_failed"]:
        shutil.rmtree(directory)
    print(json.dumps(row), flush=True)
    return row["has_failed"]


if __name__ == "__main__":
    first_seed, end_seed, *job_count = map(int, sys.argv[2:])
    with ThreadPoolExecutor(*job_count or [1]) as executor:
        failures = executor.map(partial(run_seed, Path(sys.argv[1])), range(first_seed, end_seed))
        sys.exit(int(sum(failures) > 0))
