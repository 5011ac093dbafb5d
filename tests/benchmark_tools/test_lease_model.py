"""The model checker in benchmarks/ accepts the rules of a lease, and needs each clause."""

import subprocess
import sys

import pytest
from support.paths import REPOSITORY_ROOT

pytestmark = pytest.mark.processes

MODEL_DIRECTORY = REPOSITORY_ROOT / "benchmarks" / "lease_model"
WALK_BOUNDS = "satellite_count=5 standby_count=2 plan_count=8 message_count=10 fault_count=2"
CLAUSES = """
    takeover_without_standbys confirmed_dismissal standby_confirms ordered_dismissal
    used_appointment final_resignation unconfirmed_leadership_transfer old_disk rescue
    silence_keeps_lease rescuer_without_standbys probation lesser_stops rank_expiry
    loser_keeps_state abandoned_fork_stops meter named_checkpoint published_model uplink_fallback
    proof_of_life uplink_outlasts_timeout separate_sums separate_handoffs lease_entry
    repeated_entries pooled_entries newer_checkpoint reordering reordering_streak reordering_timeout
    newest_heartbeat named_branch commit_reviews_watch heartbeat_per_fork abandoned_fork_yields
    repeated_uplink refused_probe refusal_keeps_lease disconnected_rescuer refusing_gateways
    repeated_refusal probe_rotation own_probation heard_probation probation_timeout
    busy_rescuer_answers committed_suspects
""".split()  # noqa: SIM905


def run_model(*arguments):
    command = [sys.executable, "-B", MODEL_DIRECTORY, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_each_removed_clause_has_a_counterexample():
    assert run_model("ablate", *CLAUSES).count("  => ") == len(CLAUSES)


@pytest.mark.parametrize(
    "command",
    [
        f"walk roles {WALK_BOUNDS} rescue_count=2 walk_count=2000",
        "search roles plan_count=2 message_count=1",
        "search supply satellite_count=2",
        "search chain plan_count=1",
        "search reports plan_count=4",
        "search watch plan_count=5",
        "search probes fault_count=2",
        "search probations plan_count=14 rescue_count=3",
    ],
)
def test_full_rules_have_no_counterexample(command):
    assert "no violation" in run_model(*command.split())
