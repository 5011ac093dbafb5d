"""Compares summary.json with the commit log."""

import math
from collections.abc import Mapping

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.records.arrays import HopKind


def _count_moves(log: LogReplay) -> tuple[int, int]:
    """Return the tiles handed from satellite to satellite, and their hops."""
    tile_count = tile_hop_count = 0
    for commit in log.commits:
        schedule, rows = log.plans[commit.epoch, 0].plan.schedule, commit.handoffs
        routes = schedule.hops["transfer"][schedule.hops["kind"] == HopKind.TILES]
        hop_counts = np.bincount(routes, minlength=len(schedule.transfers))[rows["transfer"]]
        is_move = schedule.transfers["source"][rows["transfer"]] < log.satellite_count
        sizes = (rows["stop"] - rows["first"]) * is_move
        tile_count += int(sizes.sum())
        tile_hop_count += int(sizes @ hop_counts)
    return tile_count, tile_hop_count


def check_summary(
    summary: Mapping[str, object],
    log: LogReplay,
    tile_bytes: float,
    reserve_wh: FloatArray,
    findings: Findings,
) -> None:
    """Recompute the headline numbers."""
    if log.finish is None:
        findings.add_violation("summary-mismatch", "summary.json exists, but the log has no Finish")
        return
    moved_tile_count, tile_hop_count = _count_moves(log)
    levels_wh = np.array([log.genesis.levels_wh, *(item.min_levels_wh for item in log.commits)])
    expected = {
        "reached_target": log.finish.status == "reached",
        "mission_time_s": log.commits[-1].time_s if log.commits else 0.0,
        "round_count": len(log.rounds),
        "epoch_count": len(log.commits),
        "trained_sample_count": sum(
            int(item.contributions["sample_count"].sum()) for item in log.rounds
        ),
        "satellite_count": log.satellite_count,
        "tile_count": log.class_offsets[-1],
        "moved_tile_count": moved_tile_count,
        "moved_bits": tile_hop_count * 8.0 * tile_bytes,
        "energy_wh": sum(commit.energy_wh for commit in log.commits),
        "min_reserve_margin_wh": float((levels_wh - reserve_wh).min()),
        "refused_action_count": sum(len(commit.refusals) for commit in log.commits),
    }
    if log.rounds:
        expected["validation_accuracy"] = log.rounds[-1].accuracy
    for key, value in expected.items():
        actual = summary.get(key)
        if not isinstance(actual, int | float) or not math.isclose(actual, value, rel_tol=1e-10):
            message = f"summary.json has {key} = {actual}, but the log gives {value}"
            findings.add_violation("summary-mismatch", message)
