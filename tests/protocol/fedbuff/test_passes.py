"""FedBuff uses every working pass, whatever the rates of the other links are."""

from collections import Counter

import msgspec
import pytest
from support.fedbuff_jobs import list_outcomes
from support.orbit_jobs import (
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
)

from orbital_rebalancer.protocol.fedbuff import satellite, server
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.updates import slice_bytes
from orbital_rebalancer.scenario.faults import Fault

pytestmark = pytest.mark.simulated

SETTINGS = {
    "training.algorithm": "fedbuff",
    "training.aggregator": "ground",
    "training.buffer_size": 1,
    "training.same_pass_return": True,
    "training.update_bits": 8,
    "training.broadcast_bits": 8,
    "planner.policy": "none",
    "faults.random_per_hour": 1e-9,
}
"""A model and an update take about 0.4 s at 1e8 bit/s, and a training takes 8 s."""
FIRST_STATION = 4


def run_job(directory, contacts, horizon_s, faults=(), settings=(), has_restarts=False):
    """contacts has (station, satellite, start_s, end_s, uplink rate, downlink rate) rows."""
    rows = [f"gs{row[0]},sat{row[1]}," + ",".join(map(str, row[2:])) for row in contacts]
    header = "source,target,start_s,end_s,rate_bps,reverse_rate_bps"
    crosslinks = ["sat0,sat1,8999,9000,1e9,", "sat2,sat3,8999,9000,1e9,"]
    (path := directory / "passes.csv").write_text("\n".join([header, *crosslinks, *rows]))
    overrides = {"constellation.contacts": str(path), "training.horizon_s": horizon_s}
    job = build_mesh_job(directory, **SETTINGS | overrides | dict(settings))
    cluster = build_cluster(job, faults, job.planner)
    for epoch in range(1, 20) if has_restarts else ():
        cluster.run_until_epoch(epoch)
        for _ in range(epoch):
            cluster.run_step()
        cluster.restart_job()
    while cluster.run_step():
        pass
    return cluster


def count_updates(cluster):
    """Return the applied updates by satellite."""
    assert get_violation_codes(cluster) == set()
    return Counter(row[0] for outcome in list_outcomes(cluster) for row in outcome.applied)


def build_passes(station, rate_bps=1e8, delay_s=0):
    """Each satellite has four passes of 100 s, less delay_s, which are 1,000 s apart."""
    return [
        (station, index, start_s + delay_s, start_s + 100, rate_bps, rate_bps)
        for index in range(4)
        for start_s in range(200 * index, 4000, 1000)
    ]


def build_slowdown(factor):
    """It affects all links of the first station for the whole job."""
    return Fault(0, "slow_link", (FIRST_STATION,), False, 1e6, factor=factor)


def build_uneven_contacts(downlink_bps):
    return [(0, 0, 0, 9000, 1e8, 1e8), (1, 1, 0, 9000, 1e8, downlink_bps)]


@pytest.mark.parametrize(("downlink_bps", "min_count"), [(3e6, 5), (1e6, 2)])
def test_slow_downlink_neither_starves_nor_delays_the_fast_one(tmp_path, downlink_bps, min_count):
    expected = count_updates(run_job(tmp_path, build_uneven_contacts(1e8)[:1], 150))
    counts = count_updates(run_job(tmp_path, build_uneven_contacts(downlink_bps), 150))
    assert counts[1] >= min_count
    assert counts[0] >= 0.9 * expected[0]


def test_slow_uplink_is_served_in_short_epochs(tmp_path):
    """The plan alone takes sat1 longer than an exchange takes sat0."""
    contacts = [(0, 0, 0, 9000, 1e9, 1e9), (1, 1, 0, 9000, 3e4, 1e9)]
    settings = {"training.model_bytes": 3e4, "training.tiles_per_s": 1000}
    assert count_updates(run_job(tmp_path, contacts, 60, settings=settings))[1] >= 1


def test_slow_control_data_takes_a_small_share_of_the_others_time(tmp_path):
    """Its plan and its report take sat1 about 4 s."""
    contacts = [(0, 0, 0, 9000, 1e9, 1e9), (1, 1, 0, 9000, 9600, 9600)]
    settings = {"training.tiles_per_s": 8}
    expected = count_updates(run_job(tmp_path, contacts[:1], 150, settings=settings))
    assert (
        count_updates(run_job(tmp_path, contacts, 150, settings=settings))[0] >= 0.8 * expected[0]
    )


def test_satellites_share_a_ground_that_limits_the_steps(tmp_path):
    contacts = [(index, index, 0, 9000, 1e8, 1e8 - 1e6 * index) for index in range(4)]
    settings = {"ground.round_overhead_s": 10, "training.tiles_per_s": 100}
    counts = count_updates(run_job(tmp_path, contacts, 300, settings=settings))
    assert min(counts[index] for index in range(4)) >= 5


@pytest.mark.parametrize("update_bits", [3, 64])
def test_restarts_keep_the_slices_of_an_update(tmp_path, update_bits):
    arguments = tmp_path, build_uneven_contacts(update_bits * 2e5), 120
    settings = {"training.update_bits": update_bits}
    expected = run_job(*arguments, settings=settings)
    cluster = run_job(*arguments, settings=settings, has_restarts=True)
    assert any(outcome.slice_files for outcome in list_outcomes(cluster))
    assert count_updates(cluster)[1] >= 2
    assert [commit.exchange for commit in list_records(cluster, Commit)] == list_outcomes(expected)


