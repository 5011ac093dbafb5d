"""Which checkpoints of one fork become versions, if reports are lost, repeated and reordered.

Report n has the checkpoint and the entry of round n, and repeats any number of earlier entries.
Each report stays deliverable for ever, and the ground's timeout may expire at any time. Any subset
of the checkpoints may meet the target. Not modelled: forks (see roles.py) and fragments.
"""

from typing import ClassVar, NamedTuple

from search import Violation, format_call

CLAUSES = {
    "repeated_entries": "a report has only the entries after the previous report",
    "pooled_entries": "the ground uses only a report's own entries",
    "newer_checkpoint": "the ground makes a version of any checkpoint whose entries it has",
    "reordering": "the ground commits a checkpoint at once, although it has overtaken another",
    "reordering_streak": "the ground waits for an overtaken checkpoint until its timeout",
    "reordering_timeout": "the ground waits for an overtaken checkpoint without a timeout",
}
"""By name, the behaviour without the clause."""
PROGRESS_CLAUSES = ("repeated_entries", "reordering_timeout")
TARGET_STREAK = 3


class Report(NamedTuple):
    round_count: int
    parent_count: int
    """It has the entries of the rounds after this one."""
    meets_target: bool


class ReportState(NamedTuple):
    posted: tuple = ()
    waiting: frozenset = frozenset()
    versions: tuple = ()
    # Only the properties read the remaining fields.
    arrived: frozenset = frozenset()
    has_timed_out: bool = False


def get_head(state):
    return state.versions[-1].round_count if state.versions else 0


def count_streak(reports):
    return next(
        (n for n, item in enumerate(reversed(reports)) if not item.meets_target), len(reports)
    )


def has_result(reports):
    return any(count_streak(reports[: n + 1]) >= TARGET_STREAK for n in range(len(reports)))


def has_entries(reports, head, round_count):
    """Whether reports hold the entries of all rounds after head, up to round_count."""
    rounds = {n for item in reports for n in range(item.parent_count, item.round_count)}
    return rounds >= set(range(head, round_count))


class ReportModel:
    WALK_ORDERS: ClassVar = {}

    def __init__(self, bounds, removed_clause=None):
        self.bounds, self.removed_clause = bounds, removed_clause

    def build_initial_state(self):
        return ReportState()

    def list_actions(self, state):
        if len(state.posted) < self.bounds.plan_count:
            for parent_count in range(len(state.posted) + 1):
                yield from ((self.post_report, parent_count, meets) for meets in (False, True))
        yield from ((self.receive_report, report) for report in state.posted)
        yield (self.expire_timeout,)

    def post_report(self, state, parent_count, meets_target):
        if self.removed_clause == "repeated_entries":
            parent_count = len(state.posted)
        report = Report(len(state.posted) + 1, parent_count, meets_target)
        return state._replace(posted=(*state.posted, report))

    def list_extensions(self, state, is_pooled=False):
        """Return the waiting reports that the ground could commit, the oldest first."""
        is_pooled, head = is_pooled or self.removed_clause != "pooled_entries", get_head(state)
        return [
            report
            for report in sorted(state.waiting)
            if has_entries(state.waiting if is_pooled else [report], head, report.round_count)
        ]

    def receive_report(self, state, report):
        if report.round_count > get_head(state) or self.removed_clause == "newer_checkpoint":
            state = state._replace(waiting=state.waiting | {report})
        return self.commit_reports(state._replace(arrived=state.arrived | {report}), False)

    def expire_timeout(self, state):
        if self.removed_clause == "reordering_timeout" or not self.list_extensions(state):
            return None
        return self.commit_reports(state._replace(has_timed_out=True), True)

    def commit_reports(self, state, is_overdue):
        while not has_result(state.versions) and (extensions := self.list_extensions(state)):
            report, head = extensions[0], get_head(state)
            may_end = count_streak(state.versions) + len(extensions) >= TARGET_STREAK
            may_end &= self.removed_clause != "reordering_streak"
            is_next = report.round_count <= head + 1 or self.removed_clause == "reordering"
            if not (is_next or may_end or is_overdue):
                break
            if report.round_count <= head:
                return Violation("P2: the version does not follow the committed one")
            waiting = frozenset(item for item in state.waiting if item > report)
            state = state._replace(versions=(*state.versions, report), waiting=waiting)
        return state

    def find_state_violation(self, state):
        if has_result(state.versions):
            return None
        if has_result([*state.versions, *self.list_extensions(state, is_pooled=True)]):
            return "the ground delays checkpoints that reach the target"
        first = state.posted[:TARGET_STREAK]
        if state.arrived == set(first) and has_result(first) and not state.has_timed_out:
            return "the order of the arrivals alone has cost the target"
        return None

    def find_progress_violation(self, state):
        """A checkpoint needs only its entries, and the next report needs no earlier one."""
        if has_result(state.versions):
            return None
        later = self.post_report(state, 0, False)
        for current in state, self.receive_report(later, later.posted[-1]):
            current = self.expire_timeout(current) or current
            head = get_head(current)
            for report in current.waiting if not has_result(current.versions) else ():
                is_newest = report is later.posted[-1]
                if is_newest or has_entries(current.waiting, head, report.round_count):
                    return f"progress: the checkpoint of round {report.round_count} stays unused"
        return None

    def format_action(self, action):
        return format_call(action)
