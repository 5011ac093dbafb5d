"""Heartbeats from every host to every other one.

A launcher blocks while it forks or waits for its disk, so a process that does neither sends them.
"""

import resource
import time

from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.runtime.hosts.control import Heartbeat
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.port_probe import PortProbe
from orbital_rebalancer.runtime.processes.activity import TICK_S, ObserverClock
from orbital_rebalancer.runtime.processes.children import read_process_state
from orbital_rebalancer.runtime.processes.process_health import DISK_TIMEOUT_FACTOR, ProcessState
from orbital_rebalancer.transport.connection import Connection
from orbital_rebalancer.transport.poller import EpollPoller

HEARTBEATS_PER_TIMEOUT = 8
STOPPED_TIMEOUT_SHARE = 1 / 3
"""Of failure_timeout_s. A hung sender is replaced before the other hosts find this one silent."""
DISK_WAIT_TIMEOUT_FACTOR = 2
"""Failure timeouts for which a launcher may wait for its disk in one tick, and still be heard."""
PROBE_TIMEOUT_FACTOR = 3
"""Failure timeouts for a probe's handshake, which must outlast a congested link's lost packets."""
DESCRIPTOR_RESERVE = 16
"""Per peer, the open files that its probes leave for other uses."""
MAX_PADDING_BYTES = 9000
"""A jumbo frame. Only loopback has larger segments."""


