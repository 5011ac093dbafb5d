"""When a coordinator tries to acquire the next term. Safety rests on the log's fencing alone."""

import asyncio
import time
from collections.abc import Callable

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.records.log import Finish, decode_log_record
from orbital_rebalancer.runtime.activity import TICK_S
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.host_links import HostLinks
from orbital_rebalancer.storage.commit_log import (
    CommitLog,
    Leadership,
    LogUnavailableError,
    LogUnwritableError,
)

RESTART_GRACE_FACTOR = 5
"""Failure timeouts for which a restarted host waits for the others before it may lead."""


def has_job_finished(log: CommitLog) -> bool:
    """Return whether the last entry of log is a Finish."""
    entries = log.read_entries(max(log.get_length() - 1, 0))
    return any(isinstance(decode_log_record(entry.payload), Finish) for entry in entries)


class Election:
    """A coordinator takes over when no reachable launcher runs the log's leader."""

    def __init__(
        self,
        host: Host,
        log: CommitLog,
        hosts: HostLinks,
        coordinator_id: str,
        on_log_failure: Callable[[LogUnavailableError], None],
    ) -> None:
        self._on_log_failure = on_log_failure
        self._topology = host.topology
        self._settings = host.job.scenario.cluster
        self._log = log
        self._hosts = hosts
        self._coordinator_id = coordinator_id
        self._may_acquire_immediately = False

    async def wait_for_hosts(self, slot: int, is_first_start: bool) -> None:
        """Wait for the launchers: for all of them before epoch 1, and briefly after it."""
        hosts, settings = self._hosts, self._settings

        def has_all_hosts() -> bool:
            statuses = hosts.get_statuses().values()
            connected_count = sum(not status.silent_hosts for status in statuses)
            return connected_count == self._topology.host_count

        if self._topology.host_count == 1 and is_first_start and slot == 0:
            self._may_acquire_immediately = True  # plans epoch 1 while the launcher still forks
            return
        grace_s = settings.failure_timeout_s * (RESTART_GRACE_FACTOR if is_first_start else 1)
        started_s = time.monotonic()
        while not await hosts.wait_until(has_all_hosts, grace_s):
            if self._has_started():
                return
            if time.monotonic() - started_s > settings.stall_timeout_s:
                statuses = hosts.get_statuses()
                absent = set(range(self._topology.host_count)) - statuses.keys()
                absent.update(*(status.silent_hosts for status in statuses.values()))
                raise InfeasibleError(
                    f"hosts {sorted(absent)} did not join within cluster.stall_timeout_s; they "
                    "need the same code, scenario, data, --hosts, --run-name and secret"
                )
        if is_first_start and slot > 0:
            await asyncio.sleep(5 * TICK_S)  # slot 0 goes first

    def _has_started(self) -> bool:
        try:
            return self._log.get_length() > 0
        except LogUnavailableError:
            return False

    async def back_off(self) -> None:
        """Wait after a lost term, so that two coordinators cannot depose each other at once."""
        await asyncio.sleep(self._settings.failure_timeout_s)

    def _is_leader_absent(self, leadership: Leadership) -> bool:
        if not self._hosts.has_half_of_hosts():
            return False
        statuses, host_count = self._hosts.get_statuses(), self._topology.host_count
        leader_host = int(leadership.leader_id.partition("-")[0] or 0) % host_count
        if leader_host not in statuses:
            # A leader whose heartbeats reach most hosts continues without this host.
            reachable_count = sum(
                leader_host not in status.silent_hosts for status in statuses.values()
            )
            own_status = statuses.get(self._topology.host_index)
            if own_status is not None and leader_host in own_status.silent_hosts:
                return 2 * (reachable_count + 1) <= host_count
        running_ids = {
            coordinator_id
            for status in statuses.values()
            for coordinator_id in status.coordinator_ids
        }
        return leadership.leader_id not in running_ids - {self._coordinator_id}

    async def acquire_term(self) -> int | None:
        """Stand by until this coordinator leads, and return its term. None if the job is over."""
        suspected = None
        while True:
            try:
                # The other hosts exit when the job ends, so a late host never finds them again.
                if not self._hosts.has_half_of_hosts() and has_job_finished(self._log):
                    return None
                # etcd may be electing its own leader, and HostLinks must keep counting ticks.
                leadership = await asyncio.to_thread(self._log.get_leadership)
                is_absent = self._is_leader_absent(leadership)
                # Require two polls, because a new leader may precede its launcher's heartbeat.
                if self._may_acquire_immediately or (is_absent and leadership == suspected):
                    self._may_acquire_immediately = False
                    if term := self._log.acquire_term(leadership.term, self._coordinator_id):
                        return term
                suspected = leadership if is_absent else None
            except LogUnwritableError:
                raise
            except LogUnavailableError as error:
                self._on_log_failure(error)
                suspected = None  # the launcher ends the run if this lasts
            await asyncio.sleep(TICK_S)
