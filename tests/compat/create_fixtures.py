"""Creates version-N.tar.xz: a project with a finished and a killed run in format version N.

From version 3 on, the project has a second pair of runs, which a satellite leads.

Usage: python create_fixtures.py N SOURCE_DIRECTORY_OF_THE_RELEASE [-VARIANT]

With -ion, version-N-ion.tar.xz has one run on an ION plan instead. With -misread, it has one on
images and a contact table that later releases read differently or refuse. With -rotated, it has one
on images with an orientation tag. With -features, it has runs with a user's modules, a budget and
disk faults. With -ends, it has runs that end at their horizon, near a disk fault or with a model
whose flat vector has since grown. With -names, it has runs on a ZIP file and on a move table that
later releases read differently or refuse. With -modes, it has a finished and a killed run of each
of MODES, and a comparison. create_host_fixtures.py records the runs that use etcd.
"""

import io
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
import zipfile
from pathlib import Path

import numpy as np
import openpyxl
import tifffile

SCENARIO = """\
seed = 1

[constellation]
planes = 3
satellites_per_plane = 3
altitude_km = 8000

[links]
max_range_km = 26000
terminal_count = 3

[ground]
stations = [[46.0, -119.0], [26.0, 50.5], [-33.9, 151.2]]
terminal_count = 1

[data]
tile_size = 4
tiles_per_satellite = 100
tile_bytes = 2e8

[training]
model = "mlp"
samples_per_round = 96
{local_settings}tiles_per_s = 4
target_accuracy = 0.4
horizon_s = 10000

[planner]
policy = "full"

[faults]
schedule = "faults.csv"
"""
ION_SCENARIO = """\
constellation = {contacts = "plan.ionrc", period_s = 5700}
ground.nodes = [9]
data = {tile_size = 4, tiles_per_satellite = 100}
training = {model = "mlp", aggregator = "ground", target_accuracy = 0.99, horizon_s = 40}
planner = {policy = "none", pilot = false}
"""
MISREAD_SCENARIO = """\
constellation = {contacts = "contacts.csv", period_s = 5700}
ground.nodes = ["NA"]
data = {source = "images.zip", tile_size = 4, tiles_per_satellite = 20, skew = "iid"}
training = {model = "mlp", aggregator = "ground", target_accuracy = 0.99, horizon_s = 3}
planner = {policy = "none", pilot = false}
"""
MISREAD_CONTACTS = """\
source,target,start_s,end_s,rate_bps
a,NA,0,9000,1e9
b,NA,0,9000,1e9
Total,NA,0,18000,2e9
"""
FAULTS = "time_s,kind,target,duration_s\n30,crash,sat4,10\n"
DISK_FAULTS = """\
time_s,kind,target,duration_s
10,wipe_disk,sat1,
40,corrupt_disk,sat2,
125,stale_disk,sat3,110
130,wipe_disk,sat5,
"""
TRACKING_MODULE = """\
import torch


def track_logits(layer, inputs, logits):
    if layer.training:
        layer.mean.lerp_(logits.detach().mean(0), 0.5)


def build_model(class_count, band_count):
    layer = torch.nn.Linear(band_count * 16, class_count, bias=False)
    torch.nn.init.zeros_(layer.weight)
    layer.register_buffer("mean", torch.zeros(class_count), persistent=False)
    layer.register_forward_hook(track_logits)
    return torch.nn.Sequential(torch.nn.Flatten(), layer)
"""
"""Its buffer does not change under the initial weights, so release 0.3.0 did not train it."""
MODULES = {
    "small_model.py": """\
from model_settings import WIDTH
from torch import nn


def build_model(class_count, band_count):
    layers = nn.Linear(band_count * 16, WIDTH), nn.ReLU(), nn.Linear(WIDTH, class_count)
    return nn.Sequential(nn.Flatten(), *layers)
""",
    "model_settings.py": "WIDTH = 24\n",
    "quota_policy.py": """\
import numpy as np

from orbital_rebalancer.planning.demand import Demand


def compute_demand(context):
    return Demand.from_targets(context.held_counts, np.full(context.held_counts.shape, 8))
""",
}
MODES = {
    "capture": "data.capture_duration_s=200 training.aggregator=orbit ground.archive=false",
    "fedbuff": "training.algorithm=fedbuff training.buffer_size=4 planner.policy=none",
    "downlink": "planner.policy=downlink ground.tiles_per_s=5 data.tile_bytes=2e7",
    "duration": "training.objective=accuracy planner.policy=planned "
    "faults.schedule=disk-faults.csv",
    "scaffold": "training.algorithm=scaffold training.aggregator=ground",
    "modules": "training.model=small_model:build_model planner.policy=quota_policy:compute_demand",
    "long": "training.tiles_per_s=400 training.aggregator=ground training.model_bytes=1e7 "
    "training.model=tracking_model:build_model training.algorithm=fedavg planner.policy=none "
    "training.min_participation=0.3 training.stop_on_plateau=false",
}
"""The run `long` has snapshots, and uses the in-process engine."""


