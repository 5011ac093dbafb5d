"""Open bugs in steps that the manual describes."""

import contextlib
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace
from support.commands import TIMEOUT_S
from support.etcd import SECRET, read_payloads, require_etcd
from support.known_issues import guard_setup, is_refused, mark_known_issue
from support.paths import REPOSITORY_ROOT
from support.table_jobs import RING_JOB, run_scenario

from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import build_job
from orbital_rebalancer.jobs.stored_job_checks import require_continuable_job
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.storage.commit_log import LogTrimmedError
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.storage.log_archive import archive_entries, exchange_entries
from orbital_rebalancer.storage.sqlite_log import SqliteLog, copy_log

pytestmark = pytest.mark.processes


@mark_known_issue("the example calls resume whenever the run directory exists")
def test_tensorboard_example_starts_after_an_early_interrupt(tmp_path):
    pytest.importorskip("tensorboard")
    (tmp_path / "run").mkdir()
    (tmp_path / "run/run.lock").touch()
    command = [sys.executable, REPOSITORY_ROOT / "examples/track_tensorboard.py", "run", "logs"]
    command.append("training.target_accuracy=0.5")
    process = subprocess.run(
        command, cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    with guard_setup():
        assert process.returncode == 0 or "had not started yet" in process.stderr, process.stderr
    assert process.returncode == 0


@mark_known_issue("a client without an archive does not ask a host for trimmed entries")
def test_documented_client_copies_a_trimmed_log(tmp_path):
    require_etcd()
    payloads, path = [b"entry %d" % index for index in range(10)], tmp_path / "copy.sqlite"
    with guard_setup(), contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path / "etcd")  # It has 370 MB of preallocated files.
        cluster = stack.enter_context(run_local_etcd(tmp_path / "etcd", SECRET))
        arguments = cluster.endpoints, "job", cluster.credentials
        host, client = (
            stack.enter_context(contextlib.closing(EtcdLog(*arguments, archive_path=archive_path)))
            for archive_path in (tmp_path / "host/entries.sqlite", None)
        )
        term = host.acquire_term(0, "leader")
        for index, payload in enumerate(payloads):
            host.append(term, index, payload)
        for length in (8, 10):
            archive_entries(host, 0, 1, length)
        assert host.get_trimmed_length() > 1
        for _ in range(8):  # The manual says to repeat the call.
            with contextlib.suppress(LogTrimmedError):
                copy_log(client, path)
            exchange_entries(host, 0)
    assert path.exists()
    with contextlib.closing(SqliteLog(path)) as copy:
        assert read_payloads(copy) == payloads


@mark_known_issue("--bind is among the host options that must equal the stored ones")
def test_job_continues_with_another_bind_address(tmp_path):
    with guard_setup():
        result = run_scenario(tmp_path, RING_JOB)
        directory = RunDirectory(result.directory)
        inputs = load_inputs(load_scenario(tmp_path / "scenario.toml"))
        job, options = build_job(inputs, "", inputs.profile), read_identity(directory).options
        assert not is_refused(require_continuable_job, directory, options, job)
    options = replace(options, bind_address="127.0.0.1")
    assert not is_refused(require_continuable_job, directory, options, job)
