"""The launcher: one per host. It runs the host's processes and reports on them."""

import asyncio
import contextlib
import gc
import os
import signal
import socket
from collections.abc import Callable, Sequence
from functools import partial

import msgspec
import psutil

from orbital_rebalancer.base.files import probe_disk
from orbital_rebalancer.base.packed_map import PackedMap
from orbital_rebalancer.base.scratch import seal_heap
from orbital_rebalancer.protocol.messages import DeliveryFailure, Tick, Timeout
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import (
    EpochStarted,
    HostStopped,
    HostZeroSeen,
    UnscheduledFault,
)
from orbital_rebalancer.runtime.faults.history_scanner import open_history_scanner
from orbital_rebalancer.runtime.faults.injector import Injector
from orbital_rebalancer.runtime.files.contact_file import ContactFile
from orbital_rebalancer.runtime.files.history_stage import StagingWriter, commit_history_forever
from orbital_rebalancer.runtime.files.history_writer import (
    get_start_id,
)
from orbital_rebalancer.runtime.files.stale_release_file import StaleReleaseFile
from orbital_rebalancer.runtime.hosts.control import (
    LAUNCHER_DECODER,
    BeginEpoch,
    CompareLibraries,
    EpochReady,
    FetchHistory,
    FetchTensors,
    Heartbeat,
    HostStatus,
    HostWarnings,
    LogFailure,
    Progress,
    ReadInputChunk,
    ReadTensorChunk,
    RelayedCall,
    StopRun,
    Subscribe,
)
from orbital_rebalancer.runtime.hosts.heartbeats import (
    STOPPED_TIMEOUT_SHARE,
    HeartbeatMonitor,
    send_heartbeats_forever,
)
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.leader_monitor import LeaderMonitor
from orbital_rebalancer.runtime.hosts.log_monitor import monitor_log
from orbital_rebalancer.runtime.hosts.topology import LOGGED_DIFFERENCES, describe_token_difference
from orbital_rebalancer.runtime.processes.activity import TICK_S, ObserverClock, set_parity
from orbital_rebalancer.runtime.processes.children import describe_failure
from orbital_rebalancer.runtime.processes.process_health import DISK_TIMEOUT_FACTOR
from orbital_rebalancer.runtime.processes.supervisor import ChildEvent, Supervisor
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.runtime.processes.watchdog import Watchdog
from orbital_rebalancer.runtime.replication.history_sync import HistoryFetcher, read_chunks
from orbital_rebalancer.runtime.replication.input_transfer import read_input_chunk
from orbital_rebalancer.runtime.replication.tensor_service import TensorService
from orbital_rebalancer.transport.connection import Connection, serve_connections

RESULT_UPLOAD_TIMEOUT_FACTOR = 15
"""Failure timeouts for which a finished host waits for host 0 to fetch its history."""
MISMATCH_GRACE_S = 5.0
"""How long a host goes on after it has refused another, so that the other one notices too."""


