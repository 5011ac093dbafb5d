"""An open bug in the count of skipped captures."""

import pytest
from support.capture_jobs import build_job, run_cluster
from support.known_issues import guard_setup, mark_known_issue
from support.orbit_jobs import build_fault, get_violation_codes, list_records, wrap_function

from orbital_rebalancer.base.ranges import merge_ranges, subtract_ranges
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.records.history import Stored
from orbital_rebalancer.records.log import Commit

pytestmark = pytest.mark.simulated


@mark_known_issue("a report omits a stored capture that has taken the storage of a missing tile")
def test_stored_capture_is_not_counted_as_skipped(monkeypatch):
    """The plan of a fork that lacks the earlier reports lists none of the missing tiles."""

    @wrap_function(monkeypatch, SatelliteMachine, "_store_captures")
    def store_captures(original, self, *arguments):
        tiles, self._tiles = self._tiles, self._tiles._replace(owned=[])
        yield from original(self, *arguments)
        self._tiles = tiles

    with guard_setup():
        job = build_job("orbit", policy="none", capacity=12, has_archive=True)
        cluster = run_cluster(job, [build_fault("wipe_disk", (2,), 41, 71)])
        assert not get_violation_codes(cluster)
    events = [event for event in cluster.events if type(event) is Stored]
    reports = [item for commit in list_records(cluster, Commit) for item in commit.captures or ()]
    stored = merge_ranges([bounds for event in events for bounds in event.ranges])
    reported = merge_ranges([bounds for report in reports for bounds in report.tiles])
    assert subtract_ranges(stored, reported) == []
