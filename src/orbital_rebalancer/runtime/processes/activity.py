"""Counters in memory that a launcher shares with its processes, and the observer's clock."""

import mmap
import time

TICK_S = 0.1
"""The interval at which launchers and coordinators look for failures."""


def allocate_counters(count: int) -> memoryview:
    return memoryview(mmap.mmap(-1, 8 * count)).cast("q")


class SharedCounters:
    """Created before the forks. Each counter has one writer at a time."""

    def __init__(self, endpoint_count: int, host_count: int) -> None:
        self.transitions = allocate_counters(endpoint_count)
        """Per endpoint. Odd while a satellite handles events, or while a coordinator leads."""
        self.failures = allocate_counters(endpoint_count)
        """Per endpoint, the unscheduled faults since it last made progress."""
        self.has_unfinished_training = allocate_counters(endpoint_count)
        """Per satellite. SatelliteProgress writes it."""
        self.exclusions = allocate_counters(host_count)
        """Per host. Odd while the leader leaves the host out. A change ends older connections."""
        self.left_out_hosts = allocate_counters(host_count)
        """Per host, 1 once the leader has left it out during the present attempt."""
        self.launcher_ticks = allocate_counters(2)
        """All ticks of the launcher, and those in which one of its processes worked."""
        self.coordinator_tokens = allocate_counters(endpoint_count)
        """Per coordinator, the random part of its id: 0 unless it runs, negated if impaired."""
        self.cannot_lead = allocate_counters(endpoint_count)
        self.wait_kinds = allocate_counters(endpoint_count)
        self.wait_byte_counts = allocate_counters(endpoint_count)
        self.wait_counts = allocate_counters(endpoint_count)
        """These four are per coordinator, whose WaitTracker writes them."""
        self.leader_endpoint = allocate_counters(1)
        """Of the coordinator that sent the last BeginEpoch, or 0 before the first one."""
        self.filtered_hosts = allocate_counters(host_count)
        """Per host, 1 if this host's probes find the ports of all its coordinators filtered."""
        self.connected_hosts = allocate_counters(host_count)
        """Per host, 1 while its launcher accepts this host's heartbeats."""

    def list_filtered_hosts(self) -> list[int]:
        return [index for index, is_filtered in enumerate(self.filtered_hosts) if is_filtered]


def set_parity(counters: memoryview, index: int, is_odd: bool) -> None:
    """Increment counters[index] unless its parity is already is_odd."""
    counters[index] += counters[index] % 2 != is_odd


class ObserverClock:
    """Measures only time in which its process ran, so that a freeze expires no timeout."""

    def __init__(self) -> None:
        self._previous_s = time.monotonic()

    def measure_tick_s(self) -> float:
        """Return the time since the previous call, but at most 2 * TICK_S."""
        previous_s, self._previous_s = self._previous_s, time.monotonic()
        return min(self._previous_s - previous_s, 2 * TICK_S)
