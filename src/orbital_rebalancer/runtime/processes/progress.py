"""What a leader reports for display."""

from collections.abc import Sequence

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.ground.leader import Leader
from orbital_rebalancer.runtime.hosts.control import Progress


def build_progress(
    job: Job, leader: Leader, time_s: float, warnings: Sequence[str] = ()
) -> Progress:
    committed, journal = leader.committed, leader.journal
    return Progress(
        epoch=journal.epoch - 1,
        mission_time_s=time_s,
        round_count=journal.round_count,
        model_version=committed.model_version,
        leader=None if journal.leader is None else job.world.node_names[journal.leader],
        accuracy=committed.accuracies[-1] if committed.accuracies else None,
        moved_tile_count=committed.moved_tile_count,
        silent_count=int(committed.silent.sum()),
        missing_tile_count=int(committed.ownership.counts[1].sum()),
        warnings=tuple(warnings),
    )