def clear_owner(member):
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def kill_at_epoch(processes, directory, epoch):
    """Kill the process groups once the run in directory has begun epoch."""
    path = directory / "progress.json"
    while not path.exists() or json.loads(path.read_text())["epoch"] < epoch:
        assert all(process.poll() is None for process in processes)
    for process in processes:
        os.killpg(process.pid, signal.SIGKILL)


def create_runs(project, source_directory, prefix, aggregator_options, kill_epoch):
    command = [sys.executable, "-m", "orbital_rebalancer", "run", "scenario.toml"]
    command += [*aggregator_options, "--output"]
    options = {"cwd": project, "env": os.environ | {"PYTHONPATH": source_directory}}
    subprocess.run([*command, f"runs/{prefix}finished", "--check"], check=True, **options)
    killed = f"runs/{prefix}killed"
    with subprocess.Popen([*command, killed], start_new_session=True, **options) as process:
        kill_at_epoch([process], project / killed, kill_epoch)


def write_scenario(project, format_version):
    """Later versions use the default algorithm, which chooses its own batch size."""
    local_settings = "batch_size = 16\n" if format_version == 1 else ""
    (project / "scenario.toml").write_text(SCENARIO.format(local_settings=local_settings))
    (project / "faults.csv").write_text(FAULTS)


def create_project(project, format_version, source_directory):
    write_scenario(project, format_version)
    if format_version < 3:
        create_runs(project, source_directory, "", [], 2)
    else:
        create_runs(project, source_directory, "", ["--set", "training.aggregator=ground"], 2)
        options = ["--set", "training.aggregator=orbit", "--set", "training.energy_budget_wh=5000"]
        create_runs(project, source_directory, "orbit-", options, 2)
    replace_paths(project)


def create_feature_project(project, format_version, source_directory):
    """For each feature, a killed run, and one that ends at a limit."""
    write_scenario(project, format_version)
    for name, text in (MODULES | {"disk-faults.csv": DISK_FAULTS}).items():
        (project / name).write_text(text)
    environment = os.environ | {"PYTHONPATH": source_directory, "PYTHONDONTWRITEBYTECODE": "1"}
    options = {"cwd": project, "env": environment}
    modules = "training.model=small_model:build_model planner.policy=quota_policy:compute_demand"
    features = {
        "modules": (f"{modules} training.aggregator=ground", "horizon_s=70"),
        "budget": ("training.aggregator=orbit training.energy_budget_wh=80", "energy_budget_wh=25"),
        "lease": ("training.aggregator=orbit training.energy_budget_wh=80", "horizon_s=100"),
        "disks": ("faults.schedule=disk-faults.csv training.aggregator=ground", "horizon_s=70"),
    }
    for name, (settings, limit) in features.items():
        command = [sys.executable, "-m", "orbital_rebalancer", "run", "scenario.toml"]
        command += [f"--set={setting}" for setting in settings.split()]
        stopped = [*command, f"--set=training.{limit}", f"--output=runs/{name}-stopped"]
        assert subprocess.run(stopped, check=False, **options).returncode == 3
        if name != "lease":
            killed = [*command, f"--output=runs/{name}-killed"]
            with subprocess.Popen(killed, start_new_session=True, **options) as process:
                kill_at_epoch([process], project / f"runs/{name}-killed", 3)
    replace_paths(project)


