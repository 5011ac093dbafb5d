"""The faults that earlier plans have drawn, for the hosts that were absent at the time."""

from collections.abc import Iterable, Iterator

from orbital_rebalancer.execution.bit_flips import FlipSchedule
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.random_faults import list_attempt_faults
from orbital_rebalancer.protocol.effects import AdvanceClock, BeginAttempt
from orbital_rebalancer.protocol.messages import Tag
from orbital_rebalancer.records.chain import ChainEntry, decode_entry
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.log_fold import LogFold
from orbital_rebalancer.scenario.faults import Fault


class PlanFaults(LogFold):
    """The random faults, those that are aimed at a role, and the bit flips."""

    def __init__(self, job: Job) -> None:
        self._job, self._flips = job, FlipSchedule(job.faults)
        self._faults: dict[str, Fault] = {}
        self._deadline_s = -1.0

    def _list_state(self) -> list[tuple[object, Iterable[str]]]:
        return [(self, vars(self).keys() - {"_job"})]

    def add_entry(self, entry: ChainEntry, payload: bytes) -> None:
        """Draw the faults of a plan again."""
        if self._job.has_faults and isinstance(plan := entry.record, Plan):
            self.list_faults(BeginAttempt(Tag(0, plan.epoch, plan.attempt), plan, self._deadline_s))
            self._deadline_s = max(self._deadline_s, plan.schedule.deadline_s)

    def replay_log(self, payloads: Iterable[bytes]) -> Iterator[bytes]:
        """Add and yield each of payloads."""
        for payload in payloads:
            if self._job.has_faults:
                self.add_entry(decode_entry(payload), payload)
            yield payload

    def list_faults(self, effect: BeginAttempt | AdvanceClock) -> dict[str, Fault]:
        """Return by id the faults that effect draws, and the earlier ones that have not ended."""
        start_s = effect.interval_s[0]
        earlier = {key: fault for key, fault in self._faults.items() if fault.end_s > start_s}
        self._faults = earlier | list_attempt_faults(self._job, effect)
        self._faults |= self._flips.list_faults(effect)
        return self._faults
