"""The options of a launcher that a started job fixes."""

import pytest
from msgspec.structs import replace
from support.table_jobs import RING_JOB, run_scenario

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import build_job
from orbital_rebalancer.jobs.stored_job_checks import require_continuable_job
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.loader import load_scenario

pytestmark = pytest.mark.processes


def test_job_continues_with_another_bind_address_but_not_as_another_host(tmp_path):
    directory = RunDirectory(run_scenario(tmp_path, RING_JOB).directory)
    inputs = load_inputs(load_scenario(tmp_path / "scenario.toml"))
    job = build_job(inputs, "", inputs.profile)
    options = replace(read_identity(directory).options, bind_address="127.0.0.1")
    require_continuable_job(directory, options, job)
    with pytest.raises(InputError, match="the host options were"):
        require_continuable_job(directory, replace(options, host_index=1), job)
