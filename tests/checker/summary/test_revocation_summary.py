"""The summary of a run whose silent leader was replaced by a rescuer, or lost its lease."""

import pytest
from support.recorded_runs import SETTINGS, record_run
from support.recording import Recording

from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.records.log import Lease
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.run_data import read_run
from orbital_rebalancer.results.log_summary import read_summary

pytestmark = pytest.mark.processes


def record_crash(tmp_path, further_settings):
    rows = [f"gs0,sat{index},0,9000,1e9" for index in range(3)]
    rows += [f"sat{first},sat{second},0,9000,1e9" for first, second in ((0, 1), (0, 2), (1, 2))]
    contacts, faults = tmp_path / "contacts.csv", tmp_path / "faults.csv"
    contacts.write_text("\n".join(["source,target,start_s,end_s,rate_bps", *rows]))
    faults.write_text("time_s,kind,target,duration_s\n20,crash,leader,9000\n")
    settings = {
        "constellation.contacts": contacts,
        "faults.schedule": faults,
        "data.skew": "iid",
        "training.aggregator": "orbit",
        "training.model": "mlp",
        "training.samples_per_round": 32,
        "training.tiles_per_s": 5,
        "training.horizon_s": 120,
        "planner.policy": "none",
    }
    defaults = {key: value for key, value in SETTINGS.items() if not key.startswith("ground.")}
    return record_run(tmp_path / "run", defaults | settings | further_settings)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return record_crash(tmp_path_factory.mktemp("rescued"), {})


@pytest.fixture(scope="module")
def revoked_directory(tmp_path_factory):
    """The lease lasts for four orbits, so it has expired when the probe is overdue."""
    return record_crash(tmp_path_factory.mktemp("revoked"), {"constellation.period_s": 5})


def test_revoked_leader_is_silent(revoked_directory):
    summary = read_summary(RunDirectory(revoked_directory))
    assert (summary["silenced_count"], len(summary["silent_satellites"])) == (1, 1)
    assert summary["recovery_s"] > 10 > summary["store_and_forward_s"]
    assert check_run(revoked_directory).violations == []


def test_replaced_leader_is_counted_as_silenced_and_missed(directory):
    summary = read_summary(RunDirectory(directory))
    assert (summary["silenced_count"], len(summary["silent_satellites"])) == (1, 1)
    assert summary["missed_update_count"] > 0
    assert check_run(directory).violations == []


@pytest.mark.parametrize("suspect", range(-1, 4))
def test_revocation_may_name_only_the_leader_as_a_suspect(revoked_directory, suspect):
    run = Recording.from_directory(revoked_directory)
    lease = run.find_record(Lease, lambda record: isinstance(record.suspect, int))
    run.edit_record(lease, suspect=suspect)
    messages = [violation.message for violation in run.check().violations]
    assert any("names the suspect" in message for message in messages) == (suspect != lease.suspect)


def test_wait_for_the_next_leader_counts_as_recovery(directory):
    summary = read_summary(RunDirectory(directory))
    assert summary["recovery_s"] > 10 > summary["store_and_forward_s"]
    (effect,) = list_fault_effects(read_run(RunDirectory(directory)))
    assert effect.added_s == pytest.approx(summary["recovery_s"])
