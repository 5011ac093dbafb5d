"""All nodes of a run in one thread, on the files of its run directory."""

from collections.abc import Callable, Iterable
from pathlib import Path

from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.fault_schedule import Boundary
from orbital_rebalancer.execution.in_process_loop import InProcessLoop, SatelliteEvent
from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.records.fault_set import FaultSet
from orbital_rebalancer.records.history import EpochStarted, HistoryEvent
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runtime.faults.history_scanner import open_history_scanner
from orbital_rebalancer.runtime.faults.injector import StoreInjector
from orbital_rebalancer.runtime.faults.plan_faults import PlanFaults
from orbital_rebalancer.runtime.files.contact_file import ContactFile
from orbital_rebalancer.runtime.files.gauge_file import GAUGE_FILE_NAME
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter, get_start_id
from orbital_rebalancer.runtime.files.stale_release_file import StaleReleaseFile, name_start_cause
from orbital_rebalancer.runtime.files.state_copy_file import StateCopyFile
from orbital_rebalancer.runtime.hosts.control import BeginEpoch, Progress
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.in_process.deferred_syncs import (
    BatchingDisk,
    BatchingLog,
    SyncBatch,
)
from orbital_rebalancer.runtime.processes.leader_replay import read_leader_payloads
from orbital_rebalancer.runtime.processes.process_limits import count_open_files
from orbital_rebalancer.runtime.processes.progress import build_progress
from orbital_rebalancer.runtime.processes.satellite_node import SatelliteNode
from orbital_rebalancer.runtime.replication.tensor_replication import (
    verify_log_version,
    write_tensor_files,
)
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.journal import AccountCopy
from orbital_rebalancer.storage.tensor_store import TensorStore
from orbital_rebalancer.training.client_round import ClientResult, SharedClient
from orbital_rebalancer.training.step_batch import StepBatch


def _catch_divergence(compute_result: Callable[[], ClientResult]) -> ClientResult | None:
    try:
        return compute_result()
    except DivergenceError:
        return None


class _Satellite(SatelliteNode):
    """The Environment of a satellite that shares its process."""

    SYNCS_GAUGE = False

    def __init__(self, loop: "InProcessHost", satellite: int, is_fresh: bool) -> None:
        self.send_frame, self.send_notification = loop.send_frame, loop.send_notification
        self.build_leader_config = lambda: loop.leader_config
        self._unbuilt_faults: list[Fault] | None = None
        self._batch, self._gauge_path = loop.sync_batch, loop.gauge_path
        super().__init__(loop.host, satellite, loop.history, loop.spill_buffer, loop.state_copies)
        self._start_machine(loop.contacts.read_row, is_fresh)
        self._disk.MAX_OPEN_FILE_COUNT = count_open_files(loop.job.world.satellite_count)

    def _build_disk(self, directory: Path) -> DirectoryDisk:
        return BatchingDisk(directory, self._report_disk_error, self._batch)

    def write_gauge(self, gauge: Gauge, account_copy: AccountCopy | None) -> None:
        super().write_gauge(gauge, account_copy)
        self._batch.add_path(self._gauge_path)

    def arm_faults(self, faults: list[Fault]) -> None:
        """The gate is built when it is needed, since few satellites act between two boundaries."""
        self._unbuilt_faults = faults

    def get_gate(self) -> FaultGate:
        if (faults := self._unbuilt_faults) is not None:
            self._gate = self._host.job.build_gate(faults, self._satellite)
            self._unbuilt_faults = None
        return super().get_gate()

    def admit_effect(self, effect: effects.Effect) -> bool:
        if self._unbuilt_faults is not None:
            self.get_gate()
        return super().admit_effect(effect)

    @property
    def executor(self) -> SatelliteExecutor:
        return self._executor

    def close(self) -> None:
        self._disk.close()
        self._gauge.close()


