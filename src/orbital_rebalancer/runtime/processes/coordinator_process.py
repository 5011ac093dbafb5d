"""A coordinator's process: stands by, acquires a term, and executes the leader's effects."""

import asyncio
import importlib
import os
import signal
import socket
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import TYPE_CHECKING, Any

import numpy as np

from orbital_rebalancer.base.errors import ViolationError
from orbital_rebalancer.execution.leader_executor import HarnessEvent, LeaderExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.ground.leader import Leader
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.protocol.leading.lookahead import SpeculativePlan, prepare_feasible_epoch
from orbital_rebalancer.protocol.messages import (
    MESSAGE_DECODER,
    Notification,
    Tag,
    Tick,
    Timeout,
)
from orbital_rebalancer.protocol.orbit.calls import Poll
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.runtime.faults.plan_faults import PlanFaults
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter
from orbital_rebalancer.runtime.files.stale_release_file import name_start_cause
from orbital_rebalancer.runtime.hosts.control import (
    BeginEpoch,
    FaultFired,
    LogFailure,
    RelayedCall,
    StopRun,
)
from orbital_rebalancer.runtime.hosts.election import Election
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.host_links import HostLinks
from orbital_rebalancer.runtime.hosts.quorum import has_majority
from orbital_rebalancer.runtime.processes.activity import set_parity
from orbital_rebalancer.runtime.processes.children import describe_failure, describe_lost_log
from orbital_rebalancer.runtime.processes.leader_replay import read_leader_payloads
from orbital_rebalancer.runtime.processes.progress import build_progress
from orbital_rebalancer.runtime.processes.waits import Wait, WaitTracker
from orbital_rebalancer.runtime.replication.mirror import MirrorUnwritableError, add_mirror
from orbital_rebalancer.runtime.replication.tensor_replication import TensorReplicator
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.storage.commit_log import (
    FencedError,
    LogUnavailableError,
    LogUnwritableError,
)
from orbital_rebalancer.transport.connection import Connection, serve_connections
from orbital_rebalancer.transport.links import OutboundLinks

if TYPE_CHECKING:
    pass

THREAD_SWITCH_INTERVAL_S = 0.0005
"""The planning thread yields this soon to the thread that handles reports."""
MAX_LEADER_LINK_COUNT = 256
"""The idle connections that a leader keeps. The bundles of most epochs use the same relays."""
_POLL_PAYLOAD = encode(Poll())


