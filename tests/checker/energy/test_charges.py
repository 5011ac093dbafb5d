"""A schedule that leaves out one charge runs to its end, and the checker reports it."""

import msgspec
import pytest
from support.recording import get_codes

from orbital_rebalancer.planning.search import strategy
from orbital_rebalancer.protocol.leading import model_server
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import Sent
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

pytestmark = pytest.mark.simulated

SETTINGS = {
    "planner.policy": "none",
    "constellation.satellites_per_plane": 3,
    "training.algorithm": "kfac",
    "training.update_bits": 8,
}
SLOW_UPLINK = {"ground.uplink_rate_bps": 1e7}


class EditingPlanner:
    def __init__(self, original, edit):
        self._original, self._edit = original, edit

    def schedule_epoch(self, snapshot):
        schedule = self._original.schedule_epoch(snapshot)
        return self._edit(schedule) or schedule


def run_round(edit=lambda schedule: None, overrides=None):
    job = build_custom_job(SETTINGS | (overrides or {}))
    cluster = InProcessCluster(job, planner=EditingPlanner(job.planner, edit))
    cluster.run_until_epoch(1)
    assert cluster.leader.committed.model_version == 1
    return cluster


@pytest.mark.parametrize("overrides", [{}, SLOW_UPLINK])
@pytest.mark.parametrize(
    ("field", "factor", "expected_codes"),
    [
        ("broadcast_bits", 1.0, set()),
        ("broadcast_bits", 0.99, {"wrong-nominal-size"}),
        ("update_bits", 0.99, {"wrong-nominal-size"}),
        ("carry_bits", 0.9, {"wrong-nominal-size"}),
        ("sample_cost", 0.99, {"training-too-fast"}),
        ("fixed_sample_cost", 0.9, {"training-too-fast"}),
        ("server_s", 0.9, {"uncharged-ground-time"}),
        ("sample_cost", 1.01, {"wrong-training-charge"}),
        ("fixed_sample_cost", 1.1, {"wrong-training-charge"}),
    ],
)
def test_undercharged_round_cost(monkeypatch, overrides, field, factor, expected_codes):
    compute_round_cost = strategy.compute_round_cost

    def compute_lower_cost(*arguments):
        cost = compute_round_cost(*arguments)
        return cost._replace(**{field: factor * getattr(cost, field)})

    monkeypatch.setattr(strategy, "compute_round_cost", compute_lower_cost)
    assert get_codes(run_round(overrides=overrides).check_history()) == expected_codes


@pytest.mark.parametrize("field", ["sample_cost", "fixed_sample_cost"])
def test_wrong_scale_shared_by_the_planner_and_the_log(monkeypatch, field):
    compute_round_cost = strategy.compute_round_cost

    def compute_higher_cost(*arguments):
        cost = compute_round_cost(*arguments)
        return cost._replace(**{field: 1.1 * getattr(cost, field)})

    for module in (strategy, model_server):
        monkeypatch.setattr(module, "compute_round_cost", compute_higher_cost)
    assert get_codes(run_round().check_history()) == {"wrong-training-charge"}


@pytest.mark.parametrize(
    ("factor", "expected_codes"),
    [(1, set()), (1.1, {"training-too-fast"}), (0, {"wrong-training-charge"})],
)
def test_round_of_two_samples_is_charged_the_factors_of_two_tiles(
    monkeypatch, factor, expected_codes
):
    compute_round_cost = strategy.compute_round_cost

    def compute_other_cost(*arguments):
        cost = compute_round_cost(*arguments)
        costs = tuple((count, factor * value) for count, value in cost.first_tile_costs)
        return cost._replace(first_tile_costs=costs)

    monkeypatch.setattr(strategy, "compute_round_cost", compute_other_cost)
    overrides = {"training.algorithm": "local_muon", "training.samples_per_round": 2}
    assert get_codes(run_round(overrides=overrides).check_history()) == expected_codes


def test_uncharged_round_overhead():
    def shorten_round(schedule):
        return msgspec.structs.replace(schedule, deadline_s=schedule.hops["end_s"].max() + 0.2)

    assert get_codes(run_round(shorten_round).check_history()) == {"uncharged-ground-time"}


@pytest.mark.parametrize("kind", [HopKind.BROADCAST, HopKind.REDUCE])
def test_uncharged_plan_or_report(kind):
    reference = run_round()
    ratio = reference.job.scenario.training.model_bytes / 4 / reference.job.trainer.parameter_count
    sent = [event for event in reference.events if type(event) is Sent and event.kind == kind]
    source, target = sent[0].source, sent[0].target
    sent = [event for event in sent if (event.source, event.target) == (source, target)]

    def charge_only_tensor(schedule):
        hops = schedule.hops
        is_edited = (hops["kind"] == kind) & (hops["source"] == source) & (hops["target"] == target)
        hops["bits"][is_edited] = 8 * ratio * sum(event.tensor_byte_count for event in sent)

    assert get_codes(run_round(charge_only_tensor).check_history()) == {"wrong-nominal-size"}


def test_training_without_light_time():
    def train_at_end_of_hop(schedule):
        hop, training = schedule.hops[0], schedule.training
        training["start_s"][training["satellite"] == hop["target"]] = hop["end_s"]

    assert get_codes(run_round(train_at_end_of_hop).check_history()) == {
        "causality",
        "wrong-training-charge",
    }


@pytest.mark.parametrize(
    ("kind", "is_stripe"),
    [(HopKind.BROADCAST, False), (HopKind.MODEL, True), (HopKind.MODEL, False)],
)
def test_relay_that_forwards_the_model_before_it_arrives(kind, is_stripe):
    def forward_at_start(schedule):
        hops = schedule.hops
        is_relayed = (hops["kind"] == kind) & (hops["source"] < len(schedule.eligible))
        hops["start_s"][is_relayed & ((hops["transfer"] >= 0) == is_stripe)] = schedule.start_s

    cluster = run_round(forward_at_start, SLOW_UPLINK if kind == HopKind.MODEL else {})
    assert "causality" in get_codes(cluster.check_history())


@pytest.mark.parametrize("transfer", [-1, 0])
def test_model_that_was_not_sent_completely(transfer):
    cluster = run_round(overrides=SLOW_UPLINK)
    key = (HopKind.MODEL, transfer)
    *_, last = (
        event
        for event in cluster.events
        if type(event) is Sent and (event.kind, event.transfer) == key
    )
    index = cluster.events.index(last)
    cluster.events[index] = msgspec.structs.replace(
        last, tensor_byte_count=last.tensor_byte_count - 1
    )
    assert get_codes(cluster.check_history()) == {"implausible-byte-count"}
    del cluster.events[index]
    assert get_codes(cluster.check_history()) == {"causality"}


def test_charges_do_not_depend_on_where_the_speed_is_written(tmp_path):
    settings = SETTINGS | {"training.aggregator": "orbit", "training.tiles_per_s": 0.5}
    job = build_custom_job(settings)
    names = job.world.node_names[: job.world.satellite_count]
    path = tmp_path / "speeds.csv"
    path.write_text("satellite,tiles_per_s\n" + "".join(f"{name},0.5\n" for name in names))
    table_settings = {"training.tiles_per_s": 50, "constellation.overrides": str(path)}
    charges = []
    for cluster in map(InProcessCluster, (job, build_custom_job(settings | table_settings))):
        cluster.run_until_epoch(2)
        assert cluster.check_history().violations == []
        plans = [record for record in cluster.read_records() if getattr(record, "round", None)]
        charges.append((plans[0].schedule.step_s, plans[0].round.fixed_sample_cost))
    assert charges[0] == charges[1]
