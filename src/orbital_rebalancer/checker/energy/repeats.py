"""Checks that no plan is executed twice, since it is debited once (P4).

The exception is a rewind: if no host that began a plan is still running, the simulation itself
was stopped, and the plan's earlier events are void.
"""

from collections import Counter, defaultdict
from functools import partial

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.bundles import describe_parcel
from orbital_rebalancer.records.history import GroundTrained, ParcelSent, Published, Rewound


class RepeatCheck:
    """The constructor reports the sends that repeat others without a valid Rewound event."""

    def __init__(self, log: LogReplay, history: History, findings: Findings) -> None:
        self._log = log
        events, report_repeat = history.leader_events, partial(self._report_repeat, findings)
        rewinds = {
            (event.epoch, event.attempt, event.term) for event in events if type(event) is Rewound
        }
        for epoch, attempt, term in sorted(rewinds & history.find_continued_attempts()):
            phrase = f"term {term} rewinds it, but a host that began it ran on"
            report_repeat(epoch, attempt, phrase)
        published = {
            (event.epoch, event.attempt, event.term) for event in events if type(event) is Published
        }
        terms, self._unrecorded_counts = defaultdict(list), Counter[int]()
        for epoch, attempt, term in sorted(published | history.sent_tags):
            terms[epoch, attempt].append(term)
            if len(terms[epoch, attempt]) > 1 and (epoch, attempt, term) not in rewinds:
                # Published directly follows Rewound, so a history that has it has lost neither.
                is_in_gap = (epoch, attempt, term) not in published and history.has_gap(None, epoch)
                self._unrecorded_counts[epoch] += is_in_gap and attempt == 0
                phrase = f"the terms {terms[epoch, attempt]} all executed it"
                report_repeat(epoch, attempt, phrase, is_in_gap)
        self._rewind_counts = Counter(epoch for epoch, attempt, _ in rewinds if attempt == 0)
        ground_counts = Counter(event.epoch for event in history.list_events(GroundTrained))
        for epoch, count in sorted(ground_counts.items()):
            self._check_count(epoch, "the ground", count, findings)

    def _report_repeat(
        self, findings: Findings, epoch: int, attempt: int, phrase: str, is_in_gap: bool = False
    ) -> None:
        if (logged := self._log.plans.get((epoch, attempt))) and logged.plan.format_version > 1:
            message = f"epoch {epoch} attempt {attempt}: {phrase}"
            findings.add_missing_evidence("uncharged-repeat", message, is_in_gap)

    def check_trainings(self, trainings: RecordArray, findings: Findings) -> None:
        """Report the repeats among the TRAINED rows of whole epochs."""
        keys = trainings["epoch"] * self._log.satellite_count + trainings["satellite"]
        keys, counts = np.unique(keys, return_counts=True)
        for key, count in zip(keys[counts > 1].tolist(), counts[counts > 1].tolist(), strict=True):
            epoch, satellite = divmod(key, self._log.satellite_count)
            self._check_count(epoch, f"satellite {satellite}", count, findings)

    def _check_count(self, epoch: int, trainer: str, count: int, findings: Findings) -> None:
        if count > (max_count := 1 + self._rewind_counts[epoch]):
            is_in_gap = count <= max_count + self._unrecorded_counts[epoch]
            self._report_repeat(findings, epoch, 0, f"{trainer} trained {count} times", is_in_gap)


def check_parcel_repeats(history: History, term_count: int, findings: Findings) -> None:
    """Equal ParcelSent events share one debit, and only a new term may repeat a transmission."""
    for parcel, count in Counter(map(describe_parcel, history.list_events(ParcelSent))).items():
        if count > term_count:
            message = f"{parcel} is sent {count} times in {term_count} terms"
            findings.add_violation("uncharged-repeat", message)
