"""A run is reused only while the files and variables that its code read are unchanged."""

import glob
import importlib.metadata
import importlib.util
import os
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest
from support.commands import QUICK_OPTIONS, run_json_command

from orbital_rebalancer.experiments import read_files
from orbital_rebalancer.scenario.loader import load_scenario


def load_project():
    return load_scenario(None, {"planner.policy": "study_policy:compute_demand"})


@pytest.fixture(autouse=True)
def enter_project(tmp_path, monkeypatch):
    (tmp_path / "study/code").mkdir(parents=True)
    monkeypatch.chdir(tmp_path / "study/code")
    monkeypatch.setattr(sys, "path", list(sys.path))
    Path("study_policy.py").write_text("import study_constants")
    Path("study_constants.py").write_text("FLOOR_VARIABLE = 'STUDY_FLOOR'")
    for name in ("floor.txt", "../shared.txt"):
        Path(name).write_text("5")


def record_reads(read):
    """Return a function that says whether the recorded files are unchanged."""
    scenario = load_project()
    with read_files.record_read_files(scenario, Path("run").absolute()) as hashes:
        read()
    roots = read_files.list_roots(scenario)
    return lambda: read_files.are_files_unchanged(hashes, roots, load_project())


@pytest.mark.parametrize(
    "read",
    [
        lambda: Path("floor.txt").read_text(),
        lambda: np.memmap("floor.txt", np.uint8),
        lambda: open("floor.txt", "a+").close(),
    ],
)
def test_file_counts_in_every_mode_that_reads(read):
    is_unchanged = record_reads(read)
    assert is_unchanged()
    Path("floor.txt").write_text("7")
    assert not is_unchanged()


@pytest.mark.parametrize(
    "list_images",
    [
        lambda: list(Path("images").glob("*/*.jpg")),
        lambda: glob.glob("images/**", recursive=True),
        lambda: list(os.walk(".")),
        lambda: os.listdir(b"images/forest"),
    ],
)
def test_names_in_a_listed_directory_count(list_images):
    Path("images/forest").mkdir(parents=True)
    is_unchanged = record_reads(list_images)
    assert is_unchanged()
    Path("images/forest/1.jpg").touch()
    assert not is_unchanged()


def test_listing_of_imports_the_grid_and_temporary_directories_does_not_count():
    scenario, grid_directory = load_project(), Path("grid").absolute()
    (run_directory := grid_directory / "runs/run").mkdir(parents=True)
    sys.path.insert(0, os.getcwd())
    with read_files.record_read_files(scenario, run_directory, grid_directory) as hashes:
        importlib.invalidate_caches()
        importlib.util.find_spec("absent_module")
        list(importlib.metadata.distributions(name="absent-distribution"))
        list(os.walk("grid"))
        with tempfile.TemporaryDirectory() as directory:
            os.listdir(directory)
    assert [path for path in hashes if path == directory or os.path.isdir(path)] == []


def test_file_in_shared_memory_counts():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        (path := Path(directory, "floor.txt")).write_text("5")
        is_unchanged = record_reads(path.read_text)
        assert is_unchanged()
        path.write_text("7")
        assert not is_unchanged()


def test_configuration_file_counts_unless_it_describes_the_machine():
    with read_files.record_read_files(load_project(), Path("run").absolute()) as hashes:
        for name in ("/etc/study/floor.txt", "/etc/machine-id"):
            sys.audit("open", name, "r", os.O_RDONLY)
    assert list(hashes) == ["/etc/study/floor.txt"]


def test_file_counts_as_it_was_when_it_was_opened():
    def read_and_edit():
        Path("floor.txt").read_text()
        Path("floor.txt").write_text("20")

    assert not record_reads(read_and_edit)()


def test_run_that_read_two_versions_is_never_reused():
    def read_two_versions():
        for text in ("20", "5"):
            Path("floor.txt").read_text()
            Path("new.txt").write_text(text)
            Path("new.txt").replace("floor.txt")

    assert not record_reads(read_two_versions)()


