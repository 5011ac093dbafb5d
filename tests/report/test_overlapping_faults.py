"""The report of a run whose leader crashes while a partitioned satellite loses its disk."""

import csv

import pytest
from support.table_jobs import ORBIT_JOB, build_mesh, build_pass, run_scenario

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.leaders import list_leader_intervals
from orbital_rebalancer.report.run_data import read_run
from orbital_rebalancer.report.run_tables import build_energy_table

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """A standby takes over. sat7 has no tiles from its wipe until after the target."""
    settings = ORBIT_JOB | {"ground.archive": True, "data.tile_bytes": 27e6}
    faults = [(31, "partition", "sat7", 20), (32, "wipe_disk", "sat7")]
    result = run_scenario(
        tmp_path_factory.mktemp("faults"),
        settings | {"training.target_accuracy": 0.8},
        contacts=[*build_mesh(range(12)), build_pass(0, 10), build_pass(1, 11)],
        faults=[(30, "crash", "leader", 60), *faults],
    )
    return read_run(RunDirectory(result.directory))


def test_energy_table_has_the_restoration_after_the_target(run):
    assert run.restoration_wh > 1
    rows = csv.DictReader(build_energy_table(run).csv.decode().splitlines())
    restoration_wh = sum(float(row["energy_wh"]) for row in rows if "restor" in row["use"])
    assert restoration_wh == pytest.approx(run.restoration_wh, rel=0.05)


def test_wipe_has_the_updates_that_an_empty_store_misses(run):
    counts = {effect.kind: effect.missed_update_count for effect in list_fault_effects(run)}
    assert counts["wipe_disk"] + counts["partition"] > 8
    assert counts["partition"] <= 3  # It overlaps at most three rounds.


def test_tables_agree_on_the_leader_of_a_failed_epoch(run):
    row = next(row for row in run.epoch_rows if row.has_failed)
    intervals = list_leader_intervals(run)
    [interval] = [item for item in intervals if item.start_s <= row.start_s < item.end_s]
    assert run.summary["leader_change_count"] >= 1
    assert row.leader == interval.leader
