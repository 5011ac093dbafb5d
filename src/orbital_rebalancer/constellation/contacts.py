"""The contact plan: an append-only table of one-way contacts with stable row indices."""

import math
import threading
from typing import Protocol

import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.records.arrays import CONTACT

_GENERATION_STEP_S = 600.0
_LOCK = threading.Lock()
"""The planner's thread and the coordinator's may extend a plan at once. Not an attribute, so that
plans can be copied and pickled."""


class ContactSource(Protocol):
    """Generates a fixed sequence of CONTACT rows, ordered by end_s."""

    def generate_rows(self, until_s: float) -> RecordArray:
        """Return the next rows, up to at least the last one that starts at or before until_s."""


class ContactPlan:
    """CONTACT rows ordered by end_s. Rows of one directed pair never overlap."""

    def __init__(
        self,
        rows: RecordArray | None = None,
        source: ContactSource | None = None,
        end_s: float = math.inf,
    ) -> None:
        """Hold the given rows, or those that source generates on demand, cut off at end_s."""
        self.end_s = end_s
        """No contact is open after this time."""
        self._source = source
        self._buffer: RecordArray = np.empty(0, CONTACT)
        self._ends_s = np.empty(0)
        self._row_count = 0
        self._max_duration_s = 0.0
        self.max_table_light_s = 0.0 if rows is None else float(rows["light_s"].max(initial=0))
        """The largest light time of a table. It extends training.max_contact_wait_s."""
        if rows is not None:
            self._append_rows(rows[rows["end_s"].argsort(kind="stable")])
        if source is None:
            self.end_s = float(self.rows["end_s"].max(initial=0))

    @property
    def is_computed(self) -> bool:
        """Whether rows are generated on demand. A sunlight table still makes end_s finite."""
        return self._source is not None

    @property
    def rows(self) -> RecordArray:
        """All rows generated so far, read-only. Fetch it again after get_overlapping."""
        with _LOCK:
            rows = self._buffer[: self._row_count]
        rows.flags.writeable = False
        return rows

    def get_row(self, index: int) -> RecordArray:
        """Return a row that this or another process has generated."""
        until_s = float(self.rows["end_s"][-1:].max(initial=0))
        while len(self.rows) <= index and until_s < self.end_s:
            until_s += _GENERATION_STEP_S
            self.get_overlapping(until_s, until_s)
        return self.rows[index : index + 1]

    def get_overlapping(self, start_s: float, end_s: float) -> IntArray:
        """Return the ascending indices of the rows that end after start_s and start before end_s.

        If start_s equals end_s, return the rows that are open at that instant.
        """
        end_s = min(max(end_s, math.nextafter(start_s, math.inf)), self.end_s)
        with _LOCK:
            if self._source is not None:
                if math.isinf(end_s):
                    raise ValueError("end_s must be finite for a computed contact plan")
                self._append_rows(self._source.generate_rows(end_s))
            ends_s = self._ends_s[: self._row_count]
            first, stop = ends_s.searchsorted([start_s, end_s + self._max_duration_s + 1], "right")
            indices: IntArray = first + np.flatnonzero(self._buffer["start_s"][first:stop] < end_s)
        return indices

    def _append_rows(self, rows: RecordArray) -> None:
        rows = rows[rows["start_s"] < self.end_s]
        if not len(rows):
            return
        rows["end_s"] = np.minimum(rows["end_s"], self.end_s)
        stop = self._row_count + len(rows)
        if stop > len(self._buffer):
            spare_count = max(stop, len(self._buffer) * 3 // 2) - len(self._buffer)
            self._buffer = np.concatenate((self._buffer, np.empty(spare_count, CONTACT)))
            self._ends_s = np.concatenate((self._ends_s, np.empty(spare_count)))
        self._buffer[self._row_count : stop] = rows
        self._ends_s[self._row_count : stop] = rows["end_s"]
        self._row_count = stop
        longest_s = float((rows["end_s"] - rows["start_s"]).max())
        self._max_duration_s = max(self._max_duration_s, longest_s)


def mirror_rows(rows: RecordArray) -> RecordArray:
    """Return each CONTACT row followed by its opposite direction."""
    mirrored = rows.repeat(2)
    mirrored["source"][1::2] = rows["target"]
    mirrored["target"][1::2] = rows["source"]
    return mirrored
