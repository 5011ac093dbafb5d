"""A satellite acts only after write_gauge, which syncs, has stored the debit of that action."""

from collections import Counter

import pytest
from support.orbit_jobs import build_cluster, build_mesh_job, list_records, wrap_function

from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.records.history import ParcelSent
from orbital_rebalancer.records.log import Plan

pytestmark = pytest.mark.simulated


def test_gauge_holds_the_debit_before_each_action(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, SatelliteExecutor, "execute_effect")
    def check_gauge(original, executor, effect):
        gauge = executor._environment.read_gauge()
        if isinstance(effect, effects.Record) and isinstance(effect.event, ParcelSent):
            assert gauge.clock_s >= effect.event.segments[-1][1]
            action_counts["parcel"] += 1
        elif isinstance(effect, effects.Train | effects.Send):
            assert gauge.time_s > list_records(cluster, Plan)[-1].schedule.start_s
            action_counts[type(effect).__name__] += 1
        return original(executor, effect)

    action_counts = Counter()
    cluster = build_cluster(build_mesh_job(tmp_path, **{"training.horizon_s": 40}))
    while cluster.run_step():
        pass
    assert action_counts.keys() == {"parcel", "Train", "Send"}
