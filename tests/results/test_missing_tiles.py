"""The results count the tiles that only the final verification finds missing."""

import pytest
from support.commands import run_json_command
from support.run_arguments import run_to_horizon

from orbital_rebalancer.protocol.leading.stopping import replace_missing_count
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.run_data import read_run


@pytest.fixture(scope="module")
def damaged_run(tmp_path_factory):
    settings = {"ground.archive": "false", "planner.policy": "none", "training.horizon_s": 30}
    run_to_horizon(directory := tmp_path_factory.mktemp("damaged") / "run", settings)
    path = directory / "satellites/0/segment-0.tiles"
    path.write_bytes(bytes(path.stat().st_size))
    run_json_command("resume", directory, "--set=training.horizon_s=30.001", exit_status=3)
    run = read_run(RunDirectory(directory))
    assert run.summary["missing_tile_counts"] == {"sat0": 100}
    assert not any(epoch.lost_tile_counts.any() for epoch in run.epochs)
    return run


@pytest.mark.processes
def test_reason_has_the_missing_tile_count_of_the_summary(damaged_run):
    assert " 100 missing tiles" in damaged_run.summary["reason"]


@pytest.mark.processes
def test_final_label_mix_omits_the_missing_tiles(damaged_run):
    assert not damaged_run.final_counts[0].any()
    assert (damaged_run.final_counts[1:] == damaged_run.initial_counts[1:]).all()


@pytest.mark.parametrize(
    "reason", ["target reached", "target reached, but 3 tiles are not restored: a host is absent"]
)
def test_reason_after_the_target_has_the_final_count(reason):
    assert replace_missing_count(reason, 15).startswith("target reached, but 15 tiles are not")
