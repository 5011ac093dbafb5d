"""Tiles that satellites capture during a job. See journal/capture.md.

Each scheduled capture has a tile id, which has no owner until its satellite stores the image.
A satellite's images are numbered from 0 in the order of their times. Those that are on board at the
start have the first numbers. They are initial tiles, which the Genesis covers, and no captures.
"""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, Ranges, RecordArray

RANGES_PER_CLASS = 2
"""A report has room for this many ranges of captured tiles."""


class CaptureSchedule(msgspec.Struct, frozen=True):
    """What the cameras will see. It is part of the simulated world, and no leader reads it.

    Ids are laid out as for Genesis.initial_counts = label_counts.
    """

    label_counts: IntArray
    times_s: FloatArray
    """By tile id. They ascend within one satellite's tiles of one class."""
    onboard_counts: IntArray | msgspec.UnsetType = msgspec.UNSET
    """[satellite, class]: the initial tiles among label_counts. Format 8 captured them."""

    @property
    def initial_counts(self) -> IntArray:
        counts = self.onboard_counts
        return np.zeros_like(self.label_counts) if counts is msgspec.UNSET else counts

    def list_initial_ranges(self) -> tuple[tuple[int, int, int], ...]:
        """Return (satellite, first, stop) of the initial tiles, by satellite and class."""
        counts, initial_counts = self.label_counts, self.initial_counts
        firsts = counts.T.cumsum().reshape(counts.T.shape).T - counts
        cells = initial_counts.nonzero()
        columns = cells[0], firsts[cells], firsts[cells] + initial_counts[cells]
        return tuple(zip(*(column.tolist() for column in columns), strict=True))


class CaptureRecord(msgspec.Struct, frozen=True):
    """What the checker needs of the cameras."""

    schedule: CaptureSchedule
    references: RecordArray
    """By tile id (records/references.py)."""


class CaptureReport(NamedTuple):
    """A satellite's captures from the number that its plan states up to stop_number."""

    satellite: int
    stop_number: int
    tiles: Ranges
    """Those that it has stored, even if it has lost them since."""
    missed_count: int
    """Those that a scheduled fault kept out of the store. It has skipped the others."""


class ReportedCaptures(msgspec.Struct, frozen=True):
    """The captures that a chain's commits cover."""

    stop_numbers: IntArray
    """By satellite, the CaptureReport.stop_number of its last commit."""
    label_counts: IntArray
    """[satellite, class]: the tiles among them, wherever they are now."""
    missed_count: int = 0

    @property
    def skipped_count(self) -> int:
        return int(self.stop_numbers.sum() - self.label_counts.sum()) - self.missed_count

    def add_reports(
        self, reports: Iterable[CaptureReport], class_offsets: IntArray
    ) -> "ReportedCaptures":
        stop_numbers, label_counts = self.stop_numbers.copy(), self.label_counts.copy()
        missed_count = self.missed_count
        for report in reports:
            stop_numbers[report.satellite] = report.stop_number
            missed_count += report.missed_count
            for first, stop in report.tiles:
                label_counts[report.satellite] += np.diff(class_offsets.clip(first, stop))
        return ReportedCaptures(stop_numbers, label_counts, missed_count)
