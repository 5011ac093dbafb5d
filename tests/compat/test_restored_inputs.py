"""A converted run rebuilds inputs/ from its originals, and only from unchanged ones."""

import shutil
import zipfile

import pytest
from support.commands import run_command
from support.stored_projects import unpack_project

from orbital_rebalancer.jobs.snapshot.manifest import read_manifest
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.stored import read_stored_scenario

pytestmark = pytest.mark.processes


def extend_run(directory, factor, exit_status=3):
    horizon_s = factor * read_stored_scenario(directory / "scenario.toml").training.horizon_s
    option = f"--set=training.horizon_s={horizon_s}"
    return run_command("resume", directory, option, exit_status=exit_status)


@pytest.mark.parametrize("name", ["2-rotated", "3-ion", "3-misread"])
def test_converted_run_rebuilds_its_deleted_inputs(tmp_path, name):
    directory = RunDirectory(unpack_project(name, tmp_path) / "run")
    extend_run(directory.root, 2)
    expected = read_manifest(directory)
    shutil.rmtree(directory.inputs)
    assert "It has been restored" in extend_run(directory.root, 1.5).stderr
    manifest = read_manifest(directory)
    assert (manifest.job_id, manifest.reader_version) == (expected.job_id, expected.reader_version)
    assert manifest.file_names == expected.file_names


def test_converted_run_does_not_rebuild_its_inputs_from_edited_originals(tmp_path):
    project = unpack_project("2-rotated", tmp_path)
    extend_run(project / "run", 2)
    shutil.rmtree(project / "run/inputs")
    with zipfile.ZipFile(project / "images.zip", "a") as archive:
        name = next(name for name in archive.namelist() if not name.endswith("/"))
        archive.writestr(name.replace(".", "-copy."), archive.read(name))
    assert "put back the original" in extend_run(project / "run", 1.5, exit_status=2).stderr
