"""The inventories of several hosts give a class's sum although retained copies overlap."""

from types import SimpleNamespace

import pytest

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.tiles.checksum_sums import check_checksum_sums
from orbital_rebalancer.checker.tiles.inventory import read_inventories, write_inventory
from orbital_rebalancer.checker.tiles.stores import StoreFormat
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

pytestmark = pytest.mark.simulated


def test_class_sums_are_verified_if_a_former_owner_has_released_only_some_copies(tmp_path):
    job = build_custom_job({"data.skew": "iid"})
    cluster, directory = InProcessCluster(job), RunDirectory(tmp_path)
    source, target = (cluster.satellites[index]._store for index in (0, 3))
    stop = job.initial_ranges[0][0][1]
    assert target.stage_tiles(1, stop - 6, job.archive.render_records(stop - 6, stop))
    target.sync_tiles()
    source.reconcile_ownership([(0, stop - 3), *job.initial_ranges[0][1:]], 1)
    directory.history.mkdir()
    for satellite, disk in enumerate(cluster.disks):
        (path := directory.get_satellite_directory(satellite)).mkdir(parents=True)
        for name, data in disk.copy_files().items():
            (path / name).write_bytes(data)
    for index, satellites in enumerate((range(3), range(3, 6))):
        byte_count = job.dataset.spec.record_byte_count
        write_inventory(
            directory,
            index,
            satellites,
            job.role_config.genesis,
            StoreFormat(byte_count, True),
            None,
        )
    files, findings = [SimpleNamespace(start=cluster.events[0])], Findings()
    history = SimpleNamespace(host_indices=[0], hosts={0: files})
    check_checksum_sums(job, history, read_inventories(directory, None).stores, findings)
    assert findings.counts["verified_class_sum_count"] == 10
