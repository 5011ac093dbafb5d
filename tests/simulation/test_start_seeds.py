"""Seeds of the start simulator, and one seeded bug for each rule of its oracle."""

import subprocess
import sys
from collections import Counter

import pytest
from msgspec.structs import replace

from orbital_rebalancer.protocol.start import decision as start_decision
from orbital_rebalancer.records.log import Continuation, decode_log_record
from orbital_rebalancer.records.log_head import LogHead
from orbital_rebalancer.runs import host_start, start_reader, stopped_log, stopping_limits
from orbital_rebalancer.runtime.hosts import log_monitor
from orbital_rebalancer.simulation.starts import actions, launcher, oracle, scheduler
from orbital_rebalancer.simulation.starts.seed import (
    FIRST_START_SEED,
    REAL_SEED_STRIDE,
    run_start_seed,
)
from orbital_rebalancer.storage import log_archive

RECORDED_SEEDS = [
    seed for seed in range(FIRST_START_SEED, FIRST_START_SEED + 1000) if seed % REAL_SEED_STRIDE
]


def do_nothing(*arguments):
    pass


@pytest.mark.simulated
def test_recorded_seeds_pass_and_reach_every_step():
    results = list(map(run_start_seed, RECORDED_SEEDS[:90]))
    assert {result.seed: result.failures for result in results if result.failures} == {}
    coverage = sum((result.coverage for result in results), Counter())
    steps = "Create Adopt CatchUp Fork Restore Reopen SetLimits Join End Publish Exit Wait"
    steps += " UploadResults"
    steps += " FetchArchive"
    assert [name for name in steps.split() if not coverage[f"decision.{name}"]] == []


@pytest.mark.simulated
@pytest.mark.parametrize("index", range(3))
def test_real_job_passes_the_checker(index):
    result = run_start_seed(FIRST_START_SEED + index * REAL_SEED_STRIDE)
    assert result.failures == []
    assert result.coverage["examined_events"] > 0


@pytest.mark.processes
@pytest.mark.parametrize("seed", ["8008031", "8003909"], ids=["concurrent", "repeated"])
def test_reopening_is_one_unique_entry(seed):
    """The seeds need the product's built-in scenario, which conftest.py replaces."""
    command = [sys.executable, "-m", "orbital_rebalancer.simulation", "--seeds", seed]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert "1 of 1 seeds passed" in process.stdout, process.stdout + process.stderr


@pytest.mark.simulated
def test_continuation_holds_its_limits_and_a_unique_leader_id(monkeypatch):
    """Unlike the two seeds above, this does not depend on the simulator's random draws."""
    original, continuations = oracle.Oracle._observe_append, []

    def observe_append(self, entries):
        if isinstance(record := decode_log_record(entries[-1].payload), Continuation):
            continuations.append((seed, record))
        original(self, entries)

    monkeypatch.setattr(oracle.Oracle, "_observe_append", observe_append)
    for seed in RECORDED_SEEDS[:30]:
        run_start_seed(seed)
    assert any(record.limits for _, record in continuations)
    leader_ids = {(seed, record.leader_id) for seed, record in continuations if record.leader_id}
    assert len(leader_ids) == len(continuations)


@pytest.mark.simulated
def test_seed_replays_exactly():
    for seed in RECORDED_SEEDS[:5]:
        assert run_start_seed(seed) == run_start_seed(seed)


def select_actions(patch, *names):
    """Make the states that reveal a bug frequent."""
    patch.setattr(actions, "ACTION_WEIGHTS", {})
    patch.setattr(actions, "FORKING_ACTION_WEIGHTS", dict.fromkeys(names, 1.0))


def compare_only_outcomes(patch):
    select_actions(patch, "roll_back_progress")
    patch.setattr(LogHead, "has_same_end", lambda self, other: self.outcome == other.outcome)


