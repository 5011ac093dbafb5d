"""Executes the steps that decide_start returns for one host."""

import contextlib
import dataclasses
import secrets
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InfeasibleError, InputError, LimitsChangedError
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.identity import RunIdentity
from orbital_rebalancer.jobs.job_setup import PreparedJob, apply_limits
from orbital_rebalancer.jobs.outputs import read_json, require_writable_stores
from orbital_rebalancer.protocol.start.decision import decide_start
from orbital_rebalancer.protocol.start.state import (
    Adopt,
    Command,
    Decision,
    Exit,
    FetchArchive,
    LogState,
    Position,
    Refuse,
    Reopen,
    SetLimits,
    Wait,
)
from orbital_rebalancer.records.facts import Limits, StoppingLimits
from orbital_rebalancer.records.log import Continuation, get_stopping_limits, replace_limits
from orbital_rebalancer.results.log_guard import build_violation, verify_finished_run
from orbital_rebalancer.results.writer import restore_deleted_models
from orbital_rebalancer.runs.cluster_run import ProgressCallback, run_cluster
from orbital_rebalancer.runs.finishing import (
    publish_host_summary,
    upload_after_restart,
    write_summary,
)
from orbital_rebalancer.runs.host_directory import (
    discard_unstarted_state,
    remove_summary,
    remove_unstarted_run,
    store_settings,
)
from orbital_rebalancer.runs.leader_files import require_leader_files
from orbital_rebalancer.runs.mirror_repair import repair_mirror
from orbital_rebalancer.runs.older_charge import append_older_charge
from orbital_rebalancer.runs.reopening import (
    answer_presence_query,
    create_query_id,
    has_waiting_majority,
    withdraw_presence_query,
)
from orbital_rebalancer.runs.start_reader import StartReader, compute_launch_id
from orbital_rebalancer.runs.stopped_log import (
    POLL_INTERVAL_S,
    REOPENING_TIMEOUT_FACTOR,
    SNAPSHOT_TIMEOUT_S,
    StoppedLog,
)
from orbital_rebalancer.runs.stopping_limits import publish_gauges, verify_limits, withdraw_gauges
from orbital_rebalancer.runtime.hosts.enrollment import request_enrollment, withdraw_enrollment
from orbital_rebalancer.runtime.replication.position_file import SeenEntry, write_position
from orbital_rebalancer.storage.commit_log import LogCorruptError

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

RUN_ID_BYTES = 16
NO_MAJORITY = Refuse(
    "stalled",
    "the finished run cannot be reopened, because no majority of the hosts ran `resume` within "
    "cluster.stall_timeout_s. Its results are unchanged. Run `resume` on every host.",
)


def read_published_summary(log: StoppedLog, job_id: str) -> dict[str, Any]:
    """Return the summary of an earlier command, unless the log has rolled back since."""
    verify_finished_run(log.directory, job_id)
    if log.deployment.host_index == 0:
        restore_deleted_models(log.directory)
    return read_json(log.directory.summary)