class Launcher:
    """Runs until the leader ends the run. It executes nothing that a peer names."""

    def __init__(
        self,
        host: Host,
        on_progress: Callable[[Progress], None],
        write_inventory: Callable[[], None],
    ) -> None:
        self._host = host
        self._settings = host.job.scenario.cluster
        self._on_progress = on_progress
        self._write_inventory = write_inventory
        self._loop = asyncio.get_running_loop()
        assert host.history_stage is not None, "run_host creates it for real processes"
        self._stage, self._history = host.history_stage, StagingWriter(host.history_stage)
        self._contacts = ContactFile(host.directory)
        self._supervisor = Supervisor(host, self._handle_child_event)
        self._supervisor.on_coordinator_change = self._handle_coordinator_change
        self._watchdog = Watchdog(host, self._supervisor)
        self._leader = LeaderMonitor(host, self._supervisor)
        self._heartbeats = HeartbeatMonitor(
            host.topology.host_count, host.topology.host_index, self._settings.failure_timeout_s
        )
        self._services: list[Task] = []
        self._self_test_limit_s: float | None = None
        self._injector = None
        if host.job.has_faults:
            self._injector = Injector(host, self._supervisor, self._history)
        self._scanner = open_history_scanner(host)
        self._subscribers: set[Connection] = set()
        self._tensors = TensorService(host, self._supervisor)
        self._term = 0
        self._begun_plans = PackedMap[None](None)
        self._stale_releases = StaleReleaseFile(host.stale_releases_path)
        self._stalled_s = 0.0
        self._progress = Progress(0, 0.0, 0, None, 0, 0)
        self._process_key = os.getpid(), psutil.Process().create_time()
        self._is_progress_known = False
        """Whether _progress has been true. A restarted host may have to wait for a leader."""
        self._warnings: list[str] = []
        self._log_failure: str | None = None
        self._stop: asyncio.Future[StopRun | None] = self._loop.create_future()
        """None stands for a signal."""
        self._is_fresh = self._has_stopped = False
        self._mismatch: str | None = None
        self._is_fetched = asyncio.Event()
        self._host_zero_start_id = 0

    async def run(self, is_fresh: bool, tasks: Sequence[Task]) -> StopRun | None:
        """Return why the run ended, or None if a signal interrupted it.

        The caller's tasks are supervised until then.
        """
        topology = self._host.topology
        self._is_progress_known = self._is_fresh = is_fresh
        with contextlib.suppress(OSError, msgspec.DecodeError):  # A power loss can empty the file.
            if not is_fresh:
                content = self._host.directory.progress.read_bytes()
                self._progress = msgspec.json.decode(content, type=Progress)
                self._is_progress_known = True
        self._loop.set_exception_handler(self._handle_loop_error)
        for number in (signal.SIGINT, signal.SIGTERM):
            self._loop.add_signal_handler(number, self._request_stop, None)
        other_hosts = range(1, topology.host_count if topology.host_index == 0 else 0)
        fetchers = [HistoryFetcher(self._host, index) for index in other_hosts]
        try:
            gc.freeze()
            if not self._host.needs_huge_heap:  # which is one free block
                seal_heap()
            self._supervisor.start_children(self._host.coordinators, is_fresh)
            self._leader.publish_coordinators()
            self._start_services()
            for task in tasks:
                self._supervisor.watch_task(task, lambda outcome: None)
            self._supervisor.start_children(self._host.satellites, is_fresh)
            for listener in topology.listeners[None]:
                serve_connections(self._loop, listener, self._read_frame, self._handle_close)
            fetching = asyncio.gather(*(fetcher.fetch_until_complete() for fetcher in fetchers))
            self._loop.call_later(TICK_S, self._run_tick, ObserverClock())
            if (stop := await self._stop) is not None and stop.status == "finished":
                await self._watchdog.verify_stores()
        finally:
            self._tensors.close()
            for task in tasks:
                self._supervisor.release_task(task)
            for service in self._services:
                self._supervisor.cancel_task(service)
            self._supervisor.kill_children()
            if self._host.workers is not None:
                self._host.workers.listener.close()
            self._history.stop_staging()
            self._contacts.verify_rows(self._history.write)
            self._history.write(HostStopped())
            self._history.close()
            self._contacts.close()
        for number in (signal.SIGINT, signal.SIGTERM):
            self._loop.remove_signal_handler(number)
        if stop is not None and stop.status == "finished":
            for fetcher in fetchers:
                fetcher.stop = stop
            await (self._upload_history() if topology.host_index else fetching)
        fetching.cancel()
        for listener in topology.listeners[None]:
            self._loop.remove_reader(listener.socket)
        for connection in list(self._subscribers):
            connection.abort()
        return stop

    @property
    def is_history_fetched(self) -> bool:
        """Whether host 0 has all of this host's history."""
        return self._is_fetched.is_set()

    def _start_services(self) -> None:
        host, timeout_s = self._host, self._settings.failure_timeout_s

        def start_service(
            name: str,
            function: Callable[[], None],
            timeouts_s: tuple[float, float],
            sockets: Sequence[socket.socket] = (),
        ) -> None:
            service = Task(name, function, *timeouts_s, sockets, lambda: self._progress.epoch)
            self._services.append(service)
            self._supervisor.watch_task(service, handle_outcome)

        def handle_outcome(outcome: bytes | StopRun) -> None:
            """Only monitor_log returns."""
            self._request_stop(outcome if isinstance(outcome, StopRun) else StopRun("finished"))

        function = partial(commit_history_forever, self._stage)
        start_service("the history sync", function, (timeout_s, DISK_TIMEOUT_FACTOR * timeout_s))
        if (workers := host.workers) is not None:
            timeouts_s = timeout_s, self._settings.stall_timeout_s
            for index in range(workers.worker_count):
                function = partial(workers.serve_forever, index, *timeouts_s)
                start_service(f"model worker {index}", function, timeouts_s, [workers.listener])
        if host.topology.host_count > 1:
            function = partial(monitor_log, host)
            timeouts_s = timeout_s, max(self._settings.stall_timeout_s, 10 * timeout_s, 60.0)
            start_service("the log monitor", function, timeouts_s)
            function = partial(send_heartbeats_forever, host, os.getpid())
            timeout_s *= STOPPED_TIMEOUT_SHARE
            start_service("the heartbeat service", function, (timeout_s, timeout_s))

    async def _upload_history(self) -> None:
        """Verify the local stores for `check`, and serve the history until host 0 has it."""
        settings, has_ended, clock = self._settings, asyncio.Event(), ObserverClock()
        timeouts_s = (settings.failure_timeout_s, settings.stall_timeout_s)
        task = Task("the store verification", self._write_inventory, *timeouts_s)
        self._supervisor.watch_task(task, lambda outcome: has_ended.set())
        waiter = asyncio.ensure_future(has_ended.wait())
        while not waiter.done():
            await asyncio.wait([waiter], timeout=TICK_S)
            self._supervisor.inspect_tasks(clock.measure_tick_s())
        self._has_stopped = True
        timeout_s = RESULT_UPLOAD_TIMEOUT_FACTOR * self._settings.failure_timeout_s
        await asyncio.wait([asyncio.ensure_future(self._is_fetched.wait())], timeout=timeout_s)

    def _request_stop(self, stop: StopRun | None) -> None:
        if not self._stop.done():
            self._stop.set_result(stop)

    def _handle_close(self, connection: Connection) -> None:
        self._subscribers.discard(connection)
        if connection.refusal is None or self._mismatch is not None:
            return
        peer_name, token = connection.refusal
        own_token = self._host.topology.listeners[None][0].security.token
        difference = describe_token_difference(own_token, token)
        # A host that differs from a log with entries restarts or exits by itself.
        if difference and (self._is_fresh or difference not in LOGGED_DIFFERENCES):
            self._record_mismatch(f"the host at {peer_name}", difference)

    def _compare_libraries(self, connection: Connection, message: CompareLibraries) -> None:
        """Only the libraries that both hosts have count, since one may be optional."""
        own_versions = self._host.job.library_versions
        if differences := [
            f"{name} {own_versions[name]} and {version}"
            for name, version in message.versions.items()
            if own_versions.get(name, version) != version
        ]:
            connection.abort()
            peer = self._host.get_host_name(message.host_index)
            self._record_mismatch(peer, f"library versions ({', '.join(differences)})")

    def _record_mismatch(self, peer: str, difference: str) -> None:
        if self._mismatch is None:
            self._mismatch = f"this host and {peer} have different {difference}"
            self._loop.call_later(MISMATCH_GRACE_S, self._stop_for_mismatch)

    def _stop_for_mismatch(self) -> None:
        """A host that already takes part in the job goes on without the refused one."""
        if self._term == 0:
            reason = f"{self._mismatch}. Make them equal, and start the launchers again."
            self._request_stop(StopRun("bad_input", reason))

    def _handle_loop_error(self, loop: object, context: dict[str, object]) -> None:
        error = context.get("exception")
        if isinstance(error, Exception) and not isinstance(error, ConnectionError):
            self._request_stop(describe_failure(error))

    def _notify_subscribers(self, message: object) -> None:
        frame = encode(message)
        for connection in list(self._subscribers):
            connection.send_frame(frame)

    def _send_new_faults(self) -> None:
        """Standbys get them too, so that they outlive this host and the leader."""
        if faults := self._scanner.read_new_faults():
            self._notify_subscribers(faults)

    def _send_status(self) -> None:
        self._leader.publish_coordinators()
        status = HostStatus(
            term=self._term,
            coordinators=self._heartbeats.get_coordinators() | self._host.read_coordinators(),
            contact_count=self._contacts.row_count,
            is_busy=self._watchdog.is_busy,
            busy_s=self._watchdog.busy_s,
            suspended_satellites=self._watchdog.suspended,
            self_test_s=self._watchdog.self_test_s,
            silent_hosts=self._heartbeats.list_silent_hosts(),
            blocked_s=self._watchdog.blocked_s,
            self_test_limit_s=self._self_test_limit_s,
            tick_count=self._host.counters.launcher_ticks[0],
            peer_tick_counts=self._heartbeats.tick_counts,
            stale_releases=self._host.job.stale_releases,
            start_id=get_start_id(self._host.history_path),
            filtered_hosts=self._host.counters.list_filtered_hosts(),
        )
        self._notify_subscribers(status)

    def _run_tick(self, clock: ObserverClock) -> None:
        """Look for failures, and end the run if no process of any host has worked for too long."""
        if self._stop.done():
            return
        self._leader.inspect_leader(elapsed_s := clock.measure_tick_s())
        self._watchdog.inspect_processes(elapsed_s)
        self._heartbeats.advance_time(elapsed_s)
        self._send_new_faults()
        self._send_status()
        has_worked = self._watchdog.is_busy or self._leader.has_progressed
        cpu_wait_s = self._leader.cpu_wait_s
        ticks = self._host.counters.launcher_ticks
        # The other hosts cannot see that the leader waits for the CPU, so they are told it works.
        ticks[0], ticks[1] = ticks[0] + 1, ticks[1] + (has_worked or cpu_wait_s > elapsed_s / 2)
        self._stalled_s = 0.0 if has_worked else self._stalled_s + elapsed_s - cpu_wait_s
        if reason := self._leader.find_stall_reason(self._stalled_s, self._log_failure):
            self._request_stop(StopRun("stalled", reason))
        if self._heartbeats.has_peer_in_disk_wait():
            # If the hosts share the frozen disk, this launcher blocks too, and counts no silence.
            probe_disk(self._host.directory.lock)
        self._loop.call_later(TICK_S, self._run_tick, clock)

    def _report_progress(self) -> None:
        warnings = (*self._warnings, *filter(None, [self._log_failure]))
        if self._is_progress_known:
            self._on_progress(msgspec.structs.replace(self._progress, warnings=warnings))

    def _handle_coordinator_change(self) -> None:
        self._send_status()
        if self._injector is not None:
            self._injector.handle_coordinator_change()

    def _handle_child_event(self, endpoint: int, event: ChildEvent) -> None:
        if isinstance(event, StopRun):
            if event.status == "failed" and self._log_failure is not None:
                event = StopRun(event.status, f"{event.reason}; {self._log_failure}")
            self._request_stop(event)
        elif isinstance(event, UnscheduledFault):
            self._history.write(event)
        elif isinstance(event, LogFailure):
            self._log_failure = f"the commit log is unavailable: {event.reason}"
            self._report_progress()
        else:
            self._notify_subscribers(event)

    def _read_frame(self, connection: Connection, frame: bytearray) -> None:
        message = LAUNCHER_DECODER.decode(frame)
        if isinstance(message, FetchHistory):
            if message.start_id != self._host_zero_start_id and not self._stop.done():
                self._host_zero_start_id = message.start_id
                self._history.write(HostZeroSeen(message.start_id))
            if message.stop is not None:
                self._request_stop(message.stop)
            reply = read_chunks(self._host, message, self._has_stopped)
            connection.send_frame(encode(reply))
            if reply.is_complete:
                self._is_fetched.set()
        elif isinstance(message, ReadInputChunk):
            connection.send_frame(read_input_chunk(self._host.directory, message))
        elif self._stop.done():
            return
        elif isinstance(message, CompareLibraries):
            self._compare_libraries(connection, message)
        elif isinstance(message, Heartbeat):
            if self._heartbeats.record_heartbeat(message):
                self._stalled_s = 0.0
        elif isinstance(message, HostWarnings):
            self._warnings = message.warnings
            if limit_s := message.self_test_limits_s.get(self._host.topology.host_index):
                self._self_test_limit_s = limit_s
            for index in message.left_out_hosts:
                self._host.counters.left_out_hosts[index] = 1
            self._report_progress()
        elif isinstance(message, ReadTensorChunk | FetchTensors):
            self._tensors.handle_request(connection, message)
        elif isinstance(message, Subscribe):
            self._subscribers.add(connection)
            connection.send_frame(encode(self._scanner.list_returned_faults()))
            self._send_status()
        elif isinstance(message, DeliveryFailure):
            connection.send_frame(encode(message))  # confirms that this launcher still runs
        elif isinstance(message, Timeout | Tick | RelayedCall):
            self._supervisor.send_timer_event(message)
        elif isinstance(message, StopRun):
            self._request_stop(message)
        else:
            self._begin_attempt(connection, message)

    def _begin_attempt(self, connection: Connection, begin: BeginEpoch) -> None:
        if begin.tag.term < self._term:
            self._send_status()  # tells the sender that it is deposed
            connection.send_frame(encode(EpochReady(begin.tag, [], is_repeat=True)))
            return
        self._term, self._stalled_s, self._log_failure = begin.tag.term, 0.0, None
        counters = self._host.counters
        counters.leader_endpoint[0] = self._host.topology.satellite_count + begin.coordinator_slot
        for index in range(self._host.topology.host_count):
            set_parity(counters.exclusions, index, index in begin.excluded_hosts)
            counters.left_out_hosts[index] = 0
        own_index = self._host.topology.host_index
        if self._heartbeats.has_peer_returned:
            # An isolated host never learns that it was left out, but its connections are as stale.
            counters.exclusions[own_index] += 2
            self._heartbeats.has_peer_returned = False
        self._supervisor.epoch = begin.tag.epoch
        self._watchdog.is_led_by_ground = begin.is_led_by_ground
        self._self_test_limit_s = begin.self_test_limits_s.get(own_index)
        for endpoint in (
            self._host.coordinators if begin.progress.epoch > self._progress.epoch else ()
        ):
            counters.failures[endpoint] = 0
        self._contacts.write_rows(begin.first_contact, begin.contacts)
        if not self._host.job.scenario.ground.archive:
            self._stale_releases.add_causes(begin.tag.epoch, begin.stale_releases)
        self._history.write(EpochStarted(begin.tag.term, begin.tag.epoch))
        injector, is_running = self._injector, self._supervisor.is_running
        boundary = injector.begin_attempt(begin) if injector else None
        paused = injector.paused if injector else ()
        down = [node for node in self._host.satellites if not is_running(node) or node in paused]
        _, epoch, attempt = begin.tag
        faults = (boundary.armed, boundary.leader_fault, boundary.outage_s) if boundary else ()
        ready = EpochReady(begin.tag, down, (epoch, attempt) in self._begun_plans, *faults)
        if injector:
            timeline = injector.schedule.build_timeline(self._host.topology.satellite_count)
            ready = msgspec.structs.replace(ready, timeline=timeline)
        for earlier in range(attempt + 1):
            self._begun_plans[epoch, earlier] = None
        self._send_new_faults()
        connection.send_frame(encode(ready))
        self._progress = msgspec.structs.replace(begin.progress, launcher=self._process_key)
        self._warnings = list(begin.progress.warnings)
        self._is_progress_known = True
        self._report_progress()
