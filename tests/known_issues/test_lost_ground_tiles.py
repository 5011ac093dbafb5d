"""An open bug of the ground as an owner of tiles."""

from contextlib import suppress
from dataclasses import replace

import msgspec
import pytest
from support.known_issues import guard_setup, mark_known_issue

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.ground_simulator import build_ground_job

pytestmark = pytest.mark.simulated


@mark_known_issue("no commit can record that the ground has lost tiles")
def test_job_without_an_archive_trains_on_after_the_ground_has_lost_a_file():
    with guard_setup():
        job = build_ground_job(0)
        ground = msgspec.structs.replace(job.scenario.ground, archive=False)
        job = replace(job, scenario=msgspec.structs.replace(job.scenario, ground=ground))
        (cluster := InProcessCluster(job)).run_until_epoch(12)
        previous = cluster.leader.committed
        del cluster.tensors.files[previous.ground_tile_files[0]]
    with suppress(InputError):
        cluster.restart_job()
        cluster.run_until_epoch(24)
    assert cluster.leader.committed.round_count > previous.round_count
