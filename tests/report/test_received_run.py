"""Reading someone else's run executes none of its code, and uses no file outside it."""

import json
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest
from PIL import Image
from support.commands import QUICK_OPTIONS, run_command
from support.paths import REPOSITORY_ROOT

import orbital_rebalancer as orbital
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.output_files import write_output
from orbital_rebalancer.report.writer import write_report
from orbital_rebalancer.results.status import read_status

pytestmark = pytest.mark.processes

READER = """
import sys
import orbital_rebalancer as orbital
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.baselines import predict_baseline, rebuild_world

directory = RunDirectory(orbital.open_run(sys.argv[1]).directory)
path = list(sys.path)
predict_baseline(directory, rebuild_world(directory), "none")
assert sys.path == path, sys.path
"""


@pytest.fixture
def received_run(fault_run, tmp_path):
    ignored = shutil.ignore_patterns("report*")
    return shutil.copytree(fault_run, tmp_path / "received", ignore=ignored)


def test_report_does_not_import_the_algorithm(tmp_path):
    source = (REPOSITORY_ROOT / "examples/custom_algorithm.py").read_text()
    marker_path = tmp_path / "imported"
    (tmp_path / "marked.py").write_text(f"{source}\nopen({str(marker_path)!r}, 'w').close()\n")
    options = ["--set=training.algorithm=marked:fedyogi", "--set=training.horizon_s=5"]
    run_command("run", *QUICK_OPTIONS, *options, "--output=run", cwd=tmp_path, exit_status=3)
    marker_path.unlink()
    run_command("report", tmp_path / "run")
    assert not marker_path.exists()
    assert "training.algorithm is an import path" in (tmp_path / "run/report.html").read_text()


def test_baseline_does_not_add_the_runs_directories_to_the_import_path(received_run):
    path = received_run / "scenario.toml"
    text = path.read_text().replace('model = "patch_cnn"', 'model = "received:build_model"')
    assert "received:build_model" in text
    path.unlink()
    path.write_text(text)
    subprocess.run([sys.executable, "-c", READER, received_run], check=True, cwd=received_run)


@pytest.mark.parametrize(
    ("name", "target"),
    [
        ("report.html", "own/model.safetensors"),
        ("report.html", "own/absent.html"),
        ("report-files", "own"),
        ("report-files/rounds.csv", "own/rounds.csv"),
    ],
)
def test_report_follows_no_link_in_the_run(received_run, name, target):
    own_run = shutil.copytree(received_run, received_run.with_name("own"))
    files = {path: path.read_bytes() for path in own_run.glob("*.*")}
    (received_run / name).parent.mkdir(exist_ok=True)
    (received_run / name).symlink_to(received_run.parent / target)
    with pytest.raises(InputError, match="symbolic link"):
        write_report(received_run, figure_format="svg")
    assert {path: path.read_bytes() for path in own_run.glob("*.*")} == files


READERS = {
    "report": write_report,
    "status": read_status,
    "events": lambda path: list(orbital.read_events(path)),
    "check": orbital.check,
    "open_run": orbital.open_run,
}


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("name", ["summary.json", "history", "satellites/0/segment-0.tiles"])
def test_reader_follows_no_link_out_of_the_run(received_run, reader, name):
    (received_run / name).rename(outside_path := received_run.with_name("outside"))
    (received_run / name).symlink_to(outside_path)
    with pytest.raises(InputError, match=f"{name} is a symbolic link"):
        READERS[reader](received_run)


def test_pipe_in_a_run_is_refused(received_run):
    os.mkfifo(received_run / "history/pipe")
    with pytest.raises(InputError, match="pipe is a device, pipe or socket"):
        read_status(received_run)


def test_run_may_lie_behind_a_link_and_have_links_within_it(received_run):
    (received_run / "latest.json").symlink_to("summary.json")
    (path := received_run.with_name("link")).symlink_to(received_run)
    assert read_status(path)["state"] == "finished"


