"""A satellite's process: its sockets, store and event loop."""

import fcntl
import os
import socket
import time
from collections import deque
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.checksums import strip_checksum
from orbital_rebalancer.base.scratch import trim_heap
from orbital_rebalancer.base.spill import Block, SpillBuffer
from orbital_rebalancer.protocol.messages import (
    SATELLITE_PROCESS_DECODER,
    CallMessage,
    Message,
    Notification,
    PlanMessage,
    StepHint,
    Tag,
    Tick,
    TileChunk,
    Timeout,
    is_tile_frame,
)
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteConfig
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runtime.files.contact_file import read_contact_row
from orbital_rebalancer.runtime.files.history_stage import CommittingDisk, StagingWriter
from orbital_rebalancer.runtime.files.state_copy_file import StateCopyFile
from orbital_rebalancer.runtime.hosts.control import (
    CHILD_MESSAGE_BYTES,
    ArmedFaults,
    Probe,
    RelayedCall,
)
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.processes.activity import set_parity
from orbital_rebalancer.runtime.processes.children import (
    Main,
    abort_process,
    enter_batch_scheduling,
)
from orbital_rebalancer.runtime.processes.satellite_node import SatelliteNode
from orbital_rebalancer.runtime.processes.satellite_progress import SatelliteProgress
from orbital_rebalancer.runtime.processes.shared_arrays import share_array
from orbital_rebalancer.runtime.processes.training_queue import TrainingQueue
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.journal import AccountCopy
from orbital_rebalancer.training.round import ClientResult, compute_update
from orbital_rebalancer.transport.connection import Connection, serve_connections
from orbital_rebalancer.transport.links import OutboundLinks
from orbital_rebalancer.transport.poller import EpollPoller

TRAINING_LOCK_FILE = "training.lock"
CONNECT_WAIT_S = 0.05
"""How long training waits for new connections, which it would otherwise block."""
SEND_WAIT_S = 0.5
"""The same for the pieces of a large model that are still to be forwarded."""
MAX_PENDING_TILE_BYTES = 2**21
"""Further tiles that a satellite has read and cannot handle yet wait in a temporary file."""
MAX_RELAYED_BYTES = CHILD_MESSAGE_BYTES // 2
"""A longer reply to a RelayedCall goes directly to the leader."""

_CONTROL_DECODER = msgspec.msgpack.Decoder(Timeout | Tick | Probe | RelayedCall)
_FAULT_DECODER = msgspec.msgpack.Decoder(ArmedFaults)