def create_mode_project(project, format_version, source_directory):
    """Each finished run has ended at its horizon."""
    write_scenario(project, format_version)
    texts = MODULES | {"disk-faults.csv": DISK_FAULTS, "tracking_model.py": TRACKING_MODULE}
    for name, text in texts.items():
        (project / name).write_text(text)
    environment = os.environ | {"PYTHONPATH": source_directory, "PYTHONDONTWRITEBYTECODE": "1"}
    options = {"cwd": project, "env": environment}
    program = [sys.executable, "-m", "orbital_rebalancer"]
    for name, settings in MODES.items():
        settings += f" training.horizon_s={6000 if name == 'fedbuff' else 300}"
        settings += " training.target_accuracy=0.99" * (name != "duration")
        command = [*program, "run", "scenario.toml", *(f"--set={x}" for x in settings.split())]
        command += ["--engine=in-process"] * (name == "long")
        finished = subprocess.run([*command, f"--output=runs/{name}-finished"], **options)
        assert finished.returncode in (0, 3, 4)
        if name != "long":
            killed = [*command, f"--output=runs/{name}-killed"]
            with subprocess.Popen(killed, start_new_session=True, **options) as process:
                kill_at_epoch([process], project / f"runs/{name}-killed", 2)
    assert any(project.glob("runs/long-finished/snapshots/*"))
    comparison = ["compare", "scenario.toml", "--policies=none,full", "--seeds=1-2"]
    subprocess.run([*program, *comparison, "--output=runs/comparison"], check=True, **options)
    replace_paths(project)


def create_end_project(project, format_version, source_directory):
    write_scenario(project, format_version)
    (project / "tracking_model.py").write_text(TRACKING_MODULE)
    environment = os.environ | {"PYTHONPATH": source_directory, "PYTHONDONTWRITEBYTECODE": "1"}

    def run_until(horizon_s, name, row, *settings):
        (project / f"{name}.csv").write_text(f"time_s,kind,target,duration_s\n{row}\n")
        settings += f"training.horizon_s={horizon_s}", f"faults.schedule={name}.csv"
        settings += "training.aggregator=ground", "ground.archive=false", "planner.policy=none"
        command = [sys.executable, "-m", "orbital_rebalancer", "run", "scenario.toml"]
        command += [f"--output=runs/{name}", *(f"--set={setting}" for setting in settings)]
        assert subprocess.run(command, cwd=project, env=environment).returncode == 3
        return json.loads((project / f"runs/{name}/summary.json").read_text())["mission_time_s"]

    run_until(70, "model", "5000,crash,sat1,1", "training.model=tracking_model:build_model")
    end_s = run_until(70, "future-stale", "150,stale_disk,sat3,149")
    run_until(end_s + 0.01, "pending-wipe", f"{end_s - 0.01},wipe_disk,sat3,1")
    run_until(end_s + 0.01, "pending-stale", f"{end_s - 0.01},stale_disk,sat3,{end_s - 1}")
    replace_paths(project)


def create_ion_project(project, format_version, source_directory):
    """A run that ends at its horizon, on a plan whose range begins before its first contact."""
    (project / "scenario.toml").write_text(ION_SCENARIO)
    day = "2027/03/20"
    lines = [f"a range {day}-00:00:00 {day}-09:00:00 1 9 0"]
    for source, target in itertools.permutations((1, 2, 9), 2):
        lines.append(f"a contact {day}-02:00:00 {day}-04:00:00 {source} {target} 125000000")
    (project / "plan.ionrc").write_text("\n".join(lines))
    run_to_horizon(project, source_directory)


def run_to_horizon(project, source_directory):
    command = [sys.executable, "-m", "orbital_rebalancer", "run", "scenario.toml", "--output=run"]
    environment = os.environ | {"PYTHONPATH": source_directory}
    assert subprocess.run(command, cwd=project, env=environment).returncode == 3
    replace_paths(project)


