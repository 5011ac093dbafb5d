"""A project whose images are listed in data.manifest."""

import numpy as np
from PIL import Image

SCENARIO = """
[constellation]
contacts = "contacts.csv"
period_s = 5730
[data]
source = "images"
manifest = "manifest.csv"
tile_size = 8
tile_bytes = 1e4
[training]
algorithm = "fedavg"
aggregator = "ground"
model = "mlp"
model_bytes = 1e5
samples_per_round = 16
tiles_per_s = 8
target_accuracy = 0.99
stop_on_plateau = false
horizon_s = 5
[planner]
pilot = false
policy = "full"
[faults]
schedule = "faults.csv"
"""
REGIONS = ("north", "=<b>south")


def write_project(directory):
    """The images are noise, so no run reaches the target."""
    (directory / "images").mkdir(parents=True)
    rng, lines = np.random.default_rng(0), ["path,label,split,satellite,region"]
    for index, split in enumerate(["train"] * 60 + ["validation"] * 20 + ["test"] * 24):
        pixels = rng.integers(0, 256, (16, 16, 3), np.uint8)
        Image.fromarray(pixels).save(directory / f"images/{index}.png")
        label, satellite = [("first", "alpha"), ("second", "beta")][index % 2]
        lines.append(f"{index}.png,{label},{split},{satellite},{REGIONS[index % 3 == 0]}")
    (directory / "manifest.csv").write_text("\n".join(lines))
    (directory / "contacts.csv").write_text(
        "source,target,start_s,end_s,rate_bps\n"
        "gs0,alpha,0,900,1e7\ngs0,beta,0,900,1e7\nalpha,beta,0,900,1e7\n"
    )
    (directory / "faults.csv").write_text("time_s,kind,target,duration_s\n9,wipe_disk,beta,1\n")
    (directory / "scenario.toml").write_text(SCENARIO)
    return directory / "scenario.toml"