class InProcessHost(InProcessLoop):
    """A fault that kills a satellite discards its objects, and a restart recovers from its disk."""

    def __init__(self, host: Host, is_fresh: bool, on_progress: Callable[[Progress], None]) -> None:
        job, directory = host.job, host.directory
        self.sync_batch, self.gauge_path = SyncBatch(), directory.root / GAUGE_FILE_NAME
        flush_syncs = self.sync_batch.sync_files
        self.state_copies = StateCopyFile(directory.root, host.satellites, flush_syncs)
        log = BatchingLog(directory.commit_log, host.history_path, self.sync_batch)
        super().__init__(job, log, job.build_leader_config(0, directory.root))
        self.host, self._on_progress = host, on_progress
        self.history = HistoryWriter(host.history_path)
        self.contacts = ContactFile(directory)
        self._tensors = TensorStore(directory.tensors)
        self._faults = FaultSet()
        self._scanner = open_history_scanner(host)
        self._stale_releases = StaleReleaseFile(host.stale_releases_path)
        self._injector = StoreInjector(host, self, self.history) if job.has_faults else None
        self._client, self._is_training = SharedClient(), False
        self._untrained: dict[int, SatelliteExecutor] = {}
        """The satellites that have received a broadcast, in that order."""
        self.children: dict[int, _Satellite] = {}
        """The satellites that are running or paused."""
        for satellite in host.satellites:
            self.children[satellite] = _Satellite(self, satellite, is_fresh)
        for path in self.gauge_path, directory.history, directory.root:
            self.sync_batch.add_path(path)
        self.sync_batch.sync_files()  # Each slot has this start's id before any debit is recorded.
        self.start_leader()

    def kill_child(self, endpoint: int) -> None:
        if satellite := self.children.pop(endpoint, None):
            satellite.close()

    def finish(self) -> None:
        """Have each running satellite record whether its directory changed since its last plan."""
        self._train_pending()
        for satellite in sorted(self.children.keys() - self._executor.down_satellites):
            self.children[satellite].verify_store()
        self.contacts.verify_rows(self.history.record)
        self.history.flush()
        self.state_copies.close()
        self.log.close()

    def record_event(self, event: HistoryEvent) -> None:
        self.history.record(event)

    def run_step(self) -> bool:
        """As with processes, a step's events are written before any node acts on its messages."""
        try:
            return super().run_step()
        finally:
            self.history.flush()

    def _read_payloads(self, term: int) -> Iterable[bytes]:
        self._plan_faults = PlanFaults(self.job)
        return read_leader_payloads(self.host, self.log, term, self.leader.log, self._plan_faults)

    def _store_tensors(self, effect: effects.StoreTensors) -> None:
        write_tensor_files(self._tensors, effect)

    def _load_tensors(self, name: str) -> bytes | None:
        verify_log_version(self._tensors, self.leader.committed.model_version)
        return self._tensors.read_file(name)

    def _deliver_event(self, satellite: int, event: SatelliteEvent) -> None:
        executor = self.children[satellite].executor
        executor.handle_event(event)
        if executor.machine.needs_training:
            self._untrained[satellite] = executor

    def _deliver_next(self) -> None:
        """Satellites train once no message is pending, so that their steps form batches."""
        if self._untrained and (self._is_training or not self._deliveries):
            self._train_batch()
        else:
            super()._deliver_next()

    def _train_batch(self) -> None:
        batch, executors = StepBatch(self._client), []
        while self._untrained and not batch.is_full:
            executor = self._untrained.pop(next(iter(self._untrained)))
            if effect := executor.start_training():
                batch.add_step(effect.step)
                executors.append(executor)
        results = list(map(_catch_divergence, batch.start_steps()))
        for executor, result in zip(executors, results, strict=True):
            executor.finish_training(result)
        self._is_training = bool(self._untrained)

    def _train_pending(self) -> None:
        while self._untrained:
            self._train_batch()

    def _begin_attempt(
        self, effect: effects.BeginAttempt | effects.AdvanceClock
    ) -> effects.AttemptConditions:
        self._train_pending()
        self.sync_batch.sync_files()  # The injector's checkpoint must not precede them.
        job, tag, contacts = self.job, effect.tag, self.job.world.contacts
        contacts.get_overlapping(*effect.interval_s)
        first_contact = self.contacts.row_count
        begin = BeginEpoch(
            tag,
            *effect.interval_s,
            first_contact,
            contacts.rows[first_contact:],
            self._plan_faults.list_faults(effect),
            build_progress(job, self.leader, effect.interval_s[0]),
            excluded_hosts=[],
            is_led_by_ground=effect.is_led_by_ground,
            charged_until_s=effect.charged_until_s,
        )
        self.contacts.write_rows(begin.first_contact, begin.contacts)
        if not job.scenario.ground.archive:
            cause = name_start_cause(0, get_start_id(self.host.history_path))
            self._stale_releases.add_causes(tag.epoch, {cause: job.stale_releases})
        self.history.write(EpochStarted(tag.term, tag.epoch))
        boundary, timeline = self._apply_faults(begin)
        is_repeat = self._prepare_leader(tag, boundary, timeline)
        self.history.flush()
        self._faults.add_fact(self._scanner.read_new_faults())
        self._on_progress(begin.progress)
        return effects.AttemptConditions(boundary.outage_s, is_repeat, self._faults)

    def _apply_faults(self, begin: BeginEpoch) -> tuple[Boundary, effects.FaultTimeline]:
        if self._injector is None:
            return Boundary([], [], [], set(), set(), set(), [], None, 0.0), effects.FaultTimeline()
        boundary, count = self._injector.begin_attempt(begin), self._satellite_count
        for satellite in self.host.satellites:
            if satellite in boundary.dead:
                self.kill_child(satellite)
                continue
            if satellite not in self.children:
                self.children[satellite] = _Satellite(self, satellite, is_fresh=False)
            self.children[satellite].arm_faults(boundary.armed)
        return boundary, self._injector.schedule.build_timeline(count)
