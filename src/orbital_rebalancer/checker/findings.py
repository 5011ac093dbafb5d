"""What a check reports."""

from collections import Counter
from typing import Literal

import msgspec

from orbital_rebalancer.checker.codes import CODE_MEANINGS

MAX_VIOLATIONS_PER_CODE = 50

PROMISES = {code: promise for promise, codes in CODE_MEANINGS.items() for code in codes}
"""The promise of each violation code."""

Verdict = Literal["passed", "incomplete", "violated"]
"""incomplete: there is no violation, but tiles are missing, or evidence is."""


class Violation(msgspec.Struct, frozen=True):
    """One broken promise."""

    promise: str
    code: str
    message: str


class CheckResult(msgspec.Struct, frozen=True, kw_only=True):
    """The verdict, and how much evidence it rests on."""

    verdict: Verdict
    promises: dict[str, Verdict]
    """The verdict on each of P1 to P4, the link schedule and the records."""
    violations: list[Violation]
    """At most MAX_VIOLATIONS_PER_CODE of each code."""
    violation_count: int
    event_count: int
    counts: dict[str, int]
    """What was examined, by kind."""
    unverified_count: int
    unverified: dict[str, int]
    """Per violation code, the checks whose evidence was lost with a host."""


class Findings:
    """Collects the result."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.unverified: Counter[str] = Counter()
        self._violations: list[Violation] = []
        self._violation_counts: Counter[str] = Counter()

    def add_violation(self, code: str, message: str) -> None:
        """Report a broken promise."""
        self._violation_counts[code] += 1
        if self._violation_counts[code] <= MAX_VIOLATIONS_PER_CODE:
            self._violations.append(Violation(PROMISES[code], code, message))

    def add_missing_evidence(self, code: str, message: str, is_in_gap: bool) -> None:
        """Report absent evidence: a violation, unless it belongs in a gap of the history."""
        if is_in_gap:
            self.unverified[code] += 1
        else:
            self.add_violation(code, message)

    def merge_findings(self, other: "Findings") -> None:
        """Add the findings of other, as if they had been reported after these."""
        self.counts.update(other.counts)
        self.unverified.update(other.unverified)
        totals = self._violation_counts + other._violation_counts
        for violation in other._violations:
            self.add_violation(violation.code, violation.message)
        self._violation_counts = totals

    def build_result(self, event_count: int) -> CheckResult:
        """Return the result."""
        promises: dict[str, Verdict] = dict.fromkeys(CODE_MEANINGS, "passed")
        verdict: Verdict = "passed"
        if self.counts["missing_tile_count"]:
            verdict = promises["P1"] = "incomplete"
        for code in +self.unverified:
            verdict = promises[PROMISES[code]] = "incomplete"
        for code in self._violation_counts:
            verdict = promises[PROMISES[code]] = "violated"
        return CheckResult(
            verdict=verdict,
            promises=promises,
            violations=self._violations,
            violation_count=self._violation_counts.total(),
            event_count=event_count,
            counts={name: int(count) for name, count in sorted(self.counts.items())},
            unverified_count=self.unverified.total(),
            unverified=dict(+self.unverified),
        )