@pytest.mark.parametrize("reader", ["report", "status", "events"])
@pytest.mark.parametrize("is_linked", [False, True])
def test_grid_reads_no_run_outside_it(comparison, tmp_path, reader, is_linked):
    ignored = shutil.ignore_patterns("report*")
    directory = shutil.copytree(comparison, tmp_path / "grid", ignore=ignored)
    manifest = json.loads((directory / "experiment.json").read_text())
    (path := directory / "runs" / manifest["cells"][0]["run_id"]).rename(tmp_path / "other")
    if is_linked:
        path.symlink_to(tmp_path / "other")
    else:
        manifest["cells"][0]["run_id"] = "../../other"
        (directory / "experiment.json").write_text(json.dumps(manifest))
    with pytest.raises(InputError, match="symbolic link" if is_linked else "run_id = "):
        READERS[reader](directory)


def test_output_follows_no_link_at_a_predictable_temporary_path(tmp_path):
    (own_path := tmp_path / "own.txt").write_text("own")
    with write_output(tmp_path / "table.csv") as first_path:
        first_path.touch()
    first_path.symlink_to(own_path)
    with write_output(tmp_path / "table.csv") as temporary_path:
        temporary_path.write_text("output")
    assert own_path.read_text() == "own"


def test_label_of_a_grid_cannot_name_a_file_outside_it(comparison, tmp_path):
    ignored = shutil.ignore_patterns("report*")
    directory = shutil.copytree(comparison, tmp_path / "grid", ignore=ignored)
    manifest = json.loads((directory / "experiment.json").read_text()) | {"kind": "sweep"}
    for index, cell in enumerate(manifest["cells"]):
        cell["labels"] = {"/../../../outside": index, "seed": 0}
    (directory / "experiment.json").write_text(json.dumps(manifest))
    with pytest.raises(InputError, match="outside"):
        write_report(directory, figure_format="svg")
    assert list(tmp_path.iterdir()) == [directory]


@pytest.mark.parametrize("name", ["model.safetensors", "rounds.csv", "transfers.csv"])
def test_plan_does_not_overwrite_the_result_of_a_run(received_run, name):
    content = (received_run / name).read_bytes()
    run_command("plan", *QUICK_OPTIONS, "--output", received_run / name, exit_status=2)
    assert (received_run / name).read_bytes() == content


def test_report_does_not_overwrite_a_run_in_its_export_directory(received_run):
    directory = received_run.rename(received_run.with_name("page-files"))
    content = (directory / "rounds.csv").read_bytes()
    with pytest.raises(InputError, match="is a run or a grid"):
        write_report(directory, directory.with_name("page.html"), "svg")
    assert (directory / "rounds.csv").read_bytes() == content


@pytest.mark.parametrize(
    ("arguments", "name", "header"),
    [
        (["report", ".", "--figures=svg"], "report-files/battery.csv", "satellite"),
        (["plan", *QUICK_OPTIONS, "--output=a.csv"], "a.csv", "source,target,class,tile_count"),
        (["predict", ".", "a.png", "--output=a.csv"], "a.csv", "path,class_name,probability"),
    ],
)
def test_output_of_the_previous_release_is_replaced_unless_edited(
    received_run, arguments, name, header
):
    Image.new("RGB", (32, 32)).save(received_run / "a.png")
    path, text = received_run / name, f"{header}\nearlier\n"
    with write_output(path) as temporary_path:  # The marker of 0.3.0 names no command.
        temporary_path.write_text(text)
    path.write_text(f"{text}edited\n")
    run_command(*arguments, cwd=received_run, exit_status=2)
    assert path.read_text() == f"{text}edited\n"
    path.write_text(text)
    run_command(*arguments, cwd=received_run)
    assert "earlier" not in path.read_text().splitlines()


def test_run_with_a_malformed_log_gets_a_page_with_the_violation(received_run):
    with closing(sqlite3.connect(received_run / "commit-log.sqlite")) as connection, connection:
        connection.execute("UPDATE entries SET payload = zeroblob(16) WHERE rowid = 5")
    html = write_report(received_run).read_text()
    assert "Records unreadable · Check violated" in html
    assert "The results are omitted" in html