class SatelliteProcess(SatelliteNode):
    """The Environment of a real satellite."""

    def __init__(self, host: Host, satellite: int, control: socket.socket, is_fresh: bool) -> None:
        job, topology = host.job, host.topology
        spill_buffer = SpillBuffer(host.directory.root, MAX_PENDING_TILE_BYTES)
        state_copies = StateCopyFile(host.directory.root, host.satellites)
        assert host.history_stage is not None, "run_host creates it for real processes"
        self._writer, self._local_satellites = StagingWriter(host.history_stage), host.satellites
        super().__init__(host, satellite, self._writer, spill_buffer, state_copies)
        self._control = control
        self._progress = SatelliteProgress(host.counters, satellite)
        self.build_leader_config = lambda: job.role_config
        self._trims_heap, self._needs_trim = host.conserves_memory, False
        self._queue = host.training_queue
        if self._queue is not None:
            self._queue.remove_entry(satellite)
        contacts = os.open(host.directory.contacts, os.O_RDONLY)
        self._read_contact = partial(read_contact_row, contacts)
        self._start_machine(self._read_contact, is_fresh)
        # A hint would fill the socket of a standby that a scheduled fault has paused.
        self._executor.has_idle_time = not job.has_faults
        self._poller = EpollPoller(partial(set_parity, host.counters.transitions, satellite))
        self._pending: deque[Callable[[], None]] = deque()
        """The handlers of what the poller has read. send_frame polls while a handler runs."""
        self._links = OutboundLinks(
            self._poller,
            topology.routes,
            partial(self._defer_call, self._executor.handle_link_failure),
            host.get_exclusion_count,
        )
        self._armed_tag = Tag(0, 0, 0)
        self._is_relaying = False
        """Whether the present event is a RelayedCall, whose reply takes the same path."""

    def _build_disk(self, directory: Path) -> DirectoryDisk:
        return CommittingDisk(directory, self._report_disk_error, self._commit_own_events)

    def _commit_own_events(self) -> None:
        try:
            self._writer.commit_own_events()
        except OSError as error:  # The store would take it for an error of its own disk.
            abort_process(error)

    def write_gauge(self, gauge: Gauge, account_copy: AccountCopy | None) -> None:
        self._gauge.write_gauge(gauge, account_copy, defers_sync=self._writer.is_staging)
        if self._writer.is_staging:
            self._writer.add_debit()

    def _commit_debits(self) -> None:
        if self._writer.is_staging:
            self._writer.stop_staging()

    def _run_handler(self, handler: Callable[[], None], is_call: bool = False) -> None:
        """The injector of scheduled faults reads the history, so their jobs stage nothing."""
        self._writer.is_staging = not (is_call or self._host.job.has_faults)
        handler()
        self._flush_buffers()
        self._writer.is_staging = False

    def _adapt_config(self, config: SatelliteConfig) -> SatelliteConfig:
        host = self._host
        if host.workers is not None:
            compute = partial(host.workers.compute_update, self._compute_update_locally)
            config = replace(config, compute_update=compute)
        if self._queue is not None:
            config = replace(config, share_array=partial(share_array, host.shared_array_directory))
        return config

    def serve_events(self) -> None:
        """Process events until the process is killed."""
        poller, topology = self._poller, self._host.topology
        poller.add_reader(self._control.fileno(), self._read_control)
        for listener in topology.listeners[self._satellite]:
            serve_connections(poller, listener, self._read_frame)
        while True:
            self._handle_events(None)
            if self._executor.machine.needs_training:
                self._run_training()
            if self._executor.has_idle_task and not self._links.has_unsent_bytes():
                self._executor.run_idle_task()
            if self._needs_trim and not self._is_plan_in_progress():
                self._needs_trim = False
                self._trim_heap()

    def _trim_heap(self) -> None:
        """A leader or standby keeps its free memory, since the whole job waits for its step."""
        if self._trims_heap and not self._executor.machine.has_replica:
            trim_heap()

    def _is_plan_in_progress(self) -> bool:
        return self._executor.machine.is_executing or self._links.has_unsent_bytes()

    def _run_training(self) -> None:
        self._dispatch_while(self._links.is_connecting, CONNECT_WAIT_S)
        if self._host.workers is None:
            os.sched_yield()  # relays go first, and training starts a new time slice
        elif self._queue is None:
            self._dispatch_while(self._links.has_unsent_bytes, SEND_WAIT_S)
        with self._progress.track_training():
            if self._queue is None:
                self._run_handler(self._executor.train)
            else:
                self._train_in_order(self._queue)
        self._trim_heap()

    def _train_in_order(self, queue: TrainingQueue) -> None:
        """Go on relaying until the updates that must leave earlier have reached the workers."""
        machine = self._executor.machine
        with queue.hold_entry(self._satellite, machine.report_start_s):
            while machine.needs_training and (delay_s := queue.poll_delay_s(self._satellite)):
                self._trim_heap()
                self._dispatch_while(lambda: machine.needs_training, delay_s)
            self._dispatch_while(self._links.has_unsent_bytes, SEND_WAIT_S)
            self._run_handler(self._executor.train)

    def _compute_update_locally(self, *arguments: Any) -> ClientResult:
        """After a worker's failure. The lock bounds the host's memory if all requests fail."""
        with (self._host.directory.root / TRAINING_LOCK_FILE).open("w") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_EX)
            result = compute_update(*arguments)
            trim_heap()
        return result

    def _dispatch_while(self, condition: Callable[[], bool], timeout_s: float) -> None:
        deadline_s = time.monotonic() + timeout_s
        while condition() and (now_s := time.monotonic()) < deadline_s:
            self._handle_events(deadline_s - now_s)

    def _defer_call(self, function: Callable[[Any], None], argument: object) -> None:
        self._pending.append(partial(function, argument))

    def _handle_events(self, timeout_s: float | None) -> None:
        self._poller.dispatch_events(0 if self._pending else timeout_s)
        while self._pending:
            self._pending.popleft()()

    def send_frame(self, endpoint: int, frame: bytes) -> None:
        """Queue frame, once a running peer has taken all but a window of the earlier ones.

        Meanwhile this satellite reads, so two that wait for each other both go on. The wait has no
        timeout: the launcher restarts a hung peer, and its probes wake this satellite.
        """
        if self._is_relaying and len(frame) <= MAX_RELAYED_BYTES:
            self.send_notification(RelayedCall(self._satellite, frame))
            return
        if endpoint not in self._local_satellites:
            self._commit_debits()
        if self._links.is_congested(endpoint, has_tiles := is_tile_frame(frame)):
            self._flush_buffers()
            while self._links.is_congested(endpoint, has_tiles) and not self._is_down(endpoint):
                self._poller.dispatch_events(None)
        self._links.queue_frame(endpoint, frame)

    def _is_down(self, endpoint: int) -> bool:
        """Whether endpoint reads nothing until a later attempt, which this wait would hold up."""
        host = self._host
        if endpoint >= host.topology.satellite_count:
            return host.counters.leader_endpoint[0] not in (0, endpoint)  # It has been replaced.
        if host.counters.left_out_hosts[host.topology.find_host(endpoint)]:
            return True
        return host.job.has_faults and endpoint in self._read_armed_faults().down

    def send_notification(self, notification: Notification | RelayedCall) -> None:
        self._commit_debits()
        self._history.flush()  # the notification may end the attempt, and then this process
        self._control.send(encode(notification))

    def _read_control(self) -> None:
        message = _CONTROL_DECODER.decode(self._control.recv(CHILD_MESSAGE_BYTES))
        self._defer_call(self._handle_control, message)

    def _handle_control(self, message: Timeout | Tick | Probe | RelayedCall) -> None:
        if isinstance(message, RelayedCall):
            self._is_relaying = True
            self._handle_message(SATELLITE_PROCESS_DECODER.decode(message.frame))
            self._is_relaying = False
        elif not isinstance(message, Probe):
            self._process_event(message)
        elif message.action == "sync_disk":
            self._store.test_disk()
        elif message.action == "verify_store":
            self.verify_store()

    def _read_frame(self, connection: Connection, frame: bytearray) -> None:
        if is_tile_frame(frame):
            self._defer_call(self._handle_tile_frame, self._spill_buffer.add_block(frame))
        else:
            self._defer_call(self._handle_message, SATELLITE_PROCESS_DECODER.decode(frame))

    def _handle_tile_frame(self, frame: Block) -> None:
        self._handle_message(SATELLITE_PROCESS_DECODER.decode(frame.read_all()))

    def _handle_message(self, message: Message | CallMessage | StepHint) -> None:
        if isinstance(message, StepHint):
            self._executor.add_hint(message)
            return
        if isinstance(message, PlanMessage) and message.tag > self._executor.machine.tag:
            self._links.close_idle()
        self._process_event(message)

    def _read_armed_faults(self) -> ArmedFaults:
        return _FAULT_DECODER.decode(strip_checksum(self._host.armed_faults_path.read_bytes()))

    def _load_faults(self) -> None:
        """Read the faults that the launcher has armed for its latest attempt."""
        host, armed = self._host, self._read_armed_faults()
        if armed.tag != self._armed_tag:  # A gate remembers the streams that it has cut.
            self._gate = host.job.build_gate(armed.faults, self._satellite, self._read_contact)
            self._armed_tag = armed.tag

    def _process_event(self, event: Message | CallMessage | Timeout | Tick) -> None:
        is_call = isinstance(event, CallMessage)
        if (is_call or event.tag > self._armed_tag) and self._host.job.has_faults:
            self._load_faults()
        if event.tag < self._armed_tag and not is_call:
            return  # it waited in the socket while this satellite was down
        machine = self._executor.machine
        is_new_plan = isinstance(event, PlanMessage) and event.tag > machine.tag
        previous_tag, was_executing = machine.tag, machine.is_executing
        had_replica = machine.has_replica
        if isinstance(event, TileChunk):
            self._writer.add_dependencies()
        self._run_handler(partial(self._executor.handle_event, event), is_call)
        if had_replica and not machine.has_replica:  # In a long job, many have been standbys.
            trim_heap()
        is_new_plan |= is_call and machine.tag > previous_tag  # a leader's own plan
        if (is_new_plan or was_executing) and not machine.is_executing:
            self._progress.add_completed_plan()
        self._needs_trim = self._trims_heap and (self._needs_trim or not is_call)

    def _flush_buffers(self) -> None:
        self._history.flush()
        self._links.flush()


def prepare_satellite(host: Host, satellite: int, is_fresh: bool, control: socket.socket) -> Main:
    """Return the main function of a satellite's process. is_fresh means just provisioned."""
    process = SatelliteProcess(host, satellite, control, is_fresh)

    def run_satellite(_: socket.socket) -> None:
        enter_batch_scheduling()
        process.serve_events()

    return run_satellite
