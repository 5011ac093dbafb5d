"""When a coordinator tries to acquire the next term. Safety rests on the log's fencing alone."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator
from itertools import islice

from orbital_rebalancer.base.errors import InfeasibleError, LimitsChangedError
from orbital_rebalancer.base.files import probe_disk
from orbital_rebalancer.records.facts import Limits
from orbital_rebalancer.records.log import (
    Continuation,
    decode_log_record,
    find_finish,
    get_stopping_limits,
)
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.host_links import HostLinks
from orbital_rebalancer.runtime.hosts.quorum import has_majority
from orbital_rebalancer.runtime.hosts.takeover import LeaderState, TakeoverRule
from orbital_rebalancer.runtime.processes.activity import TICK_S
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.storage.commit_log import (
    CommitLog,
    LogEntry,
    LogUnavailableError,
    LogUnwritableError,
    read_log_head,
)

MAX_BATCH_ENTRY_COUNT = 64
RESTART_GRACE_FACTOR = 5
"""Failure timeouts for which a restarted host waits for the others before it may lead."""
REOPENING_GRACE_FACTOR = 40
"""Likewise for a reopened job. Its hosts start one by one, and it may end after a few epochs."""


def read_newest_payloads(log: CommitLog) -> Iterator[bytes]:
    return (entry.payload for entry in read_newest_entries(log))


def read_newest_entries(log: CommitLog) -> Iterator[LogEntry]:
    """Yield the entries of log from the last to the first."""
    stop, batch_size = log.get_length(), 1
    while stop:
        first = max(stop - batch_size, 0)
        entries = list(islice(log.read_entries(first), stop - first))
        yield from reversed(entries)
        stop, batch_size = first, min(2 * batch_size, MAX_BATCH_ENTRY_COUNT)


def has_job_finished(log: CommitLog) -> bool:
    """Return whether log has a Finish that no Continuation has revoked."""
    return find_finish(read_newest_payloads(log)) is not None


def is_reopening(log: CommitLog) -> bool:
    """Return whether the last entry of log reopens the job or changes its limits."""
    records = map(decode_log_record, islice(read_newest_payloads(log), 1))
    return any(isinstance(record, Continuation | Limits) for record in records)


def require_logged_limits(log: CommitLog, training: TrainingSettings) -> None:
    """Raise LimitsChangedError if log states other limits than training."""
    if (limits := read_log_head(log).limits) and limits[-1] != get_stopping_limits(training):
        raise LimitsChangedError(f"the log has {limits[-1]}")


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
            if waited_s < grace_s and is_reopening(self._log):
                return False
            return self._log.get_length() > 0 or self._log.is_archived()
        except LogUnavailableError:
            return False

    async def back_off(self) -> None:
        """Wait after a lost term, so that two coordinators cannot depose each other at once."""
        await asyncio.sleep(self._settings.failure_timeout_s)

    def _swap_term(self, expected_term: int) -> int | None:
        """Only a command that has acquired a term changes the limits, so they hold for this one."""
        term = self._log.acquire_term(expected_term, self._coordinator_id)
        if term and self._topology.host_count > 1:
            require_logged_limits(self._log, self._training)
        return term

    async def acquire_term(self) -> int | None:
        """Stand by until this coordinator leads, and return its term. None if the job is over."""
        host_count, timeout_s = self._topology.host_count, self._settings.failure_timeout_s
        rule = TakeoverRule(host_count, self._topology.host_index, self._coordinator_id, timeout_s)
        while True:
            try:
                # The other hosts exit when the job ends, so a late host never finds them again.
                is_connected = has_majority(len(self._hosts.get_statuses()), host_count)
                if not is_connected and await asyncio.to_thread(has_job_finished, self._log):
                    return None
                # etcd may be electing its own leader, and HostLinks must keep counting ticks.
                leadership = await asyncio.to_thread(self._log.get_leadership)
                if leadership.term == 0 and await asyncio.to_thread(self._log.is_archived):
                    return None
                should_acquire = rule.should_acquire_term(leadership, self._hosts.get_statuses())
                if self._may_acquire_immediately or should_acquire:
                    self._may_acquire_immediately = False
                    if term := await asyncio.to_thread(self._swap_term, leadership.term):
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
