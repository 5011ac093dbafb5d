"""A run continues from inputs/, whatever has happened to the originals."""

import json
import shutil

import numpy as np
import pytest
import safetensors.numpy
from PIL import Image
from support.commands import run_command
from support.element_sets import RECORD
from support.user_projects import ALGORITHM, extend_copy, extend_run
from support.user_projects import write_project as write_module_project

from orbital_rebalancer.jobs.snapshot.manifest import read_manifest
from orbital_rebalancer.records.run_directory import RunDirectory

pytestmark = pytest.mark.processes

SECRET = b"a secret that the job does not need"
SCENARIO = """
input_files = ["settings.json", "assets"]
[constellation]
elements = "fleet.json"
contacts = "contacts.csv"
sunlight = "sunlight.csv"
overrides = "overrides.csv"
[data]
source = "images"
tile_size = 8
tile_bytes = 1e4
label_counts = "counts.csv"
[training]
algorithm = "entry:algorithm"
aggregator = "ground"
model_bytes = 1e5
samples_per_round = 16
tiles_per_s = 8
target_accuracy = 0.9
stop_on_plateau = false
horizon_s = 5
[planner]
pilot = false
policy = "table:moves.csv"
[faults]
schedule = "faults.csv"
"""
ENTRY = f"""
import glob, json, os, pathlib, pkgutil, numpy as np, safetensors.numpy
import orbital_rebalancer

ROOT = pathlib.Path(__file__).parent
if marker_path := os.environ.get("IMPORT_MARKER"):
    open(marker_path, "w").close()
assert (ROOT / "settings.json").is_file()
asset_paths = [ROOT / "assets/a.txt", ROOT / "assets/b.safetensors"]
assert sorted((ROOT / "assets").glob("[!.]*")) == asset_paths
assert list((ROOT / "assets").glob("a.txt")) == asset_paths[:1]
assert set((ROOT / "assets").iterdir()) >= set(asset_paths)
assert set(map(pathlib.Path, os.scandir(ROOT / "assets"))) >= set(asset_paths)
assert glob.glob(str(asset_paths[0])) and os.access(asset_paths[0], os.R_OK)
assert pkgutil.get_data(__name__, "assets/a.txt") == b"3"
assert np.loadtxt(ROOT / "assets/a.txt") == 3
assert safetensors.numpy.load_file(ROOT / "assets/b.safetensors")["value"] == 4
stored_path = orbital_rebalancer.get_input_path(ROOT / "assets/a.txt")
assert stored_path.name == "a.txt" and os.read(os.open(stored_path, os.O_RDONLY), 9) == b"3"
if os.environ.get("READER") == "descriptor":
    os.open(ROOT / "settings.json", os.O_RDONLY)
if os.environ.get("READER") == "memmap":
    np.memmap(ROOT / "settings.json")
{ALGORITHM.replace("0.05", 'json.loads((ROOT / "settings.json").read_text())')}
"""
TEXT_FILES = {
    "scenario.toml": SCENARIO,
    "entry.py": ENTRY,
    "settings.json": "0.05",
    "assets/a.txt": "3",
    "fleet.json": json.dumps(
        [
            RECORD | {"OBJECT_NAME": name, "NORAD_CAT_ID": index, "MEAN_ANOMALY": index}
            for index, name in enumerate(["alpha", "beta", "unused"], 1)
        ]
    ),
    "contacts.csv": "source,target,start_s,end_s,rate_bps\n"
    "gs0,alpha,0,900,1e7\ngs0,beta,0,900,1e7\nalpha,beta,0,900,1e7\n",
    "sunlight.csv": "satellite,start_s,end_s\nalpha,0,90000\nbeta,0,80000\n",
    "overrides.csv": "satellite,tiles_per_s\nbeta,5\n",
    "counts.csv": "satellite,first,second\nalpha,60,0\nbeta,0,60\n",
    "moves.csv": "source,target,class,tile_count\nalpha,beta,first,20\n",
    "faults.csv": "time_s,kind,target,duration_s\n9,pause,beta,2\n",
}
HORIZON_S = 20


def write_project(directory):
    rng = np.random.default_rng(0)
    for name in ("assets", "images/first", "images/second"):
        (directory / name).mkdir(parents=True)
    for index in range(80):
        image = Image.fromarray(rng.integers(0, 256, (16, 16, 3), np.uint8))
        image.save(directory / "images" / ("first", "second")[index % 2] / f"{index}.png")
    for name, text in TEXT_FILES.items():
        (directory / name).write_text(text)
    safetensors.numpy.save_file({"value": np.array([4])}, directory / "assets/b.safetensors")
    for name in ("secret", "credentials.py", "assets/.env"):
        (directory / name).write_bytes(b"# " + SECRET)


@pytest.fixture(scope="module")
def stopped_project(tmp_path_factory):
    """A project whose run starts from the model of another, and that run's outcome if extended."""
    write_project(project := tmp_path_factory.mktemp("stored") / "project")
    arguments = "run", project / "scenario.toml", "--output"
    run_command(*arguments, project / "first", exit_status=3)
    shutil.copy(project / "first/model.safetensors", project)
    shutil.rmtree(project / "first")
    option = f"--set=training.initial_model={project}/model.safetensors"
    run_command(*arguments, project / "run", option, exit_status=3)
    expected = extend_copy(project / "run", HORIZON_S)
    assert expected[0] != json.loads((project / "run/summary.json").read_text())["model_sha256"]
    assert expected[2] == 20
    return project.rename(project.with_name("renamed")), expected