class HostStart:
    """One command of one host, which holds the lock of its directory."""

    _position: Position
    _state: LogState
    """Both are those of the last decision."""

    def __init__(
        self,
        prepared: PreparedJob,
        identity: RunIdentity,
        log: StoppedLog,
        command: Command,
        reader: StartReader,
    ) -> None:
        """identity is the content of run.json, or prepared.identity in a new directory."""
        deployment = dataclasses.replace(log.deployment, code_hash=prepared.fingerprint.code)
        self._prepared, self._identity = prepared, identity
        self._log = dataclasses.replace(log, deployment=deployment)
        self._command, self._reader = command, reader
        self._directory = log.directory
        self._provisioning_wall_s: float | None = None
        """None until this command has run the host's processes to the end of the job."""
        self._summary: dict[str, Any] | None = None
        self._wait_stage = contextlib.ExitStack()
        self._wait_key: object = None
        self._wait_start_s = 0.0
        self._expired_wait: Wait | None = None
        self._has_published_gauges = False
        self._presence_query_id = ""
        """Set while this host waits for a majority."""
        self._verified_change: tuple[Reopen | SetLimits, int] | None = None
        """The last step whose limits were feasible, and the length of the log then."""
        self._has_intact_mirror = False
        """Whether the mirror, if any, has been verified since this host's processes last ran."""
        self._has_only_caught_up = False
        """Whether the last step with an effect has copied the log."""

    def decide_step(self) -> Decision:
        if self._expired_wait is not None:
            return self._expired_wait.fallback
        self._has_intact_mirror = self._has_intact_mirror or repair_mirror(self._log)
        self._position, self._state = self._reader.read_state(
            self._log, self._identity, self._command
        )
        self._has_published_gauges &= self._state.storage == "stored"
        step = decide_start(self._position, self._state, self._command)
        self._has_only_caught_up &= isinstance(step, Wait | Reopen | Refuse)
        if not isinstance(step, Wait | FetchArchive | Reopen | SetLimits):
            self._wait_stage.close()
            self._wait_key = None
        return step

    @contextlib.contextmanager
    def suppress_archive_damage(self) -> Iterator[None]:
        """Ignore the failure of a step that has set a damaged archive aside.

        The next decision fetches the archive again, and a later one repeats the step.
        """
        had_archive = self._directory.log_archive.exists()
        try:
            yield
        except InfeasibleError:
            if not had_archive or self._directory.log_archive.exists():
                raise

    def create_run(self) -> None:
        """If another host creates a run first, the next decision adopts that one."""

        def register_run(log: "EtcdLog") -> bool:
            from orbital_rebalancer.storage.run_registry import create_run

            launch_id = compute_launch_id(self._log, self._identity.job_id)
            return create_run(log, self._log.deployment.run_name, self._state.run_id, launch_id)

        run_id = secrets.token_hex(RUN_ID_BYTES)
        if not self._log.is_on_etcd or self._log.select_log(run_id).use_log(register_run):
            self.adopt_run(Adopt(run_id, is_enrolled=True))

    def adopt_run(self, step: Adopt) -> None:
        if self._identity.run_id not in ("", step.run_id):
            discard_unstarted_state(self._directory)
        enrollment_id = None if step.is_enrolled else secrets.token_hex(RUN_ID_BYTES)
        self._identity = replace(
            self._identity, run_id=step.run_id, log_id=step.run_id, enrollment_id=enrollment_id
        )
        self._log = self._log.select_log(step.run_id)
        if enrollment_id:  # First, so that other hosts can answer while this one is stopped.
            request = enrollment_id, self._log.deployment
            self._log.use_log(lambda log: request_enrollment(log, *request))
        # The command's limits may yet be refused, and the log's may be those of an earlier job.
        self._store_job(self._position.stored_limits)

    def catch_up(self, length: int) -> None:
        remove_summary(self._directory)
        self._log.update_mirror(length)
        self._has_only_caught_up = True

    def fetch_archive(self, step: FetchArchive) -> None:
        def fetch_entries(log: "EtcdLog") -> None:
            from orbital_rebalancer.storage.log_archive import exchange_entries

            try:
                exchange_entries(log, self._log.deployment.host_index)
            except LogCorruptError as error:
                if log.get_length():  # Otherwise host 0 has deleted the log meanwhile.
                    raise build_violation(str(error)) from error

        self._log.use_log(fetch_entries)
        self.wait_for_change(step.wait)

    def fork_log(self) -> None:
        """The next decision fills the new log from the mirror."""
        options = self._identity.options
        if not options.hosts:  # The name of a `run` is random, and stays the original's.
            options = replace(options, run_name=secrets.token_hex(8))
        log_id, current = secrets.token_hex(RUN_ID_BYTES), self._prepared.identity
        self._identity = replace(
            self._identity,
            options=options,
            log_id=log_id,
            directory=current.directory,
            machine_hash=current.machine_hash,
            is_relocated=False,
        )
        deployment = dataclasses.replace(self._log.deployment, run_name=options.run_name)
        self._log = dataclasses.replace(self._log, deployment=deployment).select_log(log_id)
        self._position = replace(self._position, location="original")
        self._store_job(self._get_logged_limits(self._position.mirror.limits))

    def restore_log(self) -> None:
        self._log.restore_from_mirror(self._identity.job_id)

    def change_limits(self, step: Reopen | SetLimits) -> None:
        """If the log has grown meanwhile, nothing is appended, and the next decision sees why."""
        log, head = self._log, self._state.head
        if self._wait_key is None:
            require_writable_stores(self._directory.satellites)
            log.verify_log(self._identity.job_id)
        if step.limits is not None and self._verified_change != (step, head.length):
            if not self._verify_limits(step.limits):
                return
            self._verified_change = step, head.length
        if isinstance(step, Reopen) and not self._poll_majority(step):
            return
        # The hosts of an open job all change its limits at once, and have no summary to lose.
        if log.host_count == 1 or (isinstance(step, Reopen) and self._position.is_published):
            require_leader_files(self._prepared.job, log)
        # Hosts that were started together would otherwise depose each other.
        time.sleep(log.deployment.host_index * POLL_INTERVAL_S)
        if log.deployment.host_index == 0:  # A backup can have a summary although the log is open.
            remove_summary(self._directory)
        record = (
            Continuation(
                previous_hash=b"", polls_satellites=step.polls_satellites, limits=step.limits
            )
            if isinstance(step, Reopen)
            else Limits(limits=step.limits)
        )
        if log.append_record(record, head.length):
            self._command, self._has_only_caught_up = Command(), False
        self._presence_query_id = ""

    def _poll_majority(self, step: Reopen) -> bool:
        """Return False while too few hosts wait to elect a leader that replaces the summary."""
        host_count = self._log.host_count
        if host_count == 1 or not self._position.is_published:
            return True
        query_id = self._presence_query_id or create_query_id(self._state.head.length)
        self._presence_query_id = query_id
        if self._log.use_log(lambda log: has_waiting_majority(log, query_id, host_count)):
            return True
        is_repair = step.limits is None and self._state.head.outcome != "stopped"
        fallback = Exit() if is_repair and self._position.lacks_tiles else NO_MAJORITY
        self.wait_for_change(Wait(f"{host_count} hosts to run `resume`", fallback))
        return False

    def _verify_limits(self, limits: StoppingLimits) -> bool:
        """Return False while a gauge is awaited. Raise InputError if limits are infeasible."""
        self._publish_gauges()
        world = self._select_job(limits).world
        previous = self._get_logged_limits(self._state.head.limits)
        if (satellite := verify_limits(self._log, world, limits, previous)) is None:
            return True
        refusal = Refuse(
            "input",
            f"training.horizon_s cannot be {limits.horizon_s:g} without the battery gauge of "
            f"{world.node_names[satellite]}, whose idle load exceeds its income. Run the same "
            "`resume` on every host within cluster.stall_timeout_s. A replaced host must first run "
            "under the earlier horizon.",
        )
        if satellite in self._log.satellites:
            raise self.build_error(refusal)
        self.wait_for_change(Wait("the battery gauges of the other hosts", refusal))
        return False

    def _publish_gauges(self) -> None:
        if self._log.host_count == 1:
            self._log.discard_stale_gauges()
        elif not self._has_published_gauges:
            publish_gauges(self._log)
            self._has_published_gauges = True

    def join_job(self, limits: StoppingLimits, on_progress: ProgressCallback) -> None:
        """Run this host's processes until the job has finished, or the log has other limits."""
        require_writable_stores(self._directory.satellites)
        self._log.verify_log(self._identity.job_id)
        if self._state.storage == "stored" and append_older_charge(self._log):
            return
        self._command = Command()
        remove_summary(self._directory)
        self._store_job(limits)
        is_fresh, self._has_intact_mirror = self._state.storage == "new", False
        if not is_fresh:
            self._log.discard_stale_gauges()
            if self._log.is_on_etcd:
                self._log.use_log(self._announce_start)
        try:
            self._provisioning_wall_s = run_cluster(
                self._prepared, self._log, is_fresh, on_progress
            )
        except LimitsChangedError:
            return
        if host_index := self._log.deployment.host_index:
            self._summary = publish_host_summary(self._directory, host_index)

    def _announce_start(self, log: "EtcdLog") -> None:
        from orbital_rebalancer.storage.log_archive import publish_archive_length
        from orbital_rebalancer.storage.run_registry import assign_name

        assign_name(log, self._log.deployment.run_name)
        if self._log.host_count > 1:
            withdraw_gauges(log, self._log.deployment.host_index)
            publish_archive_length(log, self._log.deployment.host_index)
            head = self._state.head
            write_position(self._directory, SeenEntry(head.length, head.head_hash))

    def end_job(self, limits: StoppingLimits) -> None:
        self._log.verify_log(self._identity.job_id)
        if not self._directory.world.exists():  # Otherwise a refusal changes no file.
            self._store_job(limits)
        self._log.finish_job("stopped", "finished early on request")
        self._command = Command("finish")

    def publish_summary(self, limits: StoppingLimits, on_progress: ProgressCallback) -> None:
        log, has_run = self._log, self._provisioning_wall_s is not None
        if log.deployment.host_index > 0:
            self.upload_results(limits, includes_tensors=self._command.kind == "finish")
            return
        if not has_run:
            log.verify_log(self._identity.job_id)
        if not has_run or limits != get_stopping_limits(log.scenario.training):
            self._store_job(limits)
        if self._command.kind == "finish":
            log.record_start()  # The last launcher may have died before HostStopped.
        elif not has_run:  # The launcher fetches the histories of the hosts that still run.
            run_cluster(self._prepared, self._log, False, on_progress)
        self._command = Command()
        job, provisioning_wall_s = self._prepared.job, self._provisioning_wall_s or 0.0
        self._summary = write_summary(job, self._log, provisioning_wall_s)
        self._reader.forget_damaged_stores()
        if self._position.location == "original":  # Otherwise the original may need them.
            self._log.delete_result_uploads()

    def upload_results(
        self, limits: StoppingLimits, includes_tensors: bool = True
    ) -> dict[str, Any]:
        """Host 0 may have missed the last versions, and with --finish runs no launcher."""
        self._log.verify_log(self._identity.job_id)
        job = self._store_job(limits)
        if self._state.storage == "stored":
            if includes_tensors:
                self._log.upload_tensors()
            upload_after_restart(job, self._log)
        self._summary = publish_host_summary(self._directory, self._log.deployment.host_index)
        return self._summary

    def wait_for_change(self, step: Wait) -> None:
        """Sleep for one poll. The timeout restarts whenever host 0 changes the log's state."""
        state, settings = self._state, self._log.scenario.cluster
        is_member = (
            self._position.is_enrolled and self._position.length > 0 and state.is_archive_current
        )
        if is_member and self._command.limits and state.storage == "stored":
            self._publish_gauges()
        host_index = self._position.host_index
        if host_index and state.storage == "stored" and state.head.outcome:
            self._log.use_log(lambda log: answer_presence_query(log, host_index))
        key = (
            step,
            state.storage,
            state.head.outcome,
            state.restored_entry_count,
            state.archived_entry_count,
        )
        if key != self._wait_key:
            self._wait_stage.close()
            self._wait_stage.enter_context(enter_stage(f"Waiting for {step.subject}"))
            self._wait_key, self._wait_start_s = key, time.monotonic()
        timeout_s = settings.stall_timeout_s
        if step.is_brief:
            timeout_s = min(timeout_s, REOPENING_TIMEOUT_FACTOR * settings.failure_timeout_s)
        if time.monotonic() - self._wait_start_s > timeout_s:
            self._expired_wait = step
        time.sleep(POLL_INTERVAL_S)

    def read_summary(self, step: Exit) -> dict[str, Any]:
        summary = self._summary or read_published_summary(self._log, self._identity.job_id)
        if step.deletes_log and self._log.is_on_etcd:
            with contextlib.suppress(InfeasibleError):  # The next command repeats the deletion.
                self._log.delete_from_etcd(self._position.mirror)
        return summary

    def build_error(self, refusal: Refuse) -> Exception:
        if refusal.kind == "violation":
            return build_violation(refusal.reason)
        subject = str(self._directory.root)
        if self._log.deployment.hosts:
            subject += f" (run name {self._log.deployment.run_name!r})"
        error_type = InputError if refusal.kind == "input" else InfeasibleError
        return error_type(f"{subject}: {refusal.reason}")

    def undo_refused_start(self, was_empty: bool) -> None:
        """Remove what this command has created in preparation: a directory, or a restored log."""
        if was_empty and (request_id := self._identity.enrollment_id):
            remove_unstarted_run(self._directory)  # This holds even if etcd is unreachable.
            if self._state.storage == "stored" and self._state.enrollment == "pending":
                with contextlib.suppress(InfeasibleError):
                    self._log.use_log(lambda log: withdraw_enrollment(log, request_id))
            return
        self._command, self._expired_wait, is_copy = Command(), None, self._has_only_caught_up
        with contextlib.suppress(InputError, InfeasibleError):  # The caller reports the refusal.
            step = self.decide_step()
            if isinstance(step, Exit) and step.deletes_log and self._log.is_on_etcd:
                self._log.delete_from_etcd(self._position.mirror)
            has_tiles = any(self._directory.satellites.glob("*/segment-*"))
            is_own_run = (
                self._state.storage == "stored" and self._state.run_id == self._identity.run_id
            )
            has_entries = self._position.length and not (is_copy and is_own_run)
            if was_empty and not (has_entries or (has_tiles and is_own_run)):
                remove_unstarted_run(self._directory)

    def close(self) -> None:
        self._wait_stage.close()
        if self._presence_query_id:  # Otherwise a repeated `launch` would wait for this host.
            with contextlib.suppress(InputError, InfeasibleError):
                self._log.use_log(withdraw_presence_query, SNAPSHOT_TIMEOUT_S)

    def _get_logged_limits(self, limits: tuple[StoppingLimits, ...]) -> StoppingLimits:
        return limits[-1] if limits else self._position.stored_limits

    def _select_job(self, limits: StoppingLimits) -> Job:
        """Return the job of this run under limits, which the later steps then use."""
        if limits != get_stopping_limits(self._log.scenario.training):
            scenario = replace_limits(self._log.scenario, limits)
            self._prepared = apply_limits(self._prepared, scenario, self._directory)
            self._log = dataclasses.replace(self._log, scenario=scenario)
        job, run_id = self._prepared.job, self._identity.run_id
        heads = self._state.head, self._position.mirror
        has_references = not any(head.has_initial_records for head in heads)
        if (job.run_id, job.has_tile_references) != (run_id, has_references):
            job = dataclasses.replace(job, run_id=run_id, has_tile_references=has_references)
            self._prepared = dataclasses.replace(self._prepared, job=job)
        return self._prepared.job

    def _store_job(self, limits: StoppingLimits) -> Job:
        """Like _select_job, and update the directory's copies of the settings."""
        job, stored = self._select_job(limits), self._identity
        self._identity = replace(
            self._prepared.identity,
            run_id=stored.run_id,
            log_id=stored.log_id,
            enrollment_id=stored.enrollment_id,
            is_relocated=self._position.location != "original",
        )
        store_settings(self._directory, self._identity, self._prepared)
        return job
