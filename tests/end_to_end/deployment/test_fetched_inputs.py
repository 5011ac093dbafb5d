"""A host gets the files that its inputs/ lacks from the job's other hosts."""

import shutil
import signal

import pytest
from support.commands import wait_until
from support.host_projects import write_project
from support.launchers import HOST_COUNT, get_outcome, stop_launchers
from support.user_projects import ALGORITHM, EDITED_MODULE

from orbital_rebalancer.jobs.snapshot.manifest import list_damaged_files, read_manifest
from orbital_rebalancer.records.run_directory import RunDirectory

SETTINGS = {"cluster.failure_timeout_s": 30}


@pytest.fixture
def settings(tmp_path):
    """Adds an input file that has no effect on the result."""
    (path := tmp_path / "overrides.csv").write_text("satellite,tiles_per_s\nsat2,4\n")
    return SETTINGS | {"constellation.overrides": path}


def interrupt_job(start_host, settings, environment=None):
    launchers = [start_host(i, settings, environment, is_gated=True) for i in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    return [launcher.directory for launcher in launchers]


def test_host_fetches_its_damaged_files(start_host, resume_host, settings, reference):
    directories = interrupt_job(start_host, settings)
    settings["constellation.overrides"].unlink()
    damaged = RunDirectory(directories[2])
    manifest = read_manifest(damaged)
    (damaged.inputs / manifest.file_names["training images"]).unlink()
    (path := damaged.inputs / manifest.file_names["constellation"]).unlink()
    path.write_bytes(b"damaged")
    launchers = list(map(resume_host, directories))
    summary = launchers[0].wait()
    for launcher in launchers[1:]:
        launcher.wait()
    assert get_outcome(summary) == get_outcome(reference)
    assert str(path) in launchers[2].read_stderr()
    assert not list_damaged_files(damaged, manifest)


def test_empty_host_joins_without_the_originals(start_host, resume_host, settings, tmp_path):
    environment = write_project(tmp_path / "code", 1, ALGORITHM)
    settings |= {"training.algorithm": "entry:algorithm", "training.horizon_s": 400}
    directories = interrupt_job(start_host, settings, environment)
    manifest = read_manifest(RunDirectory(directories[2]))
    shutil.rmtree(directories[2])
    settings["constellation.overrides"].unlink()
    (tmp_path / "code/entry.py").write_text(EDITED_MODULE)
    others = list(map(resume_host, directories[:2]))
    (replacement := start_host(2, settings, environment)).wait()
    others[1].wait()
    assert "entry.py (module) has been modified" in replacement.read_stderr()
    assert read_manifest(RunDirectory(directories[2])).file_names == manifest.file_names
    assert (directories[2] / "progress.json").exists()


def test_empty_host_without_the_modules_waits_for_a_resume(start_host, resume_host, tmp_path):
    environment = write_project(tmp_path / "code", 1, ALGORITHM)
    settings = SETTINGS | {"training.algorithm": "entry:algorithm", "training.horizon_s": 400}
    directories = interrupt_job(start_host, settings, environment)
    shutil.rmtree(directories[2])
    (tmp_path / "code/entry.py").unlink()
    replacement = start_host(2, settings, environment)

    def is_waiting():
        assert replacement.process.poll() is None, replacement.read_stderr()
        return "Waiting for another host" in replacement.read_stderr()

    wait_until(is_waiting)
    others = list(map(resume_host, directories[:2]))
    replacement.wait()
    others[1].wait()
    assert "entry.py (module) is missing" in replacement.read_stderr()