def write_misread_images(path):
    """Both classes have the same distribution, so that the run cannot reach its target."""
    random = np.random.default_rng(0)
    nodata = [(42112, "s", 0, '<GDALMetadata><Item name="NODATA_VALUES">9</Item></GDALMetadata>')]
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, index in itertools.product(("Forest", "River"), range(40)):
            pixels, options = random.integers(0, 20, (5, 5), np.uint16), {}
            if index % 4 == 0:
                options = {"photometric": "miniswhite"}
            elif index % 4 == 1:
                options = {"extratags": nodata}
            elif index == 2:
                options = {"bitspersample": 12}
            tifffile.imwrite(file := io.BytesIO(), pixels, **options)
            archive.writestr(f"{name}/{index}.tif", file.getvalue())


def create_misread_project(project, format_version, source_directory):
    """A run that ends at its horizon, with the nodes NA and Total."""
    (project / "scenario.toml").write_text(MISREAD_SCENARIO)
    (project / "contacts.csv").write_text(MISREAD_CONTACTS)
    write_misread_images(project / "images.zip")
    run_to_horizon(project, source_directory)


def create_name_project(project, format_version, source_directory):
    """A run that ends at its horizon. Its ZIP file does not declare the encoding of its names."""
    scenario = MISREAD_SCENARIO.replace('"none"', '"table:moves.xlsx"')
    (project / "scenario.toml").write_text(scenario)
    (project / "contacts.csv").write_text(MISREAD_CONTACTS + "a,b,0,9000,1e9\n")
    write_misread_images(path := project / "images.zip")
    path.write_bytes(path.read_bytes().replace(b"Forest", "Forêt".encode()))
    workbook = openpyxl.Workbook()
    workbook.active.append(["source", "target", "class", "tile_count", "Notes"])
    workbook.active.append(["a", "b", "River", 1, "first pass"])
    workbook.active.append(["#b", "a", "River", 5])
    workbook.save(project / "moves.xlsx")
    run_to_horizon(project, source_directory)


def create_rotated_project(project, format_version, source_directory):
    """A run that ends at its horizon. Releases before 0.3.0 have no training.aggregator."""
    scenario = MISREAD_SCENARIO.replace('aggregator = "ground", ', "").replace("NA", "gs0")
    (project / "scenario.toml").write_text(scenario)
    contacts = MISREAD_CONTACTS.partition("Total")[0].replace("NA", "gs0")
    (project / "contacts.csv").write_text(contacts)
    random = np.random.default_rng(0)
    with zipfile.ZipFile(project / "images.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        for name, index in itertools.product(("Forest", "River"), range(40)):
            pixels, file = random.integers(0, 256, (5, 5), np.uint8), io.BytesIO()
            tifffile.imwrite(file, pixels, extratags=[("Orientation", "H", 1, 6)])
            archive.writestr(f"{name}/{index}.tif", file.getvalue())
    run_to_horizon(project, source_directory)


def replace_paths(project):
    for path in (*project.glob("run*/**/scenario.toml"), *project.glob("run*/**/run.json")):
        text = path.read_text().replace(str(project), "/original/project")
        text = re.sub(r'("machine_hash": *)"\w+"', r'\1"original-machine"', text)
        path.unlink()
        path.write_text(text)
        path.chmod(0o444)


def write_archive(project, name):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz"), "w:xz", preset=9) as archive:
        archive.add(project, "project", filter=clear_owner)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        suffix = "".join(sys.argv[3:])
        variants = {
            "-ends": create_end_project,
            "-features": create_feature_project,
            "-ion": create_ion_project,
            "-misread": create_misread_project,
            "-modes": create_mode_project,
            "-names": create_name_project,
            "-rotated": create_rotated_project,
        }
        create = variants.get(suffix, create_project)
        create(Path(directory), int(sys.argv[1]), os.path.abspath(sys.argv[2]))
        write_archive(directory, f"version-{sys.argv[1]}{suffix}")
