"""A model of one host's launcher and coordinator, with the production log monitor and mirror."""

import contextlib
import math
from collections.abc import Generator, Iterator
from types import SimpleNamespace
from typing import Any, cast

from orbital_rebalancer.base.errors import InfeasibleError, InputError, LimitsChangedError
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record, get_stopping_limits
from orbital_rebalancer.results.log_guard import VerifiedChain
from orbital_rebalancer.runs.log_compaction import compact_log
from orbital_rebalancer.runs.stopped_log import SNAPSHOT_TIMEOUT_S, StoppedLog
from orbital_rebalancer.runtime.hosts.cluster import raise_for_stop
from orbital_rebalancer.runtime.hosts.control import StopRun
from orbital_rebalancer.runtime.hosts.election import (
    RESTART_GRACE_FACTOR,
    Election,
    has_job_finished,
)
from orbital_rebalancer.runtime.hosts.launcher import MISMATCH_GRACE_S
from orbital_rebalancer.runtime.hosts.log_monitor import POLL_INTERVAL_S, _LogMonitor
from orbital_rebalancer.runtime.hosts.quorum import has_majority
from orbital_rebalancer.runtime.hosts.topology import ClusterTopology
from orbital_rebalancer.runtime.processes.children import describe_failure
from orbital_rebalancer.runtime.replication.mirror import add_mirror
from orbital_rebalancer.simulation.starts.oracle import Oracle
from orbital_rebalancer.simulation.starts.site import (
    HISTORY_FILE,
    JOURNAL_FILE,
    MODELS_FILE,
    TILES_FILE,
    ExecutedPlan,
    Site,
)
from orbital_rebalancer.simulation.starts.workloads import Term, Workload
from orbital_rebalancer.storage.commit_log import (
    FencedError,
    LogCorruptError,
    LogEntry,
    LogUnavailableError,
    read_payloads,
)

RESULT_UPLOAD_KEY = "models"
"""The metadata that stands for the models which hosts leave in etcd for host 0."""
RESULT_UPLOAD_PROBABILITY = 0.8
"""Of the last leader's result upload, which may not fit."""
EPOCH_WALL_TIMES_S = 1.0, 5.0, 20.0
"""Each seed selects one as the upper bound."""
COMPACTION_PROBABILITIES = 0.0, 0.2, 1.0
"""Of a compaction on a host after each plan."""
ARCHIVE_BATCH_SIZES = 2, 5, 100


class Launchers:
    """The launchers that are running, and what they share."""

    def __init__(self, site: Site, oracle: Oracle, workload: Workload) -> None:
        self.site, self.oracle, self.workload = site, oracle, workload
        self.running: list[Launcher] = []
        self.epoch_wall_s = site.rng.choice(EPOCH_WALL_TIMES_S)
        self.compaction_probability = site.rng.choice(COMPACTION_PROBABILITIES)
        self.archive_batch_size = site.rng.choice(ARCHIVE_BATCH_SIZES)


