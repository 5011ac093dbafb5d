"""Without a ground archive, a former owner's copy may be the last one."""

import pytest

from orbital_rebalancer.records.history import DiskDamaged
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

pytestmark = pytest.mark.simulated

SOURCE, TARGET = 1, 3


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_tiles_return_if_the_new_owner_is_wiped_after_its_receipt(aggregator):
    settings = {
        "planner.policy": "orbital_rebalancer.simulation.jobs:DeliveryPolicy",
        "training.aggregator": aggregator,
        "ground.archive": False,
        "energy.allowance_wh_per_orbit": 1000,  # leaves a surplus for the move
    }
    cluster = InProcessCluster(build_custom_job(settings))
    for epoch in range(1, 20):
        cluster.run_until_epoch(epoch)
        if moved_tile_count := cluster.leader.committed.moved_tile_count:
            break
    cluster.record_event(DiskDamaged(TARGET, "wipe_disk"))
    cluster.disks[TARGET].replace_files({})
    cluster.satellites[TARGET] = cluster.start_satellite(TARGET)
    cluster.run_until_epoch(epoch + 8)
    commits = [record for record in cluster.read_records() if isinstance(record, Commit)]
    satellite, first, stop = next(commit.returns for commit in commits if commit.returns)[0]
    assert (satellite, stop - first, moved_tile_count) == (SOURCE, 3, 3)
    assert cluster.check_history().violations == []
