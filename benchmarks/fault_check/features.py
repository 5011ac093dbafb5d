"""A covering array of small jobs, in which every two compatible features occur together."""

import csv
import json
import random
import shutil
from itertools import combinations, product
from pathlib import Path
from typing import Any, NamedTuple

from PIL import Image

from . import user_code

FACTORS = {
    "mode": ("ground", "orbit", "fedbuff", "downlink"),
    "faults": ("no_faults", "shares", "rates", "partitions"),
    "deployment": ("processes", "in_process", "hosts"),
    "source": ("synthetic", "manifest", "function"),
    "model": ("whole", "growing", "preinstalled"),
    "limits": ("fixed_limits", "budget", "horizon"),
    "policy": ("planned", "full", "rotating", "own_policy"),
    "objective": ("time", "accuracy"),
    "capture": ("on_board", "captured"),
    "archive": ("archive", "no_archive"),
    "plans": ("dense", "sparse"),
    "log": ("whole_log", "compacted"),
}
REFUSED_PAIRS = {
    ("fedbuff", "growing"),
    *((mode, "own_policy") for mode in ("ground", "orbit", "fedbuff")),
    *(("downlink", policy) for policy in ("planned", "full", "rotating")),
}
"""The mode downlink has its own policy."""
THRESHOLDS = {
    "sparse": "planning.scheduling.large_fleets:LARGE_FLEET_SIZE=6",
    "compacted": "runs.log_compaction:MAX_INTERVAL_EPOCHS=3 "
    "storage.tile_store:COMPACTION_EPOCH_COUNT=5",
}
SATELLITE_COUNT, TILES_PER_SATELLITE, HELD_OUT_COUNT = 18, 150, 300
COMMON_SETTINGS = {
    "constellation.planes": 3, "constellation.satellites_per_plane": 6,
    "constellation.altitude_km": 4000, "links.max_range_km": 16000,
    "energy.initial_wh": 48.6, "energy.eclipse_factor": 1, "energy.allowance_wh_per_orbit": 90,
    "data.tile_bytes": 1e7, "training.model_bytes": 2e7, "training.tiles_per_s": 1,
    "training.samples_per_round": 12, "training.stop_on_plateau": False, "planner.pilot": False,
}  # fmt: skip
SETTINGS: dict[str, dict[str, Any]] = {
    "ground": {"training.aggregator": "ground"},
    "orbit": {"training.aggregator": "orbit", "ground.rate_bps": 5e7},
    "fedbuff": {
        "training.algorithm": "fedbuff", "training.buffer_size": 4, "training.tiles_per_s": 5,
        "training.same_pass_return": True, "training.samples_per_round": 48,
    },
    "downlink": {"ground.tiles_per_s": 20, "planner.policy": "downlink"},
    "shares": {
        "faults.contact_failure_share": 0.15, "faults.ground_contact_failure_share": 0.3,
        "faults.satellite_outage_share": 0.1,
    },
    "rates": {"faults.bit_flip_share": 0.03, "faults.schedule": "faults.csv"},
    "partitions": {"faults.schedule": "faults.csv"},
    "synthetic": {"data.skew": "shards", "data.tiles_per_satellite": TILES_PER_SATELLITE},
    "manifest": {"data.source": "images", "data.manifest": "manifest.csv"},
    "function": {"data.source": "user_code:load_images", "input_files": ["rows.json"]},
    "whole": {"training.grow_kernels": False},
    "growing": {"training.grow_kernels": True},
    "preinstalled": {"training.model": "user_code:build_pretrained", "training.preinstalled": True},
    "full": {"planner.policy": "full"},
    "rotating": {"planner.policy": "user_code:rotate_tiles"},
    "accuracy": {"training.objective": "accuracy"},
    "no_archive": {"ground.archive": False},
    "small_tiles": {"data.tile_bytes": 1e6},
    "slow_downlinks": {"ground.rate_bps": 2e7, "ground.uplink_rate_bps": 1e9},
}  # fmt: skip

Features = tuple[str, ...]
"""One value of each of FACTORS."""


class Scale(NamedTuple):
    """What a short run without faults has reached. A job's limits and faults follow from it."""

    duration_s: float = 1e5
    energy_wh: float = 1e5
    accuracy: float = 1.0


def build_covering_array(seed: int) -> list[Features]:
    """Greedily add the job that covers the most pairs, among random ones."""
    rng, jobs = random.Random(seed), []
    candidates = list(product(*FACTORS.values()))
    candidates = [job for job in candidates if REFUSED_PAIRS.isdisjoint(combinations(job, 2))]
    pairs = {pair for job in candidates for pair in combinations(job, 2)}
    while pairs:
        sample = rng.sample(candidates, 3000)
        jobs.append(max(sample, key=lambda job: len(pairs.intersection(combinations(job, 2)))))
        pairs.difference_update(combinations(jobs[-1], 2))
    return jobs


