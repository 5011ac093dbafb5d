"""Open bugs of the ground as an owner of tiles."""

from contextlib import suppress
from dataclasses import replace

import msgspec
import pytest
from safetensors.numpy import load_file
from support.commands import run_json_command
from support.known_issues import guard_setup, mark_known_issue
from support.run_arguments import OPTIONS

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.ground_simulator import build_ground_job


@pytest.mark.simulated
@mark_known_issue("no commit can record that the ground has lost tiles")
def test_job_without_an_archive_trains_on_after_the_ground_has_lost_a_file():
    with guard_setup():
        job = build_ground_job(0)
        ground = msgspec.structs.replace(job.scenario.ground, archive=False)
        job = replace(job, scenario=msgspec.structs.replace(job.scenario, ground=ground))
        (cluster := InProcessCluster(job)).run_until_epoch(12)
        previous = cluster.leader.committed
        del cluster.tensors.files[previous.ground_tile_files[0]]
    with suppress(InputError):
        cluster.restart_job()
        cluster.run_until_epoch(24)
    assert cluster.leader.committed.round_count > previous.round_count


@pytest.mark.processes
@mark_known_issue("a lost tile of the ground does not return from its sender's copy")
def test_lost_tile_of_the_ground_is_recoverable_from_a_satellite(tmp_path):
    directory = tmp_path / "run"
    options = [option for option in OPTIONS if option != "--check"]
    options += ["--policy", "downlink", "--set", "ground.tiles_per_s=20"]
    options += ["--set", "ground.archive=false"]
    options += ["--set", "training.objective=accuracy", "--set", "training.horizon_s=20"]
    with guard_setup():
        run_json_command("run", *options, "--output", directory)
        path = max(directory.glob("tensors/*-tiles-*"))
        tile_ids = set(load_file(path)["tile_ids"].tolist())
        path.unlink()
        (directory / "summary.json").unlink()
        summary = run_json_command("resume", directory, exit_status=4)
        reader = LogReader(RunDirectory(directory))
        list(reader.read_records())
        (inventory,) = reader.facts.inventories.values()
        copied_ids = {key for _, *bounds in inventory.intact.tolist() for key in range(*bounds)}
        assert tile_ids & copied_ids
    missing_count = summary["missing_tile_counts"].get("ground", 0)
    assert missing_count - summary["recoverable_tile_count"] == len(tile_ids - copied_ids)
