"""The faults that earlier plans have drawn, for the hosts that were absent at the time."""

from collections.abc import Iterable, Iterator

from orbital_rebalancer.execution.bit_flips import FlipSchedule
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.random_faults import list_attempt_faults
from orbital_rebalancer.protocol.effects import AdvanceClock, BeginAttempt
from orbital_rebalancer.protocol.messages import Tag
from orbital_rebalancer.records.log import Plan, decode_log_record
from orbital_rebalancer.scenario.faults import Fault


class PlanFaults:
    """The random faults, those that are aimed at a role, and the bit flips."""

    def __init__(self, job: Job) -> None:
        self._job, self._flips = job, FlipSchedule(job.faults)
        self._faults: dict[str, Fault] = {}

    def replay_log(self, payloads: Iterable[bytes]) -> Iterator[bytes]:
        """Yield payloads, and draw the faults of their plans again."""
        deadline_s = -1.0
        for payload in payloads:
            if self._job.has_faults and isinstance(plan := decode_log_record(payload), Plan):
                self.list_faults(BeginAttempt(Tag(0, plan.epoch, plan.attempt), plan, deadline_s))
                deadline_s = max(deadline_s, plan.schedule.deadline_s)
            yield payload

    def list_faults(self, effect: BeginAttempt | AdvanceClock) -> dict[str, Fault]:
        """Return by id the faults that effect draws, and the earlier ones that have not ended."""
        start_s = effect.interval_s[0]
        earlier = {key: fault for key, fault in self._faults.items() if fault.end_s > start_s}
        self._faults = earlier | list_attempt_faults(self._job, effect)
        self._faults |= self._flips.list_faults(effect)
        return self._faults
