"""What a leader appends: the entries of a recorded job, or those of a real one."""

import dataclasses
from collections.abc import Callable, Iterator
from functools import cache
from itertools import accumulate
from random import Random
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.ground.energy_meter import compute_charged_wh
from orbital_rebalancer.records.chain import ChainResolver, decode_entry
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.log import (
    Commit,
    Continuation,
    Finish,
    FinishStatus,
    Genesis,
    Plan,
    get_stopping_limits,
)
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.storage.commit_log import LogEntry, TermRecord

JOB_SETTINGS = {
    "data.tiles_per_satellite": 64,
    "planner.policy": "full",
    "cluster.failure_timeout_s": 1.0,
    "cluster.stall_timeout_s": 60.0,
}
"""An epoch takes about 9 s and 0.38 Wh."""
HORIZONS_S = 20.0, 40.0, 60.0, 80.0
BUDGETS_WH = None, None, 0.5, 1.0, 2.0, 100.0
RECORDED_HORIZON_S = 200.0
"""Leaves epochs for the restoration of tiles."""


class Term(NamedTuple):
    """A leader's view of its log and of the hosts."""

    number: int
    entries: list[LogEntry]
    terms: list[TermRecord]
    append_payload: Callable[[bytes], None]
    list_absent_satellites: Callable[[], set[int]]
    list_empty_satellites: Callable[[], list[int]]
    """Those of the running hosts that have no tiles."""


class Workload(Protocol):
    def build_job(self, scenario: Scenario) -> Job:
        """Return the job of a scenario that has JOB_SETTINGS."""

    def lead_term(self, job: Job, term: Term) -> Iterator[None]:
        """Append until the log has a Finish. Yield whenever the hosts must execute a plan."""


class _Recording(NamedTuple):
    job: Job
    genesis: Genesis
    plans: list[Plan]
    commits: list[Commit]
    charges_wh: list[float]
    """Up to and including each plan."""


@cache
def record_job() -> _Recording:
    job = build_custom_job(JOB_SETTINGS | {"training.horizon_s": RECORDED_HORIZON_S})
    cluster = InProcessCluster(job)
    while cluster.run_step():
        pass
    genesis, *records = cluster.read_records()
    assert isinstance(genesis, Genesis)
    plans = [record for record in records if isinstance(record, Plan)]
    commits = [record for record in records if isinstance(record, Commit)]
    charges_wh = (compute_charged_wh(job.world.energy, [encode(plan)]) for plan in plans)
    return _Recording(job, genesis, plans, commits, list(accumulate(charges_wh)))


def get_job_id(scenario: Scenario) -> str:
    return f"job-{scenario.seed}"


class RecordedWorkload:
    """Links the recorded entries into a new chain. No two leaders append equal plans or commits."""

    def __init__(self, rng: Random) -> None:
        self._rng, self._recording = rng, record_job()
        self._target_epoch = rng.choice([1, 3, 5, 100, 100, 100])
        self._plateau_epoch = rng.choice([2, 3, 100, 100])

    def build_job(self, scenario: Scenario) -> Job:
        job = self._recording.job
        return dataclasses.replace(job, job_id=get_job_id(scenario), scenario=scenario)

    def lead_term(self, job: Job, term: Term) -> Iterator[None]:
        recording, resolver = self._recording, ChainResolver()
        limits = get_stopping_limits(job.scenario.training)

        def append_record(record: Genesis | Plan | Commit | Finish) -> None:
            if not isinstance(record, Genesis):
                record = replace(record, previous_hash=resolver.head_hash)
            term.append_payload(payload := encode(record))
            resolver.add_entry(decode_entry(payload))

        def complete_epoch() -> Iterator[None]:
            yield
            append_record(replace(recording.commits[epoch], wall_s=self._rng.random()))

        records = list(resolver.iterate_committed(entry.payload for entry in term.entries))
        epoch = sum(isinstance(record, Commit) for record in records)
        last = records[-1] if records else None
        if isinstance(last, Finish):
            return
        if last is None:
            genesis = recording.genesis
            append_record(replace(genesis, job_id=job.job_id, run_id=job.run_id, limits=limits))
        if sum(isinstance(record, Plan) for record in records) > epoch:
            yield from complete_epoch()
            epoch += 1
        must_poll = isinstance(last, Continuation) and last.polls_satellites
        while (status := self._find_outcome(epoch, limits, must_poll)) is None:
            append_record(replace(recording.plans[epoch], planning_wall_s=self._rng.random()))
            yield from complete_epoch()
            epoch, must_poll = epoch + 1, False
        append_record(Finish(previous_hash=b"", status=status, reason=status))

    def _find_outcome(
        self, epoch: int, limits: StoppingLimits, must_poll: bool
    ) -> FinishStatus | None:
        """Return why the job ends after epoch. If must_poll, the target does not end it."""
        recording, budget_wh = self._recording, limits.energy_budget_wh
        outcome: FinishStatus | None = None
        if limits.stop_on_plateau and self._plateau_epoch <= epoch < self._target_epoch:
            outcome = "plateau"
        elif recording.plans[epoch].schedule.deadline_s > limits.horizon_s:
            outcome = "horizon"
        elif budget_wh is not None and recording.charges_wh[epoch] > budget_wh:
            outcome = "infeasible"
        return "reached" if epoch >= self._target_epoch and (outcome or not must_poll) else outcome
