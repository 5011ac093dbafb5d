"""Compares the initial tiles of a capture job with the cameras' schedule (P1)."""

import numpy as np
from msgspec import UNSET

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.records.captures import CaptureSchedule
from orbital_rebalancer.records.log import Genesis


def check_initial_tiles(genesis: Genesis, schedule: CaptureSchedule, findings: Findings) -> None:
    """genesis must give each satellite exactly its tiles with the capture time 0.

    A schedule of format 8 has no onboard_counts, and its job captures those tiles too.
    """
    label_counts = schedule.label_counts
    stops = label_counts.T.cumsum().reshape(label_counts.T.shape).T
    firsts = stops - label_counts
    is_on_board = (schedule.times_s == 0) & (schedule.onboard_counts is not UNSET)
    totals = np.append(0, is_on_board.cumsum())
    counts = totals[stops] - totals[firsts]
    cells = counts.nonzero()
    expected_ranges = np.column_stack([cells[0], firsts[cells], (firsts + counts)[cells]]).tolist()
    ranges = sorted(list(row) for row in genesis.initial_ranges or ())
    comparisons = {
        "Genesis.initial_ranges": ranges == expected_ranges,
        "Genesis.initial_counts": np.array_equal(genesis.initial_counts, counts),
        "CaptureSchedule.onboard_counts": np.array_equal(schedule.initial_counts, counts),
    }
    for name, is_equal in comparisons.items():
        if not is_equal:
            message = f"{name} differs from the tiles that are on board at mission time 0"
            findings.add_violation("capture-unscheduled", message)