def list_image_rows(features: Features, scale: Scale) -> list[dict[str, Any]]:
    """Return a manifest's rows. Each satellite has two classes, and some have more tiles."""
    rng, rows = random.Random(0), []
    for index in range(2 * HELD_OUT_COUNT):
        label, split = index // 2 % user_code.CLASS_COUNT, ("validation", "test")[index % 2]
        rows.append({"label": str(label), "split": split, "region": rng.choice(["east", "west"])})
    for _ in range(SATELLITE_COUNT * TILES_PER_SATELLITE):
        satellite = int(rng.random() ** 1.5 * SATELLITE_COUNT)
        label = (satellite + rng.randrange(2)) % user_code.CLASS_COUNT
        rows.append({"label": str(label), "split": "train", "satellite": f"sat{satellite}"})
        capture_time_s = rng.uniform(-0.2, 0.7) * scale.duration_s
        rows[-1] |= {"capture_time_s": capture_time_s} if "captured" in features else {}
    return [row | {"index": index} for index, row in enumerate(rows)]


def list_fault_rows(features: Features, scale: Scale, seed: int) -> list[tuple[Any, ...]]:
    rng, rows = random.Random(seed), []
    names = [f"sat{index}" for index in range(SATELLITE_COUNT)]
    if "rates" in features:
        faults = [("slow_link", 1, 0.3), ("slow_link", 4, 0.5), ("slow_processor", 4, 0.5)]
        faults += [("low_income", 6, 0), ("low_income", 6, 0.5), ("bit_flip", 3, "")]
    else:
        faults = [("partition", 8, ""), ("crash", 2, ""), ("pause", 2, ""), ("link_drop", 2, "")]
        faults += [
            ("partition", "leader", ""),
            ("crash", "leader", ""),
            ("pause", "coordinator", ""),
        ]
        faults += [("crash", "leader;standbys", "")] if "orbit" in features else []
    for kind, target, factor in faults:
        duration_s = rng.uniform(0.02, 0.6 if "rates" in features else 0.2) * scale.duration_s
        target = target if isinstance(target, str) else ";".join(rng.sample(names, target))
        time_s = rng.uniform(0, 0.8) * scale.duration_s
        rows.append((time_s, kind, target, "" if kind == "bit_flip" else duration_s, factor))
    return [("time_s", "kind", "target", "duration_s", "factor"), *sorted(rows)]


def write_project(directory: Path, features: Features, scale: Scale, seed: int) -> list[str]:
    """Write scenario.toml and its inputs. Return the options of a `resume` that extends the job."""
    directory.mkdir(parents=True)
    shutil.copy(user_code.__file__, directory)
    settings = {"seed": seed} | COMMON_SETTINGS
    for feature in features:
        settings |= SETTINGS.get(feature, {})
    horizon_s = scale.duration_s * (8 if "time" in features else 1.5)
    settings["training.horizon_s"] = 0.6 * scale.duration_s if "horizon" in features else horizon_s
    extension = ["--set", f"training.horizon_s={horizon_s}"] if "horizon" in features else []
    if "budget" in features:
        settings["training.energy_budget_wh"] = 0.6 * scale.energy_wh
        extension = ["--set", f"training.energy_budget_wh={3 * scale.energy_wh}"]
    if "time" in features:
        settings["training.target_accuracy"] = scale.accuracy
    if "shares" in features:
        settings["faults.burst_s"] = max(scale.duration_s / 8, 1)
    if {"captured", "synthetic"}.issubset(features):
        settings["data.capture_duration_s"] = 0.7 * scale.duration_s
    rows = list_image_rows(features, scale)
    (directory / "rows.json").write_text(json.dumps(rows))
    if "manifest" in features:
        (directory / "images").mkdir()
        for row in rows:
            row["path"] = f"{row['index']}.png"
            pixels = user_code.render_image(row.pop("index"), int(row["label"]))
            Image.fromarray(pixels).save(directory / "images" / row["path"])
        with (directory / "manifest.csv").open("w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0] | rows[-1]))
            writer.writeheader()
            writer.writerows(rows)
    with (directory / "faults.csv").open("w", newline="") as file:
        csv.writer(file).writerows(list_fault_rows(features, scale, seed))
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in settings.items()]
    (directory / "scenario.toml").write_text("".join(lines))
    return extension
