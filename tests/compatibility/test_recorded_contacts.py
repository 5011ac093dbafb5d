"""A stored run continues on its recorded contacts, although its table now has another origin."""

import tarfile
from pathlib import Path

import pytest
from cli_runner import run_command, run_json_command


@pytest.fixture
def project(tmp_path):
    with tarfile.open(Path(__file__).with_name("version-3-ion.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "project"


def test_run_is_extended_on_its_recorded_contacts(project):
    directory = project / "run"
    contacts = (directory / "contacts-v2.bin").read_bytes()
    round_count = run_json_command("status", directory)["round_count"]
    for horizon_s in (80, 120):
        option = f"--set=training.horizon_s={horizon_s}"
        summary = run_json_command("resume", directory, option, exit_status=3)
        assert summary["round_count"] > round_count
        round_count = summary["round_count"]
    assert run_json_command("check", directory)["verdict"] == "passed"
    assert (directory / "contacts-v2.bin").read_bytes() == contacts


def test_edited_table_is_still_refused(project):
    path = project / "plan.ionrc"
    path.write_text(path.read_text().replace("125000000", "125"))
    process = run_command("resume", project / "run", "--set=training.horizon_s=80", exit_status=2)
    assert "plan.ionrc" in process.stderr