def test_absent_file_counts_and_a_temporary_one_does_not():
    def read():
        Path("temporary.txt").write_text("1")
        Path("temporary.txt").read_text()
        Path("temporary.txt").unlink()
        with pytest.raises(FileNotFoundError):
            Path("optional.txt").read_text()

    is_unchanged = record_reads(read)
    assert is_unchanged()
    Path("optional.txt").write_text("1")
    assert not is_unchanged()


@pytest.mark.parametrize("name", ["floor.txt", "../shared.txt"])
@pytest.mark.parametrize("keeps_original", [False, True])
def test_copied_project_is_compared_with_its_own_files(name, keeps_original, tmp_path):
    is_unchanged = record_reads(Path(name).absolute().read_text)
    os.chdir(shutil.copytree(tmp_path / "study", tmp_path / "copy") / "code")
    if not keeps_original:
        shutil.rmtree(tmp_path / "study")
    assert is_unchanged()
    Path(name).write_text("20")
    assert not is_unchanged()


@pytest.mark.parametrize("name", ["STUDY_FLOOR", "STUDY_CEILING"])
def test_variable_counts_in_any_module_that_names_it(name, monkeypatch):
    Path("dynamic.py").write_text("NAMES = ['STUDY_WIDTH','STUDY_CEILING']")
    hashes = read_files.hash_environment(load_project(), ["dynamic.py"], os.environ)
    assert read_files.is_environment_unchanged(hashes)
    monkeypatch.setenv(name, "20")
    assert not read_files.is_environment_unchanged(hashes)


@pytest.mark.processes
def test_pilot_follows_a_file_that_the_model_reads(monkeypatch, tmp_path):
    Path("width_model.py").write_text(
        "from torch import nn\n"
        "def build_model(class_count):\n"
        "    width = int(open('floor.txt').read())\n"
        "    layers = nn.LazyLinear(width), nn.ReLU(), nn.Linear(width, class_count)\n"
        "    return nn.Sequential(nn.Flatten(), *layers)\n"
    )

    def predict_round_count(width, cache_name):
        Path("floor.txt").write_text(str(width))
        monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path / cache_name))
        options = [*QUICK_OPTIONS, "--set=training.model=width_model:build_model"]
        return run_json_command("plan", *options, "--policy=none")["predicted_round_count"]

    predict_round_count(4, "used")
    assert predict_round_count(32, "used") == predict_round_count(32, "empty")


def test_parent_path_behind_a_link_names_the_file_that_was_read(tmp_path):
    (tmp_path / "link").symlink_to("study/code")
    is_unchanged = record_reads((tmp_path / "link/../shared.txt").read_text)
    assert is_unchanged()
    Path("../shared.txt").write_text("20")
    assert not is_unchanged()


@pytest.mark.parametrize("name", ["../../disk", "link"])
@pytest.mark.parametrize("is_cache", [False, True])
def test_own_files_do_not_count_under_any_path(name, is_cache, tmp_path, monkeypatch):
    (tmp_path / "disk").mkdir()
    (tmp_path / "disk/log").write_text("1")
    Path("link").symlink_to(tmp_path / "disk")
    if is_cache:
        monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", name)
    run_directory = Path("run" if is_cache else name).absolute()
    with read_files.record_read_files(load_project(), run_directory) as hashes:
        for directory in (Path(name), tmp_path / "disk"):
            (directory / "log").read_text()
    assert hashes == {}


@pytest.mark.parametrize("module_name", ["installed_study", "installed_study.policy"])
def test_data_file_of_an_installed_package_counts_unless_it_is_a_library(module_name, tmp_path):
    site_directory = tmp_path / "site-packages"
    paths = [site_directory / name / "floor.txt" for name in ("installed_study", "library")]
    for path in paths:
        path.parent.mkdir(parents=True)
        for name in (path.name, "__init__.py", "policy.py"):
            path.with_name(name).write_text("import library")
    sys.path.append(str(site_directory))
    scenario = load_scenario(None, {"planner.policy": f"{module_name}:compute_demand"})
    with read_files.record_read_files(scenario, Path("run").absolute()) as hashes:
        for path in paths:
            path.read_text()
    assert list(hashes) == [str(paths[0])]
