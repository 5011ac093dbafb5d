"""When a coordinator tries to acquire the next term. Safety rests on the log's fencing alone."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator
from itertools import islice
from typing import TYPE_CHECKING, cast

import msgspec

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.files import probe_disk
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.log import (
    Continuation,
    StoppingLimits,
    decode_log_record,
    find_finish,
    get_stopping_limits,
)
from orbital_rebalancer.runtime.activity import TICK_S
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.host_links import HostLinks
from orbital_rebalancer.runtime.joined_log import JoinedLog
from orbital_rebalancer.runtime.quorum import has_majority
from orbital_rebalancer.runtime.takeover import LeaderState, TakeoverRule
from orbital_rebalancer.storage.commit_log import (
    CommitLog,
    LogUnavailableError,
    LogUnwritableError,
)

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

APPROVAL_KEY = "approval"
LEADER_LIMITS_KEY = "limits"
MAX_BATCH_ENTRY_COUNT = 64
RESTART_GRACE_FACTOR = 5
"""Failure timeouts for which a restarted host waits for the others before it may lead."""
REOPENING_GRACE_FACTOR = 40
"""Likewise for a reopened job. Its hosts start one by one, and it may end after a few epochs."""


def read_newest_payloads(log: CommitLog) -> Iterator[bytes]:
    """Yield the payloads of log from the last to the first."""
    stop, batch_size = log.get_length(), 1
    while stop:
        first = max(stop - batch_size, 0)
        entries = list(islice(log.read_entries(first), stop - first))
        yield from (entry.payload for entry in reversed(entries))
        stop, batch_size = first, min(2 * batch_size, MAX_BATCH_ENTRY_COUNT)


def has_job_finished(log: CommitLog) -> bool:
    """Return whether log has a Finish that no Continuation has revoked."""
    return find_finish(read_newest_payloads(log)) is not None


def _ends_with(log: CommitLog, record_type: type) -> bool:
    entries = log.read_entries(max(log.get_length() - 1, 0))
    return any(isinstance(decode_log_record(entry.payload), record_type) for entry in entries)


def build_empty_hosts_error(run_name: str) -> InputError:
    return InputError(
        f"etcd has the log {run_name!r} of an earlier job, but no host has that job's files in "
        "its --output directory. Resume the job in its own directories. To start a new one, use "
        f"another --run-name, or first run `free-etcd --delete {run_name}`."
    )


class Election:
    """Polls the log and the launchers' statuses, and acts on TakeoverRule."""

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
        self._training = host.job.scenario.training
        self._probe_path = host.directory.lock
        self._run_name = host.deployment.run_name
        self._log = log
        self._hosts = hosts
        self._coordinator_id = coordinator_id
        self._may_acquire_immediately = False
        self._joined_log = JoinedLog(host, log)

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
            if self._may_proceed(waited_s := time.monotonic() - started_s):
                return
            if waited_s > settings.stall_timeout_s:
                statuses = hosts.get_statuses()
                absent = set(range(self._topology.host_count)) - statuses.keys()
                absent.update(*(status.silent_hosts for status in statuses.values()))
                raise InfeasibleError(
                    f"hosts {sorted(absent)} did not join within cluster.stall_timeout_s; they "
                    "need the same code, scenario, data, --hosts, --run-name and secret"
                )
        if is_first_start and slot > 0:
            await asyncio.sleep(5 * TICK_S)  # slot 0 goes first
            await self._wait_for_first_term(min(grace_s, settings.stall_timeout_s / 2))

    async def _wait_for_first_term(self, timeout_s: float) -> None:
        """Leave term 1 to slot 0, unless it fails to acquire it within timeout_s."""
        with contextlib.suppress(LogUnavailableError):  # acquire_term reports it
            for _ in range(int(timeout_s / TICK_S)):
                if (await asyncio.to_thread(self._log.get_leadership)).term:
                    return
                await asyncio.sleep(TICK_S)

    def _may_proceed(self, waited_s: float) -> bool:
        """Return whether the job has started, and may go on without the absent hosts."""
        settings = self._settings
        grace_s = min(REOPENING_GRACE_FACTOR * settings.failure_timeout_s, settings.stall_timeout_s)
        try:
            if waited_s < grace_s and _ends_with(self._log, Continuation):
                return False
            return self._log.get_length() > 0 or self._joined_log.is_job_archived()
        except LogUnavailableError:
            return False

    async def back_off(self) -> None:
        """Wait after a lost term, so that two coordinators cannot depose each other at once."""
        await asyncio.sleep(self._settings.failure_timeout_s)

    def _write_limits(self) -> None:
        """Record the limits of the next term, for a host that is absent or will be replaced."""
        if self._topology.host_count > 1:
            limits = encode(get_stopping_limits(self._training))
            cast("EtcdLog", self._log).write_metadata(LEADER_LIMITS_KEY, limits)

    def _identify_log(self, term: int) -> None:
        if term:
            self._joined_log.record_term(term)
            self._joined_log.verify_genesis()

    def _is_job_archived(self) -> bool:
        """Call this if the log has no term."""
        return self._log.is_archived() or self._joined_log.is_job_archived()

    def _require_approved_limits(self, term: int) -> None:
        """Raise InputError if host 0 has reopened the job with other limits since initial_term."""
        if self._topology.host_count == 1 or term == self._joined_log.initial_term:
            return
        log = cast("EtcdLog", self._log)
        if not (approval := log.read_metadata(APPROVAL_KEY)):
            return
        limits, length = msgspec.msgpack.decode(approval, type=tuple[StoppingLimits | None, int])
        has_other_limits = limits not in (None, get_stopping_limits(self._training))
        if has_other_limits and length == log.get_length() and _ends_with(log, Continuation):
            raise InputError(
                "host 0 has finished the job and reopened it with different stopping settings. "
                "Run `resume` on this host with the same --set options."
            )

    def _verify_job_files(self) -> bool:
        """Return whether a reachable host has files of the job. Raise InputError if no host has."""
        statuses = self._hosts.get_statuses().values()
        empty_count = sum(status.is_empty_replacement for status in statuses)
        if empty_count == self._topology.host_count:
            raise build_empty_hosts_error(self._run_name)
        return empty_count < len(statuses)

    async def acquire_term(self) -> int | None:
        """Stand by until this coordinator leads, and return its term. None if the job is over."""
        host_count, timeout_s = self._topology.host_count, self._settings.failure_timeout_s
        rule = TakeoverRule(host_count, self._topology.host_index, self._coordinator_id, timeout_s)
        while True:
            try:
                # The other hosts exit when the job ends, so a late host never finds them again.
                is_connected = has_majority(len(self._hosts.get_statuses()), host_count)
                if not is_connected and await asyncio.to_thread(has_job_finished, self._log):
                    self._joined_log.reject_reused_name()
                    return None
                # etcd may be electing its own leader, and HostLinks must keep counting ticks.
                leadership = await asyncio.to_thread(self._log.get_leadership)
                await asyncio.to_thread(self._identify_log, leadership.term)
                if leadership.term == 0 and await asyncio.to_thread(self._is_job_archived):
                    return None
                should_acquire = rule.should_acquire_term(leadership, self._hosts.get_statuses())
                if self._may_acquire_immediately or (should_acquire and self._verify_job_files()):
                    self._may_acquire_immediately = False
                    if leadership.term:
                        self._joined_log.reject_reused_name()
                    self._require_approved_limits(leadership.term)
                    self._write_limits()
                    if term := self._log.acquire_term(leadership.term, self._coordinator_id):
                        if term == 1:
                            self._joined_log.record_term(term, self._coordinator_id)
                        return term
                is_impaired = rule.leader_state == LeaderState.IMPAIRED
                if is_impaired and not await asyncio.to_thread(probe_disk, self._probe_path):
                    rule.clear_suspicion()
            except LogUnwritableError:
                raise
            except LogUnavailableError as error:
                self._on_log_failure(error)
                rule.clear_suspicion()  # the launcher ends the run if this lasts
            await asyncio.sleep(TICK_S)
