"""Runs of format 7 with a user's modules, a budget or disk faults continue."""

import json
import shutil

import pytest
from support.commands import run_command, run_json_command
from support.stored_projects import read_files, read_payloads, unpack_project

import orbital_rebalancer as orbital
from orbital_rebalancer.records.history import DiskDamaged, read_events

pytestmark = pytest.mark.processes

RUN_NAMES = [
    *(f"{name}-{end}" for name in ("modules", "budget", "disks") for end in ("killed", "stopped")),
    "lease-stopped",
]
EXTENSION = "--set=training.horizon_s=10000"


@pytest.fixture
def runs(tmp_path):
    return unpack_project("7-features", tmp_path) / "runs"


def resume_to_target(directory, *options):
    old_payloads = read_payloads(directory)
    summary = run_json_command("resume", directory, "--check", *options)
    assert summary["reached_target"]
    assert read_payloads(directory)[: len(old_payloads)] == old_payloads
    return summary


@pytest.mark.parametrize("name", RUN_NAMES)
def test_run_is_read_without_its_inputs_and_without_a_change(runs, name, tmp_path):
    directory = shutil.move(runs / name, tmp_path / "received")
    shutil.rmtree(runs.parent)
    files = read_files(directory)
    assert orbital.check(directory).violations == []
    run = orbital.open_run(directory)
    assert len(run.rounds) > 0
    if name.endswith("stopped"):
        assert run.summary == json.loads((directory / "summary.json").read_text())
    run_command("report", directory, "--output", tmp_path / "report.html")
    assert read_files(directory) == files


@pytest.mark.parametrize(("end", "options"), [("killed", []), ("stopped", [EXTENSION])])
def test_run_with_a_users_model_and_policy_resumes(runs, end, options):
    pytest.importorskip("torch")
    resume_to_target(runs / f"modules-{end}", *options)


def test_run_with_an_edited_module_is_refused(runs):
    pytest.importorskip("torch")
    path = runs.parent / "quota_policy.py"
    path.write_text(path.read_text().replace("8)", "9)"))
    files = read_files(runs)
    stderr = run_command("resume", runs / "modules-killed", exit_status=2).stderr
    assert "quota_policy.py has changed" in stderr
    assert read_files(runs) == files


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("budget-killed", []),
        ("budget-stopped", ["--set=training.energy_budget_wh=80"]),
        ("lease-stopped", [EXTENSION]),
    ],
)
def test_open_lease_continues_within_the_budget(runs, name, options):
    summary = resume_to_target(runs / name, *options)
    assert summary["energy_wh"] + summary["energy_after_target_wh"] <= 80


def test_budget_includes_the_energy_from_before_the_upgrade(runs):
    """The job has spent 23.9 Wh, and needs one more round of 1.6 Wh."""
    directory = runs / "budget-stopped"
    before_wh = json.loads((directory / "summary.json").read_text())["energy_wh"]
    options = "--set=training.energy_budget_wh=25.2", "--check"
    summary = run_json_command("resume", directory, *options, exit_status=3)
    assert before_wh <= summary["energy_wh"] <= 25.2
    assert orbital.check(directory).violations == []


@pytest.mark.parametrize(("end", "options"), [("killed", []), ("stopped", [EXTENSION])])
def test_each_disk_fault_strikes_once(runs, end, options):
    """The old copy for the stale_disk fault is from before the upgrade."""
    summary = resume_to_target(directory := runs / f"disks-{end}", *options)
    events = (event for path in directory.glob("history/*.jsonl") for event in read_events(path))
    damage = sorted((each.satellite, each.kind) for each in events if isinstance(each, DiskDamaged))
    assert damage == [(1, "wipe_disk"), (2, "corrupt_disk"), (3, "stale_disk"), (5, "wipe_disk")]
    assert (summary["fault_count"], summary["unscheduled_fault_count"]) == (4, 0)
    assert not summary["missing_tile_counts"]