@pytest.fixture
def project(stopped_project, tmp_path):
    return shutil.copytree(stopped_project[0], tmp_path / "project")


@pytest.fixture
def expected(stopped_project):
    return stopped_project[1]


def list_originals(project):
    names = {*TEXT_FILES, "assets", "images", "model.safetensors"} - {
        "assets/a.txt",
        "scenario.toml",
    }
    return [project / name for name in sorted(names)]


def get_stored_path(project, role):
    return project / "run/inputs" / read_manifest(RunDirectory(project / "run")).file_names[role]


def damage_file(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.unlink()
    path.write_bytes(content)


def test_run_resumes_without_any_original(project, expected, tmp_path):
    directory, originals = (project / "run").rename(tmp_path / "run"), list_originals(project)
    shutil.rmtree(project)
    outcome, stderr = extend_run(directory, HORIZON_S)
    assert outcome == expected
    assert stderr.count(" is missing") == len(originals)


def test_resume_names_each_edited_original_and_parses_none(project, expected):
    for path in list_originals(project):
        (path / "added.png" if path.is_dir() else path).write_text("raise SystemExit(9)")
    outcome, stderr = extend_run(project / "run", HORIZON_S)
    assert outcome == expected
    for path in list_originals(project):
        assert f"\n  {path} (" in stderr


@pytest.mark.parametrize("reader", ["descriptor", "memmap"])
def test_edited_file_that_cannot_be_redirected_stops_the_run(project, monkeypatch, reader):
    monkeypatch.setenv("READER", reader)
    (project / "settings.json").write_text("0.5")
    process = run_command("resume", project / "run", "--set=training.horizon_s=9", exit_status=2)
    assert f"{project}/settings.json has changed since the first start" in process.stderr


def test_snapshot_has_no_unneeded_file_and_no_link_to_an_original(stopped_project):
    project = stopped_project[0]
    stored_paths = list((project / "run/inputs").iterdir())
    assert not any(SECRET in path.read_bytes() or path.is_symlink() for path in stored_paths)
    original_inodes = {path.stat().st_ino for path in project.rglob("*") if "run" not in path.parts}
    assert original_inodes.isdisjoint(path.stat().st_ino for path in stored_paths)


def test_only_resume_imports_the_stored_code(project, tmp_path, monkeypatch):
    monkeypatch.setenv("IMPORT_MARKER", str(marker_path := tmp_path / "imported"))
    directory = (project / "run").rename(tmp_path / "run")
    shutil.rmtree(project)
    for command in ("status", "check", "report"):
        run_command(command, directory)
    assert not marker_path.exists()
    assert "without geography" not in (directory / "report.html").read_text()
    extend_run(directory, HORIZON_S)
    assert marker_path.exists()


@pytest.mark.parametrize("role", ["training images", "manifest"])
def test_damaged_file_is_named_and_restored_only_from_unchanged_originals(project, expected, role):
    is_manifest = role == "manifest"
    path = project / "run/inputs/manifest.json" if is_manifest else get_stored_path(project, role)
    damage_file(path)
    added_path = project / "images/first/added.png"
    Image.new("RGB", (16, 16), "red").save(added_path)
    process = run_command("resume", project / "run", "--set=training.horizon_s=9", exit_status=2)
    assert str(path) in process.stderr
    assert "damaged" in process.stderr
    added_path.unlink()
    outcome, stderr = extend_run(project / "run", HORIZON_S)
    assert outcome == expected
    assert "has been restored" in stderr


def test_damaged_copy_is_restored_although_other_originals_are_gone(project, expected):
    [source] = read_manifest(RunDirectory(project / "run")).code.sources
    damage_file(project / "run/inputs" / source.file_name)
    get_stored_path(project, "initial model").unlink()
    shutil.rmtree(project / "images")
    outcome, stderr = extend_run(project / "run", HORIZON_S)
    assert outcome == expected
    assert f"{source.file_name} ({source.path})" in stderr


def test_edited_setting_in_the_run_directory_is_refused(project):
    text = (path := project / "run/scenario.toml").read_text()
    path.unlink()
    path.write_text(text.replace("seed = 0", "seed = 5", 1))
    process = run_command("resume", project / "run", "--set=training.horizon_s=9", exit_status=2)
    assert "seed was 0 and is 5" in process.stderr


def test_declared_directory_may_contain_the_run_and_lie_behind_a_link(tmp_path):
    (real_directory := tmp_path / "real").mkdir()
    (directory := tmp_path / "link").symlink_to(real_directory)
    arguments = write_module_project(directory, "")
    expression = "float(pathlib.Path(__file__).resolve().with_name('rate.txt').read_text())"
    (directory / "entry.py").write_text("import pathlib" + ALGORITHM.replace("0.05", expression))
    (directory / "rate.txt").write_text("0.05")
    run_command("run", *arguments, f'--set=input_files=["{directory}"]', exit_status=3)
    expected = extend_run(shutil.copytree(directory / "output", tmp_path / "copy"))[0]
    (directory / "rate.txt").write_text("edited")
    assert extend_run(directory / "output")[0] == expected