def join_under_stored_limits(patch):
    original = host_start.HostStart.join_job
    patch.setattr(
        host_start.HostStart,
        "join_job",
        lambda self, limits, *rest: original(self, self._position.stored_limits, *rest),
    )


def accept_lower_horizon(patch):
    patch.setattr(start_decision, "_refuse_lower_horizon", do_nothing)


def accept_spent_budget(patch):
    select_actions(patch, "set_limits")
    patch.setattr(stopping_limits, "validate_limits", do_nothing)


def enroll_without_witness(patch):
    select_actions(patch, "reuse_name")
    patch.setattr(start_reader, "request_enrollment", lambda *arguments: "granted")


def provision_replaced_host(patch):
    original = start_reader.StartReader._read_stored_state

    def read_stored_state(self, log, head, identity, position):
        state = original(self, log, head, identity, position)
        return state if position.length else replace(state, storage="new")

    patch.setattr(start_reader.StartReader, "_read_stored_state", read_stored_state)


def keep_summary_of_reopened_job(patch):
    patch.setattr(host_start, "remove_summary", do_nothing)


def exit_without_comparing_the_log(patch):
    select_actions(patch, "roll_back_progress")
    original = start_decision._find_exit
    patch.setattr(
        start_decision,
        "_find_exit",
        lambda position, log, command: original(position, replace(log, storage="absent"), command),
    )


def keep_directory_of_refused_launch(patch):
    select_actions(patch, "reuse_name")
    patch.setattr(host_start, "remove_unstarted_run", do_nothing)


def grant_no_enrollment(patch):
    for module in start_reader, log_monitor:
        patch.setattr(module, "grant_enrollments", do_nothing)


def never_restore_log(patch):
    patch.setattr(host_start.HostStart, "restore_log", do_nothing)


def trim_without_the_other_hosts(patch):
    select_actions(patch, "stop_hosts", "resume_hosts")
    patch.setattr(launcher, "COMPACTION_PROBABILITIES", [0.5])
    original = log_archive.archive_entries
    patch.setattr(log_archive, "_read_lengths", lambda log: {})
    patch.setattr(
        log_archive,
        "archive_entries",
        lambda log, *rest: (original(log, *rest), log.trim_entries(rest[-1] - 1, {})),
    )


def join_without_archive(patch):
    select_actions(patch, "empty_host", "extend_horizon")
    patch.setattr(launcher, "COMPACTION_PROBABILITIES", [1.0])
    patch.setattr(log_archive, "is_archive_current", lambda log: True)
    patch.setattr(log_archive, "exchange_entries", do_nothing)
    patch.setattr(stopped_log.StoppedLog, "verify_log", do_nothing)


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("apply_bug", "expected_text"),
    [
        (compare_only_outcomes, "rollback: a log of"),
        (join_under_stored_limits, "limits: satellites run under"),
        (accept_lower_horizon, "limits: the horizon of"),
        (accept_spent_budget, "is below the charged"),
        (enroll_without_witness, "identity: a directory takes part"),
        (provision_replaced_host, "provision: "),
        (keep_summary_of_reopened_job, "summary: the log file grows"),
        (exit_without_comparing_the_log, "summary: the summary is of"),
        (keep_directory_of_refused_launch, "refusal: scenario.toml has changed"),
        (grant_no_enrollment, "completion: host"),
        (never_restore_log, "livelock"),
        (trim_without_the_other_hosts, "entries leave, but hosts had"),
        (join_without_archive, "trimming: a host without the trimmed entries"),
    ],
)
def test_oracle_reports_seeded_bug(monkeypatch, apply_bug, expected_text):
    monkeypatch.setattr(scheduler, "MAX_STEP_COUNT", 20_000)  # Several bugs also cause livelocks.
    apply_bug(monkeypatch)
    failures = (failure for seed in RECORDED_SEEDS for failure in run_start_seed(seed).failures)
    assert any(expected_text in failure for failure in failures)