def _create_probes(host: Host, peers: set[int]) -> dict[int, dict[int, PortProbe]]:
    """Return by peer and endpoint a probe of each port, as far as the open file limit allows."""
    topology, timeout_s = host.topology, host.job.scenario.cluster.failure_timeout_s
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    max_count = max(hard_limit // len(peers) - DESCRIPTOR_RESERVE, 1)

    def list_endpoints(peer: int) -> list[int]:
        coordinators = (topology.satellite_count + slot for slot in topology.get_slots(peer))
        return [*topology.get_satellites(peer), *coordinators][-max_count:]

    probe_count = sum(len(list_endpoints(peer)) for peer in peers)
    return {
        peer: {
            endpoint: PortProbe(
                topology.routes[endpoint].address, PROBE_TIMEOUT_FACTOR * timeout_s, probe_count
            )
            for endpoint in list_endpoints(peer)
        }
        for peer in peers
    }


def _has_filtered_port(host: Host, probes: dict[int, PortProbe]) -> bool:
    """A standby's port does not count, because no satellite sends to it."""
    satellite_count, leader = host.topology.satellite_count, host.counters.leader_endpoint[0]
    return any(
        probe.is_filtered and (endpoint < satellite_count or endpoint == leader)
        for endpoint, probe in probes.items()
    )


def _are_coordinators_filtered(host: Host, probes: dict[int, PortProbe]) -> bool:
    endpoints = [endpoint for endpoint in probes if endpoint >= host.topology.satellite_count]
    return bool(endpoints) and all(probes[endpoint].is_filtered for endpoint in endpoints)


def send_heartbeats_forever(host: Host, launcher_id: int) -> None:
    """Send heartbeats unless the process launcher_id is stopped, or has been blocked for long.

    A peer that filters the port of a satellite or of the leader gets none, and so is cut off.
    """
    topology, ticks = host.topology, host.counters.launcher_ticks
    timeout_s = host.job.scenario.cluster.failure_timeout_s
    interval_s = min(timeout_s / HEARTBEATS_PER_TIMEOUT, 2 * TICK_S)
    poller, clock, tick_count = EpollPoller(), ObserverClock(), 0
    blocked_s = disk_wait_s = 0.0

    def connect_peer(peer: int) -> tuple[Connection, float]:
        route = topology.launcher_routes[peer]
        connection = Connection(poller, *route, lambda *_: None, lambda _: None)
        connection.queue_frame(host.encode_library_versions())
        return connection, time.monotonic()

    peers = set(range(topology.host_count)) - {topology.host_index}
    connections = {peer: connect_peer(peer) for peer in peers}
    probes = _create_probes(host, peers)
    while True:
        deadline_s = time.monotonic() + interval_s
        while (remaining_s := deadline_s - time.monotonic()) > 0:
            poller.dispatch_events(remaining_s)
        if tick_count != ticks[0]:
            tick_count, blocked_s, disk_wait_s = ticks[0], 0.0, 0.0
        elapsed_s, state = clock.measure_tick_s(), read_process_state(launcher_id)
        blocked_s += elapsed_s
        disk_wait_s = disk_wait_s + elapsed_s if state == ProcessState.IN_DISK_WAIT else 0.0
        if state == ProcessState.STOPPED or blocked_s > DISK_TIMEOUT_FACTOR * timeout_s:
            continue
        is_in_disk_wait = disk_wait_s > DISK_WAIT_TIMEOUT_FACTOR * timeout_s
        fields = topology.host_index, ticks[1], host.read_coordinators(), tick_count
        for peer, (connection, opened_s) in connections.items():
            # TCP's retransmission back-off would delay a handshake long after a partition's end.
            is_overdue = connection.is_connecting and time.monotonic() - opened_s > timeout_s
            if connection.is_closed or is_overdue:
                connection.abort()
                connections[peer] = connect_peer(peer)
            is_absent = connections[peer][0].is_connecting or connection.is_closed
            host.counters.connected_hosts[peer] = not is_absent
            for probe in probes[peer].values():
                if is_absent:
                    probe.reset_connection()  # an absent host says nothing about its filter
                else:
                    probe.poll_connection(elapsed_s)
            host.counters.filtered_hosts[peer] = _are_coordinators_filtered(host, probes[peer])
            if not _has_filtered_port(host, probes[peer]):
                segment_bytes = connection.get_segment_bytes() or MAX_PADDING_BYTES
                padding = bytes(min(segment_bytes, MAX_PADDING_BYTES))
                heartbeat = Heartbeat(*fields, padding, is_in_disk_wait)
                connections[peer][0].send_frame(encode(heartbeat))


class HeartbeatMonitor:
    """A launcher's record of the other hosts' heartbeats. It does no I/O."""

    def __init__(self, host_count: int, own_index: int, failure_timeout_s: float) -> None:
        self._timeout_s = failure_timeout_s
        peers = [peer for peer in range(host_count) if peer != own_index]
        self._coordinators: dict[int, dict[str, bool]] = {}
        self.has_peer_returned = False
        """Set when a silent host is heard again. The launcher clears it."""
        self._silences_s = dict.fromkeys(peers, float("inf"))
        self._work_counts = dict.fromkeys(peers, 0)
        self.tick_counts = dict.fromkeys(peers, 0)
        self._peers_in_disk_wait: set[int] = set()

    def record_heartbeat(self, heartbeat: Heartbeat) -> bool:
        """Return whether the sender's processes have worked since its previous heartbeat."""
        peer = heartbeat.host_index
        if heartbeat.is_in_disk_wait:
            self._peers_in_disk_wait.add(peer)
            return False
        self._peers_in_disk_wait.discard(peer)
        has_worked = heartbeat.work_count != self._work_counts[peer]
        self.has_peer_returned |= self._silences_s[peer] > self._timeout_s
        self._coordinators[peer] = heartbeat.coordinators
        self.tick_counts[peer] = heartbeat.tick_count
        self._silences_s[peer], self._work_counts[peer] = 0.0, heartbeat.work_count
        return has_worked

    def advance_time(self, elapsed_s: float) -> None:
        """Add elapsed_s, in which the launcher ran, to each host's silence."""
        for peer in self._silences_s:
            self._silences_s[peer] += elapsed_s

    def has_peer_in_disk_wait(self) -> bool:
        """Return whether a host that waits for its disk is about to count as silent."""
        return any(self._silences_s[peer] <= self._timeout_s for peer in self._peers_in_disk_wait)

    def get_coordinators(self) -> dict[str, bool]:
        """Return Heartbeat.coordinators of all hosts that are not silent."""
        return {
            coordinator_id: is_healthy
            for peer, coordinators in self._coordinators.items()
            if self._silences_s[peer] <= self._timeout_s
            for coordinator_id, is_healthy in coordinators.items()
        }

    def list_silent_hosts(self) -> list[int]:
        """Return the hosts without a heartbeat in the last failure_timeout_s."""
        return [peer for peer, silence_s in self._silences_s.items() if silence_s > self._timeout_s]