class CoordinatorProcess:
    """The Environment of a real coordinator."""

    def __init__(self, host: Host, slot: int, control: socket.socket) -> None:
        topology, settings = host.topology, host.job.scenario.cluster
        self._host = host
        self._slot = slot
        self._control = control
        endpoint = topology.satellite_count + slot
        self._waits = WaitTracker(host.counters, endpoint, settings.stall_timeout_s)
        self._config = host.job.build_leader_config(slot, host.directory.root)
        if (workers := host.workers) is not None:
            self._config = replace(
                self._config, evaluate=workers.evaluate, start_evaluation=workers.start_evaluation
            )
        stored_log = host.deployment.open_log(host.job.scenario, host.directory.commit_log)
        self._log = add_mirror(stored_log, host.job.scenario, host.deployment, host.directory)
        self._history = HistoryWriter(host.history_path)
        self.record_event = self._history.record
        self._hosts = HostLinks(host, self._queue_event, self._history.write, self._waits)
        self._tensors = TensorReplicator(host, self._list_reachable_hosts, self._waits)
        loop = asyncio.get_running_loop()
        self._links = OutboundLinks(
            loop, topology.routes, self._handle_link_failure, host.get_exclusion_count
        )
        self._is_relaying = False
        self._thread = ThreadPoolExecutor(1)
        self._background: asyncio.Future[Any] | None = None
        self._get_first_epoch: Callable[[], SpeculativePlan | None] = lambda: None
        self._leader: Leader | None = None
        self._executor = self._build_executor(0)
        self._fault: Fault | None = None
        self._plan_faults = PlanFaults(host.job)

    def _build_executor(self, term: int) -> LeaderExecutor:
        satellite_count = self._host.topology.satellite_count
        return LeaderExecutor(self, self._log, term, satellite_count, self._host.job.has_faults)

    @property
    def _tag(self) -> Tag:
        return self._executor.tag

    def prepare_first_epoch(self) -> None:
        """Plan epoch 1 in the background, while the hosts start and join."""
        config, committed = self._config, CommittedState.from_genesis(self._config.genesis)
        task = self._thread.submit(
            prepare_feasible_epoch, config.planner, committed, config.read_clock_s
        )
        self._background, self._get_first_epoch = asyncio.wrap_future(task), task.result

    async def serve_job(self, coordinator_id: str, is_first_start: bool) -> None:
        """Acquire a term whenever the leader is absent. Notify the launchers when the run ends."""
        topology = self._host.topology
        for listener in topology.listeners[topology.satellite_count + self._slot]:
            serve_connections(asyncio.get_running_loop(), listener, self._read_frame)
        monitor = asyncio.ensure_future(self._hosts.monitor_hosts())
        election = Election(
            self._host, self._log, self._hosts, coordinator_id, self._report_log_failure
        )
        links = self._hosts.links
        try:
            await election.wait_for_hosts(self._slot, is_first_start)
            while (term := await election.acquire_term()) and not await self._run_term(term):
                await election.back_off()
            stop = StopRun("finished")
        except Exception as error:
            stop = describe_failure(error)
            is_local = isinstance(error, OSError | MirrorUnwritableError)
            is_local |= isinstance(error.__cause__, OSError)
            host_count = topology.host_count
            if is_local and topology.slot_count > 1 and has_majority(host_count - 1, host_count):
                links = [links[topology.host_index]]  # A standby on another host takes over.
        for link in links:
            link.connection.send_frame(encode(stop))
        await monitor

    async def _run_term(self, term: int) -> bool:
        """Run a term. Return whether the job has finished."""
        self._executor = self._build_executor(term)
        transitions, endpoint = (
            self._host.counters.transitions,
            self._host.topology.satellite_count + self._slot,
        )
        set_parity(transitions, endpoint, True)
        self._leader = Leader(self._config, term, self._get_first_epoch)
        self._plan_faults = faults = PlanFaults(self._host.job)
        payloads = read_leader_payloads(self._host, self._log, term, self._leader.log, faults)
        handler = self._leader.run(self._waits.track_items(payloads))
        result = None
        try:
            while True:
                try:
                    effect = handler.send(result)
                except StopIteration:
                    return True
                result = await self._execute_effect(effect)
        except FencedError:
            return False
        except LogUnwritableError:
            raise
        except LogUnavailableError as error:
            self._report_log_failure(error)
            # The launcher counts this failure, and standbys see that the leader is absent.
            self._history.flush()
            signal.raise_signal(signal.SIGKILL)
            raise
        except ConflictError as error:
            if self._log.get_leadership().term == term:
                raise ViolationError(describe_lost_log(error)) from None
            return False
        finally:
            self._leader = self._fault = None
            self._hosts.end_term()
            set_parity(transitions, endpoint, False)
            self._history.flush()
            await self._join_background()

    def _report_log_failure(self, error: LogUnavailableError) -> None:
        self._control.send(encode(LogFailure(str(error))))

    async def _execute_effect(self, effect: effects.Effect) -> Any:
        match effect:
            case effects.AppendEntry():
                self._flush_buffers()  # a satellite can serve its call during the sync
                with self._waits.enter_wait(Wait.COMMIT_LOG, len(effect.payload)):
                    self._executor.execute_effect(effect)
            case effects.StoreTensors():
                await self._tensors.store_files(effect)
            case effects.LoadTensors():
                assert self._leader is not None
                self._tensors.verify_log_version(self._leader.committed.model_version)
                data = await self._tensors.load_file(effect.name, effect.awaits_absent_hosts)
                if data is None and self._log.get_leadership().term != self._tag.term:
                    raise ConflictError(f"a later leader has deleted {effect.name}")
                return data
            case effects.BeginAttempt() | effects.AdvanceClock():
                return await self._begin_attempt(effect)
            case effects.ReceiveEvent():
                return await self._receive_event()
            case effects.RunInBackground():
                self._flush_buffers()  # the plan leaves before the thread competes
                task = asyncio.wrap_future(self._thread.submit(effect.task))
                self._background = asyncio.gather(*filter(None, (self._background, task)))
            case effects.JoinBackground():
                await self._join_background()
            case effects.Send() if self._links.is_congested(effect.target):
                await self._wait_for_link(effect.target)
                self._executor.execute_effect(effect)
            case effects.SendCall() if effect.message.payload == _POLL_PAYLOAD:
                self._is_relaying = True
                self._executor.execute_effect(effect)
                self._is_relaying = False
            case _:
                return self._executor.execute_effect(effect)
        return None

    def send_frame(self, endpoint: int, frame: bytes) -> None:
        """Queue frame. A poll opens no connection to a satellite on another host."""
        topology = self._host.topology
        if self._is_relaying and not self._links.has_link(endpoint):
            host_index = topology.find_host(endpoint)
            if host_index != topology.host_index and (link := self._hosts.members.get(host_index)):
                link.connection.send_frame(encode(RelayedCall(endpoint, frame)))
                return
        self._links.queue_frame(endpoint, frame)

    async def _wait_for_link(self, satellite: int) -> None:
        """Wait until satellite has taken all but a window of its frames, or is down."""
        self._flush_buffers()
        links, executor = self._links, self._executor
        await self._hosts.wait_in_attempt(
            Wait.REPORTS,
            lambda: satellite in executor.down_satellites or not links.is_congested(satellite),
            lambda: f"{self._host.get_endpoint_name(satellite)} did not read its messages",
        )

    def _inject_fault(self) -> None:
        """Stop or kill this process, whose messages the gate has held back since the fault."""
        if self._fault is not None:
            kind, self._fault = self._fault.kind, None
            self._flush_buffers()
            self._control.send(encode(FaultFired(kind)))
            os.kill(os.getpid(), signal.SIGSTOP if kind == "pause" else signal.SIGKILL)

    def send_notification(self, notification: Notification) -> None:
        assert isinstance(notification, Timeout | Tick), "a leader sends only expiries"
        link = self._hosts.links[self._host.topology.find_host(notification.satellite)]
        link.connection.send_frame(encode(notification))

    def _flush_buffers(self) -> None:
        self._history.flush()
        self._links.flush()

    async def _join_background(self) -> None:
        background, self._background = self._background, None
        if background is not None:
            with self._waits.enter_wait(Wait.PLANNER):  # LeaderMonitor times it
                await background

    def _read_frame(self, connection: Connection, frame: bytearray) -> None:
        self._queue_event(MESSAGE_DECODER.decode(frame))

    def _queue_event(self, event: HarnessEvent) -> None:
        if self._leader is not None:
            self._executor.add_event(event)
            self._hosts.changed.set()

    def _handle_link_failure(self, satellite: int) -> None:
        """Send the failures through the launcher, which returns them unless it has been killed.

        Its satellites can end before this process does, and that is no failure of the mission.
        """
        connection = self._hosts.links[self._host.topology.host_index].connection
        for failure in self._executor.pop_link_failures(satellite):
            connection.send_frame(encode(failure))

    def _list_reachable_hosts(self) -> list[int]:
        """Raise ConflictError if this leader is deposed, which ends its wait for the hosts."""
        self._hosts.verify_term(self._tag.term)
        return list(self._hosts.get_statuses())

    async def _begin_attempt(
        self, effect: effects.BeginAttempt | effects.AdvanceClock
    ) -> effects.AttemptConditions:
        assert self._leader is not None
        job, hosts, topology = self._host.job, self._hosts, self._host.topology
        sample_counts = np.zeros(topology.satellite_count, np.int64)
        if isinstance(effect, effects.BeginAttempt):
            sample_counts = effect.plan.schedule.sample_counts.sum(axis=1)
        host_satellites = map(topology.get_satellites, range(topology.host_count))
        loads = [
            float(sample_counts[indices.start : indices.stop].sum()) for indices in host_satellites
        ]
        await hosts.select_members(effect.tag, loads)
        self._executor.begin_attempt(effect.tag)
        self._links.close_idle(MAX_LEADER_LINK_COUNT)
        job.world.contacts.get_overlapping(*effect.interval_s)
        contacts = job.world.contacts.rows
        faults = self._plan_faults.list_faults(effect)
        progress = build_progress(job, self._leader, effect.interval_s[0], hosts.warnings)
        excluded = [index for index in range(topology.host_count) if index not in hosts.members]
        interval, limits_s = effect.interval_s, hosts.get_self_test_limits_s()
        stale_releases = {
            name_start_cause(index, status.start_id): status.stale_releases
            for index, status in hosts.get_statuses().items()
            if status.stale_releases
        } | {f"exclusion-{index}": [(0, job.class_offsets[-1])] for index in excluded}
        for link in (link for link in hosts.links if link.status is not None):
            first = min(link.contact_count, len(contacts))
            message = BeginEpoch(
                effect.tag,
                *interval,
                first,
                contacts[first:],
                faults,
                progress,
                excluded,
                limits_s,
                effect.is_led_by_ground,
                effect.charged_until_s,
                stale_releases,
                self._slot,
            )
            link.connection.send_frame(encode(message))
            link.contact_count = len(contacts)
        own_link = hosts.links[topology.host_index]
        await hosts.wait_for_launchers()
        hosts.verify_term(effect.tag.term)
        assert own_link.ready is not None
        replies = {index: link.ready for index, link in hosts.members.items() if link.ready}
        for index in range(topology.host_count):
            reply = replies.get(index)
            down = reply.down_satellites if reply else topology.get_satellites(index)
            self._executor.down_satellites.update(down)
        self._executor.gate = self._host.job.build_gate(own_link.ready.armed_faults, None)
        self._executor.timeline = own_link.ready.timeline
        self._fault = own_link.ready.leader_fault
        if is_repeat := any(reply.is_repeat for reply in replies.values()):
            self._inject_fault()
        outage_s = max((reply.outage_s for reply in replies.values()), default=0.0)
        may_have_started = is_repeat or len(replies) < topology.host_count
        return effects.AttemptConditions(outage_s, may_have_started, hosts.faults)

    async def _receive_event(self) -> effects.LeaderEvent:
        self._flush_buffers()
        while (event := self._executor.poll_event()) is None:
            await self._wait_for_events()
        if isinstance(event, effects.DeadlinePassed):
            self._inject_fault()
        return event

    async def _wait_for_events(self) -> None:
        await self._hosts.wait_in_attempt(
            Wait.REPORTS,
            self._executor.has_queued_events,
            lambda: f"no satellite reported or worked in epoch {self._tag.epoch}",
        )


def run_coordinator(
    host: Host,
    slot: int,
    coordinator_id: str,
    is_first_start: bool,
    is_fresh: bool,
    control: socket.socket,
) -> None:
    """The main function of a coordinator's process. is_fresh means that the log was empty."""
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    if is_first_start:  # loads the solvers while the launchers still fork, not at a takeover
        importlib.import_module("orbital_rebalancer.planning.planner")

    async def start_coordinator() -> None:
        coordinator = CoordinatorProcess(host, slot, control)
        if slot == 0 and is_fresh:
            coordinator.prepare_first_epoch()
        await coordinator.serve_job(coordinator_id, is_first_start)

    asyncio.run(start_coordinator())
