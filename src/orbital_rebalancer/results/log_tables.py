"""The rows of a run's tables. docs/reference/results.md explains the columns."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.records.scheduled_transfers import get_spans
from orbital_rebalancer.records.transfers import ROW_BITS
from orbital_rebalancer.results.log_reader import LoggedEpoch, LogReader


class EpochRow(NamedTuple):
    """A committed epoch."""

    epoch: int
    leader: str
    start_s: float
    mission_time_s: float
    ground_time_s: float
    energy_wh: float
    round: int | None
    contributor_count: int
    sample_count: int
    training_loss: float | None
    moved_tile_count: int
    """Handed off in this epoch."""
    has_failed: bool
    is_after_result: bool


class RoundRow(NamedTuple):
    """A round, or a model version with the rounds since the previous one.

    The fields of the model are None for a round that became no version.
    """

    round: int
    epoch: int
    mission_time_s: float
    duration_s: float
    validation_accuracy: float | None
    min_class_recall: float | None
    contributor_count: int
    eligible_count: int
    sample_count: int
    amendment_count: int
    moved_tile_count: int
    energy_wh: float
    epoch_wall_s: float
    algorithm: str
    training_loss: float | None
    model_version: int | None
    missed_update_count: int
    leader: str
    stage: str


class TransferRow(NamedTuple):
    """A row of transfers.csv."""

    epoch: int
    source: str
    target: str
    class_name: str
    planned_tile_count: int
    tile_count: int
    hop_count: int
    start_s: float
    end_s: float
    bits: float


def update_transfers(rows: dict[int, TransferRow], reader: LogReader, epoch: LoggedEpoch) -> None:
    """Add the transfers that epoch opens to rows, which are by id, and update the others."""
    plan, names, class_names = epoch.plans[0], reader.genesis.node_names, reader.genesis.class_names
    hops = plan.schedule.select_tile_hops()
    _, first_hops, hop_counts = np.unique(hops["transfer"], return_index=True, return_counts=True)
    columns = (
        get_spans(plan.schedule, plan.epoch)["transfer_id"],
        plan.schedule.transfers,
        hop_counts,
        hops["start_s"][first_hops],
        hops["end_s"][first_hops + hop_counts - 1],
    )
    for key, (source, target, class_index, planned_count), hop_count, start_s, end_s in zip(
        *(column.tolist() for column in columns), strict=True
    ):
        if planned_count:
            labels = (names[source], names[target], class_names[class_index])
            rows[key] = TransferRow(
                plan.epoch, *labels, planned_count, 0, hop_count, start_s, end_s, 0.0
            )
        else:
            rows[key] = rows[key]._replace(end_s=end_s)
    for opening_plan, counts in epoch.deliveries:
        for index in np.flatnonzero(counts).tolist():
            row = rows[key := (opening_plan.epoch << ROW_BITS) + index]
            tile_count = row.tile_count + int(counts[index])
            bits = tile_count * row.hop_count * 8.0 * reader.scenario.data.tile_bytes
            rows[key] = row._replace(tile_count=tile_count, bits=bits)
