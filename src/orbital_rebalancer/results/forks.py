"""The epochs that satellites led and that the ground never committed."""

from collections.abc import Mapping
from typing import NamedTuple

from orbital_rebalancer.records.log import Commit, Plan, Succession
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.results.epoch_costs import (
    compute_amendment_energy,
    compute_hop_energy,
    compute_planned_energy,
)
from orbital_rebalancer.results.log_reader import LogReader


class UncommittedEpoch(NamedTuple):
    """An epoch that is only provisional."""

    epoch: int
    leader: str
    start_s: float
    end_s: float
    has_round: bool
    is_abandoned: bool
    """False if the epoch continues the committed chain, and the job ended before its delivery."""
    energy_wh: float
    """0 if the committed chain has the epoch's plan, and so its energy."""
    transfer_energy_wh: float
    base_epoch: int
    """The last committed epoch that its fork includes, or 0."""
    energy_after_target_wh: float = 0.0
    """The part of energy_wh that started after the mission time. EnergyAccount sets it."""


def list_uncommitted_epochs(reader: LogReader, world: WorldRecord) -> list[UncommittedEpoch]:
    """Return the epochs in order. reader must have read the whole log."""
    rows: dict[int, UncommittedEpoch] = {}
    plans = [record for record in reader.provisional.values() if isinstance(record, Plan)]
    planned_epochs = {plan.epoch for plan in plans if not plan.attempt}
    amendments_wh: dict[int, float] = {}
    amended_epochs: dict[int, bool] = {}
    """Whether the commit that has given a row its energy includes the amendment."""
    unsent_epochs: set[int] = set()
    live_digests = _find_longest_chain(reader.provisional, reader.orbit_head_hash)
    base_epochs = dict(reader.epochs_by_digest)
    for digest, record in reader.provisional.items():
        base_epoch = base_epochs[digest] = base_epochs.get(record.previous_hash, 0)
        is_abandoned = reader.has_later_round or digest not in live_digests
        if isinstance(record, Plan) and record.attempt:
            amendments_wh[record.epoch] = compute_amendment_energy(world, record.schedule)
            name, end_s = reader.get_leader_name(record.schedule.leader), record.schedule.deadline_s
            rows.setdefault(
                record.epoch,
                UncommittedEpoch(
                    record.epoch, name, end_s, end_s, False, True, 0.0, 0.0, base_epoch
                ),
            )
        elif isinstance(record, Plan):
            schedule = record.schedule
            rows[record.epoch] = UncommittedEpoch(
                record.epoch,
                reader.get_leader_name(schedule.leader),
                schedule.start_s,
                schedule.deadline_s,
                False,
                is_abandoned,
                compute_planned_energy(world, schedule),
                compute_hop_energy(world, schedule.select_tile_hops()),
                base_epoch,
            )
        elif isinstance(record, Commit):
            has_round = record.round is not None
            if record.is_unsent:
                unsent_epochs.add(record.epoch)
            if (row := rows.get(record.epoch)) is None:
                name, time_s = reader.get_leader_name(record.leader), record.time_s
                row = UncommittedEpoch(
                    record.epoch, name, time_s, time_s, has_round, True, 0.0, 0.0, base_epoch
                )
            elif not row.has_round:  # After a takeover, a plan has a commit on each fork.
                has_plan = record.epoch in planned_epochs and record.epoch not in unsent_epochs
                if has_plan:
                    amended_epochs[record.epoch] = len(record.missed_hops) > 1
                row = row._replace(
                    has_round=has_round,
                    is_abandoned=is_abandoned,
                    energy_wh=has_plan * record.energy_wh,
                    transfer_energy_wh=has_plan * record.transfer_energy_wh,
                )
            rows[record.epoch] = row
    for epoch, energy_wh in amendments_wh.items():
        if not amended_epochs.get(epoch):
            rows[epoch] = rows[epoch]._replace(energy_wh=rows[epoch].energy_wh + energy_wh)
    return sorted(rows.values())


def _find_longest_chain(
    entries: Mapping[bytes, Plan | Commit | Succession], head_hash: bytes
) -> set[bytes]:
    """Return the digests of the longest chain of entries that starts after head_hash."""
    lengths = {head_hash: 0}
    for digest, record in entries.items():
        if record.previous_hash in lengths:
            lengths[digest] = lengths[record.previous_hash] + 1
    digests, digest = set(), max(lengths, key=lengths.__getitem__)
    while digest != head_hash:
        digests.add(digest)
        digest = entries[digest].previous_hash
    return digests
