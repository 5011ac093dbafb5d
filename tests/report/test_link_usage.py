"""The report's use of each link."""

import pytest
from support.table_jobs import ORBIT_JOB, build_mesh, build_pass, run_scenario

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.run_data import read_run
from orbital_rebalancer.report.run_statistics import compute_link_usage

pytestmark = pytest.mark.processes


def test_hop_that_outlasts_the_job_counts_only_until_its_end(tmp_path):
    """A later checkpoint is on the second station's downlink when the target is reached."""
    settings = ORBIT_JOB | {"training.model_bytes": 1e8, "training.target_accuracy": 0.25}
    settings |= {"training.tiles_per_s": 30}
    contacts = [*build_mesh(range(4)), *(build_pass(i, i, rates_bps=(1e9, 4e6)) for i in (0, 1))]
    result = run_scenario(tmp_path, settings, contacts=contacts)
    run = read_run(RunDirectory(result.directory))
    hops, usage = run.parcel_hops, compute_link_usage(run)
    hops = hops[(hops["target"] >= run.satellite_count) & (hops["start_s"] < run.end_s)]
    assert hops["end_s"].max() > run.end_s + 1
    expected_s = (hops["end_s"].clip(max=run.end_s) - hops["start_s"]).sum()
    assert usage.models_s[usage.target >= run.satellite_count].sum() == pytest.approx(expected_s)