def test_update_continues_after_a_lost_slice(tmp_path):
    faults = [build_fault("link_drop", (1, FIRST_STATION + 1), 25, 26)]
    cluster = run_job(tmp_path, build_uneven_contacts(1e6), 110, faults)
    assert any(commit.silent[1] for commit in list_records(cluster, Commit))
    arrivals = (item for outcome in list_outcomes(cluster) for item in outcome.arrivals)
    assert next(item.epoch for item in arrivals if item.satellite == 1) == 1
    assert get_violation_codes(cluster) == set()


def test_session_moves_to_a_faster_station(tmp_path):
    contacts = [(0, 0, 0, 9000, 1e5, 1e5), (1, 0, 10, 9000, 1e8, 1e8)]
    assert count_updates(run_job(tmp_path, contacts, 60))[0] >= 4


def test_slow_station_gets_no_slices_that_a_fast_pass_overtakes(tmp_path):
    slow = [(1, row[1], row[2] + 500, row[3] + 500, 1e5, 1e5) for row in build_passes(0)]
    settings = {"training.same_pass_return": False}
    expected, cluster = (
        run_job(tmp_path, build_passes(0) + rows, 3500, settings=settings) for rows in ([], slow)
    )
    assert count_updates(cluster) == count_updates(expected)
    assert cluster.leader.committed.spent_wh <= 1.1 * expected.leader.committed.spent_wh


def test_slow_station_serves_while_the_fast_one_is_down(tmp_path):
    """An update takes two slow passes, and a fast one lies between them."""
    slow = [(1, 0, start_s, start_s + 30, 1e8, 1e6) for start_s in range(50, 2000, 100)]
    fast = [(0, 0, start_s, start_s + 10, 1e8, 1e8) for start_s in range(0, 2000, 100)]
    cluster = run_job(tmp_path, slow + fast, 1000, [build_fault("crash", (FIRST_STATION,), 0, 1e6)])
    assert count_updates(cluster)[0] >= 3


@pytest.mark.parametrize("rate_bps", [1e8, 1e9])
def test_sessions_avoid_a_crashed_station(tmp_path, rate_bps):
    """Its contacts open first. The failure costs each satellite at most one pass."""
    contacts = build_passes(0, rate_bps) + build_passes(1, delay_s=10)
    faults = [build_fault("crash", (FIRST_STATION,), 0, 1e6)]
    cluster = run_job(tmp_path, contacts, 4000, faults, {"training.same_pass_return": False})
    assert min(count_updates(cluster)[index] for index in range(4)) >= 2


def test_sessions_return_to_a_station_that_has_recovered(tmp_path):
    contacts = [(0, 0, 0, 9000, 1e8, 1e8), (1, 0, 0, 9000, 1e6, 1e6)]
    cluster = run_job(tmp_path, contacts, 300, [build_fault("crash", (FIRST_STATION,), 0, 20)])
    assert count_updates(cluster)[0] >= 10


def test_measured_rates_outlast_the_time_between_passes(tmp_path):
    """A model and an update take 20 s each, and a poll at 1/16 of the rate would time out."""
    faults, settings = [build_slowdown(0.02)], {"training.same_pass_return": False}
    cluster = run_job(tmp_path, build_passes(0), 4000, faults, settings)
    assert min(count_updates(cluster)[index] for index in range(4)) >= 2
    assert sum(any(commit.missed_hops) for commit in list_records(cluster, Commit)) == 1


def test_slowed_one_way_contacts_need_no_poll(tmp_path):
    """The uplink has closed before the downlink opens, so no report can measure either."""
    contacts = [(0, 0, start_s, start_s + 30, 1e8, 0) for start_s in range(0, 3000, 500)]
    contacts += [(0, 0, start_s, start_s + 30, 0, 1e8) for start_s in range(40, 3000, 500)]
    assert count_updates(run_job(tmp_path, contacts, 3000, [build_slowdown(0.5)]))[0] >= 3


def test_slowed_update_outlasts_an_epoch(tmp_path):
    """It takes 400 s, and training.contact_wait_s is shorter."""
    contacts = [(0, 0, 0, 9000, 1e8, 1e6)]
    cluster = run_job(tmp_path, contacts, 1500, [build_slowdown(0.1)])
    assert count_updates(cluster)[0] >= 2


def send_shorter_slices(patch):
    """The ground takes the omitted bytes from the satellite's memory."""
    omitted = {}

    def slice_update(update, first_byte, stop_byte):
        if stop_byte is None:
            return slice_bytes(update, first_byte, None)
        piece = slice_bytes(update, first_byte, first_byte + 8)
        omitted[piece.exact.tobytes() + piece.packed.tobytes()] = update, first_byte, stop_byte
        return piece

    @wrap_function(patch, server.FedBuffServer, "add_report")
    def add_report(original, self, message):
        if (piece := message.last_piece) and piece.nbytes == 8:
            piece = slice_bytes(*omitted[piece.exact.tobytes() + piece.packed.tobytes()])
        original(self, msgspec.structs.replace(message, last_piece=piece))

    patch.setattr(satellite, "slice_bytes", slice_update)


def test_checker_finds_a_slice_that_no_message_carried(tmp_path, monkeypatch):
    send_shorter_slices(monkeypatch)
    cluster = run_job(tmp_path, build_uneven_contacts(1e6), 60)
    assert get_violation_codes(cluster) == {"contribution-not-sent"}