class Launcher:
    """One thread takes turns at the tasks of the log monitor and of the coordinator."""

    def __init__(self, launchers: Launchers, job: Job, log: StoppedLog, is_fresh: bool) -> None:
        self._launchers, self._site, self._oracle = launchers, launchers.site, launchers.oracle
        self._job, self._stopped_log, self._is_fresh = job, log, is_fresh
        self._scheduler, self._process = launchers.site.scheduler, launchers.site.process
        deployment, self._settings = log.deployment, job.scenario.cluster
        self._limits = get_stopping_limits(job.scenario.training)
        self._token = job.job_id, deployment.log_id, self._limits
        self._topology = ClusterTopology(
            job.world.satellite_count,
            1 + self._settings.standby_count,
            log.host_count,
            deployment.host_index,
        )
        self._stored_log = cast(Any, deployment.open_log(job.scenario, log.directory.commit_log))
        self._log = add_mirror(self._stored_log, job.scenario, deployment, log.directory)
        self._leader_endpoint = [0]
        """Not 0 once an attempt has begun on this host."""
        host: Any = SimpleNamespace(
            job=job,
            deployment=deployment,
            topology=self._topology,
            directory=log.directory,
            counters=SimpleNamespace(leader_endpoint=self._leader_endpoint, connected_hosts=()),
        )
        self._leader_id = f"{deployment.host_index}-{self._site.draw_id(8)}"
        self._election = Election(host, self._log, cast(Any, None), self._leader_id, print)
        self._monitor = _LogMonitor(host, self._stored_log)
        self._grace_s = RESTART_GRACE_FACTOR * self._settings.failure_timeout_s
        self._start_s = self._progress_s = self._scheduler.time_s
        self._inspection_s, self._had_finished = self._start_s + self._grace_s, False
        self._mismatch_s, self._is_compaction_due = math.inf, False
        self._term = 0
        """Not 0 while the coordinator leads."""
        self._stop: StopRun | None = None

    def run(self) -> None:
        """Return once the job has finished, like runs.cluster_run.run_cluster."""
        self._process.is_accepted = True
        if self._is_fresh:
            self._oracle.observe_provisioning(self._process, self._job.run_id)
            (self._process.root / TILES_FILE).write_content(True)
        try:
            self._serve_job()
        except LimitsChangedError:
            raise
        except BaseException:
            log = self._stopped_log
            if self._topology.host_index == 0 and log.host_count > 1 and self._leader_endpoint[0]:
                with contextlib.suppress(InputError, InfeasibleError):
                    log.update_mirror(timeout_s=SNAPSHOT_TIMEOUT_S)
            raise

    def _serve_job(self) -> None:
        scheduler, timeout_s = self._scheduler, self._grace_s
        has_coordinator = self._topology.get_slots(self._topology.host_index)
        coordinator = self._run_coordinator() if has_coordinator else iter(())
        self._launchers.running.append(self)
        scheduler.notify_change()
        try:
            while self._stop is None:
                change_count = scheduler.change_count
                if self._topology.host_count > 1:
                    self._follow_log()
                    self._compare_tokens()
                if self._is_compaction_due:
                    self._compact_log()
                try:
                    next(coordinator, None)
                except Exception as error:
                    self._stop_peers(describe_failure(error))
                if scheduler.time_s - self._progress_s > self._settings.stall_timeout_s:
                    raise InfeasibleError("no host has worked for cluster.stall_timeout_s")
                if self._stop is not None:
                    break
                if change_count == scheduler.change_count and not self._term:
                    scheduler.sleep(timeout_s, until_change=True)
                    timeout_s *= 2  # Nothing but a timeout can end this wait.
                if change_count != scheduler.change_count:
                    timeout_s = self._grace_s
                max_delay_s = self._launchers.epoch_wall_s if self._term else POLL_INTERVAL_S
                scheduler.sleep(self._site.rng.uniform(0, max_delay_s))
        finally:
            self._launchers.running.remove(self)
            scheduler.notify_change()
        raise_for_stop(self._stop)

    def _list_peers(self) -> list["Launcher"]:
        """Return the launchers that accept this one's connections, including itself."""
        if self._topology.host_count == 1:
            return [self]
        return [
            other
            for other in self._launchers.running
            if other._token == self._token and other._stop is None and other._process.signal is None
        ]

    def _has_majority(self) -> bool:
        return has_majority(len(self._list_peers()), self._topology.host_count)

    def _stop_peers(self, stop: StopRun) -> None:
        for peer in self._list_peers():
            peer._stop = stop
        self._scheduler.notify_change()

    def _compare_tokens(self) -> None:
        """A launcher that has taken part in no attempt exits if it meets a host of another job."""
        if math.isinf(self._mismatch_s) and any(
            other._token != self._token and (self._is_fresh or other._token[0] != self._token[0])
            for other in self._launchers.running
        ):
            self._mismatch_s = self._scheduler.time_s + MISMATCH_GRACE_S
        if self._scheduler.time_s >= self._mismatch_s and not self._leader_endpoint[0]:
            raise InputError("this host and another one have different jobs, runs or limits")

    def _follow_log(self) -> None:
        """One iteration of log_monitor.monitor_log."""
        log = self._stored_log
        try:
            self._monitor.follow_log()
            if self._scheduler.time_s < self._inspection_s:
                return
            self._monitor.record_position()
            has_finished = log.is_archived() or has_job_finished(log)
        except LogUnavailableError:
            return
        except LogCorruptError as error:
            with contextlib.suppress(LogUnavailableError):
                if not log.is_archived():
                    raise_for_stop(describe_failure(error))
            return
        if has_finished and self._had_finished:
            self._stop = StopRun("finished")
        self._had_finished = has_finished
        self._inspection_s = self._scheduler.time_s + self._grace_s

    def _compact_log(self) -> None:
        """Like LogCompactor, which goes on after a failure."""
        log, self._is_compaction_due = self._stopped_log, False
        with contextlib.suppress(LogUnavailableError, LogCorruptError):
            if self._site.rng.random() < self._launchers.compaction_probability:
                snapshots = [log.open_snapshot(VerifiedChain(self._job.job_id))]
                compact_log(log, self._stored_log, snapshots)

    def _run_coordinator(self) -> Iterator[None]:
        """Yield whenever the coordinator waits."""
        while len(self._list_peers()) < self._topology.host_count:
            waited_s = self._scheduler.time_s - self._start_s
            if waited_s >= self._grace_s and self._election._may_proceed(waited_s):
                break
            yield
        while True:
            try:
                if (yield from self._lead_if_vacant()):
                    self._stop_peers(StopRun("finished"))
                    return
            except (FencedError, LogUnavailableError):
                self._term = 0
                self._scheduler.sleep(self._settings.failure_timeout_s)
            yield

    def _lead_if_vacant(self) -> Generator[None, None, bool]:
        """Like Election.acquire_term and a term. Return whether the job is over."""
        log = self._log
        if not self._has_majority():
            return has_job_finished(log) or log.is_archived()
        leadership = log.get_leadership()
        if leadership.term == 0 and log.is_archived():
            return True
        if any(peer._term == leadership.term > 0 for peer in self._list_peers()):
            return False
        self._term = self._election._swap_term(leadership.term) or 0
        if not self._term:
            return False
        yield from self._lead_term()
        return True

    def _lead_term(self) -> Iterator[None]:
        log, number = self._log, self._term
        payloads = list(read_payloads(log, number))
        terms = log.read_terms()[:number]
        entries = [
            LogEntry(index, sum(record.first_index <= index for record in terms), payload)
            for index, payload in enumerate(payloads)
        ]
        plan: ExecutedPlan | None = None
        version = 0

        def observe_entry(index: int, payload: bytes) -> None:
            nonlocal plan, version
            if isinstance(record := decode_log_record(payload), Plan):
                plan = ExecutedPlan(record.epoch, index, payload)
            elif isinstance(record, Commit) and record.model is not None:
                version = record.model.version

        def append_payload(payload: bytes) -> None:
            observe_entry(index := len(payloads), payload)
            self._store_models(version)
            log.append(number, index, payload)
            payloads.append(payload)
            (self._process.root / HISTORY_FILE).write_content(len(payloads))

        for entry in entries:
            observe_entry(entry.index, entry.payload)
        host_queries = self._list_absent_satellites, self._list_empty_satellites
        term = Term(number, entries, terms, append_payload, *host_queries)
        for _ in self._launchers.workload.lead_term(self._job, term):
            while not self._has_majority():
                yield
            if plan is not None:
                self._execute_plan(plan)
            yield
            while not self._has_majority():
                yield
        self._store_models(version)
        is_host_zero_absent = all(peer._topology.host_index for peer in self._list_peers())
        if is_host_zero_absent and self._site.rng.random() < RESULT_UPLOAD_PROBABILITY:
            self._stored_log.write_metadata(RESULT_UPLOAD_KEY, b"%d" % version)

    def _list_absent_satellites(self) -> set[int]:
        topology = self._topology
        present = (topology.get_satellites(p._topology.host_index) for p in self._list_peers())
        return set(range(topology.satellite_count)).difference(*present)

    def _list_empty_satellites(self) -> list[int]:
        peers = (p for p in self._list_peers() if not (p._process.root / TILES_FILE).exists())
        return [s for p in peers for s in self._topology.get_satellites(p._topology.host_index)]

    def _store_models(self, version: int) -> None:
        """Each host that runs copies the models that it lacks."""
        with self._scheduler.run_atomically():
            for peer in self._list_peers():
                if (path := peer._process.root / MODELS_FILE).read_content(0) < version:
                    path.write_content(version)

    def _execute_plan(self, plan: ExecutedPlan) -> None:
        """The ground restores the tiles of an empty host within the epoch."""
        self._scheduler.run_step()
        with self._scheduler.run_atomically():
            for peer in self._list_peers():
                if peer._leader_endpoint[0] > self._term:
                    raise FencedError(self._term, plan.entry_index, peer._leader_endpoint[0], 0)
                peer._leader_endpoint[0], peer._progress_s = self._term, self._scheduler.time_s
                self._oracle.observe_execution(peer._process, peer._job, self._term, plan)
                (peer._process.root / JOURNAL_FILE).write_content(plan)
                (peer._process.root / TILES_FILE).write_content(True)
                peer._is_compaction_due = True
