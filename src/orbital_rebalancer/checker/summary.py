"""Compares summary.json with the commit log."""

import math
from collections.abc import Mapping

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.transfers import ROW_BITS
from orbital_rebalancer.scenario.schema import Scenario


def _count_moves(log: LogReplay, commits: list[Commit]) -> tuple[int, int]:
    """Return the tiles handed from satellite to satellite, and their hops."""
    tile_count = tile_hop_count = 0
    for commit in commits:
        epochs = commit.get_handoff_ids() >> ROW_BITS
        for epoch in np.unique(epochs).tolist():
            schedule, rows = log.plans[epoch, 0].plan.schedule, commit.handoffs[epochs == epoch]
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
    scenario: Scenario,
    reserve_wh: FloatArray,
    findings: Findings,
) -> None:
    """Recompute the headline numbers."""
    if log.finish is None:
        findings.add_violation("summary-mismatch", "summary.json exists, but the log has no Finish")
        return
    # Format version 1 also reported the epochs after the horizon.
    horizon_s = scenario.training.horizon_s if log.finish.format_version > 1 else math.inf
    target_epoch = log.target_version.state.round_epoch if log.target_version else None
    epochs = [e for e in log.epochs[:target_epoch] if e.commit and e.commit.time_s <= horizon_s]
    commits = [epoch.commit for epoch in epochs if epoch.commit]
    rounds = [epoch.round for epoch in epochs if epoch.round]
    moved_tile_count, tile_hop_count = _count_moves(log, commits)
    levels_wh = np.array([log.genesis.levels_wh, *(commit.min_levels_wh for commit in commits)])
    expected = {
        "reached_target": log.finish.status == "reached",
        "mission_time_s": commits[-1].time_s if commits else 0.0,
        "round_count": len(rounds),
        "epoch_count": len(commits),
        "trained_sample_count": sum(
            int(round_record.contributions["sample_count"].sum()) for round_record in rounds
        ),
        "satellite_count": log.satellite_count,
        "tile_count": log.class_offsets[-1],
        "moved_tile_count": moved_tile_count,
        "moved_bits": tile_hop_count * 8.0 * scenario.data.tile_bytes,
        "energy_wh": sum(commit.energy_wh for commit in commits),
        "transfer_energy_wh": sum(commit.transfer_energy_wh for commit in commits),
        "min_reserve_margin_wh": float((levels_wh - reserve_wh).min()),
        "refused_action_count": sum(len(commit.refusals) for commit in commits),
    }
    if rounds:
        versions = log.versions[: len(rounds)]
        candidates = versions if log.finish.status in ("plateau", "diverged") else versions[-1:]
        expected["validation_accuracy"] = max(version.model.accuracy for version in candidates)
    if target_epoch and (restorations := log.list_commits()[target_epoch:]):
        expected["restoration_s"] = restorations[-1].time_s - commits[-1].time_s
        expected["restoration_energy_wh"] = sum(commit.energy_wh for commit in restorations)
    for key, value in expected.items():
        actual = summary.get(key)
        if not isinstance(actual, int | float) or not math.isclose(actual, value, rel_tol=1e-10):
            message = f"summary.json has {key} = {actual}, but the log gives {value}"
            findings.add_violation("summary-mismatch", message)
