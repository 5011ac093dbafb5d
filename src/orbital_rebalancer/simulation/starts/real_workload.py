"""The production leader, satellites and trainer under the simulated commands."""

import dataclasses
from collections.abc import Iterator
from functools import cache
from random import Random
from typing import Any

from msgspec.structs import asdict, replace

from orbital_rebalancer.checker.check import CheckResult
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.records.facts import Inventories, StoppingLimits
from orbital_rebalancer.records.history import Appended, DiskDamaged, Elected
from orbital_rebalancer.records.log import decode_log_record, get_stopping_limits
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.simulation.starts.workloads import JOB_SETTINGS, Term, get_job_id
from orbital_rebalancer.storage.commit_log import FencedError
from orbital_rebalancer.storage.memory_log import MemoryLog

JOB_VARIANTS: tuple[dict[str, Any], ...] = (
    {},
    {"training.target_accuracy": 0.3},
    {"training.aggregator": "orbit"},
)


@cache
def _build_job(variant_index: int, limits: StoppingLimits) -> Job:
    settings = {f"training.{name}": v for name, v in asdict(limits).items() if v is not None}
    return build_custom_job(JOB_SETTINGS | JOB_VARIANTS[variant_index] | settings)


class _TermLog(MemoryLog):
    """One leader's copy of the log. An append first goes to the log of the simulated host."""

    def __init__(self, term: Term) -> None:
        super().__init__()
        self.term, self.is_deposed = term, False
        self._entries, self._terms = list(term.entries), term.terms[:-1]

    def require_leadership(self) -> None:
        if self.is_deposed:
            raise FencedError(self.term.number, self.get_length(), self.term.number + 1, 0)

    def append(self, term: int, index: int, payload: bytes) -> None:
        self.term.append_payload(payload)  # Other processes run meanwhile.
        self.require_leadership()
        super().append(term, index, payload)


class _Cluster(InProcessCluster):
    """The satellites of all hosts of one run. Each term restarts them under its leader's limits."""

    log: _TermLog

    def __init__(self, job: Job) -> None:
        super().__init__(job)
        self.attempt_count = 0
        self._led_terms: set[int] = set()

    def start_term(self, job: Job, log: _TermLog) -> None:
        if isinstance(self.log, _TermLog):
            deposed_log = min(self.log, log, key=lambda each: each.term.number)
            deposed_log.is_deposed = True
            log.require_leadership()
        for index, term, payload in log.read_entries(self.log.get_length()):
            is_inventory = isinstance(decode_log_record(payload), Inventories)
            if not (term in self._led_terms or is_inventory):  # A command has led this term.
                self.events += [Elected(term, index), Appended(term, index)]
        self._led_terms.add(log.term.number)
        self.job, self.log = job, log
        self.leader_config = dataclasses.replace(job.build_leader_config(0), read_clock_s=float)
        self.restart_job()

    def _begin_attempt(
        self, effect: effects.BeginAttempt | effects.AdvanceClock
    ) -> effects.AttemptConditions:
        self.attempt_count += 1
        for satellite in self.log.term.list_empty_satellites():
            self.record_event(DiskDamaged(satellite, "wipe_disk"))
            self.disks[satellite].replace_files({})
            self.satellites[satellite] = self.start_satellite(satellite)
        conditions = super()._begin_attempt(effect)
        self._executor.down_satellites |= self.log.term.list_absent_satellites()
        return conditions


class RealWorkload:
    """The satellites' disks are not part of a directory, so no directory may be copied."""

    def __init__(self, rng: Random) -> None:
        self._variant_index = rng.randrange(len(JOB_VARIANTS))
        self._clusters: dict[str, _Cluster] = {}

    def build_job(self, scenario: Scenario) -> Job:
        job = _build_job(self._variant_index, get_stopping_limits(scenario.training))
        scenario = replace(scenario, training=job.scenario.training)
        return dataclasses.replace(job, job_id=get_job_id(scenario), scenario=scenario)

    def lead_term(self, job: Job, term: Term) -> Iterator[None]:
        if job.run_id not in self._clusters:
            self._clusters[job.run_id] = _Cluster(job)
        cluster, log = self._clusters[job.run_id], _TermLog(term)
        cluster.start_term(job, log)
        attempt_count = cluster.attempt_count
        while cluster.run_step():
            if attempt_count < cluster.attempt_count:
                attempt_count = cluster.attempt_count
                yield
                log.require_leadership()

    def check_runs(self) -> list[CheckResult]:
        clusters = self._clusters.values()
        return [cluster.check_history() for cluster in clusters if cluster.log.get_length()]
