"""The exported tables add up to the summary, on runs with faults, forks and moved tiles."""

import json
import re
import shutil
from xml.etree import ElementTree

import numpy as np
import pandas
import pytest
from support.commands import run_command

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes

SCENARIO = """
constellation = { planes = 4, satellites_per_plane = 4, altitude_km = 4000 }
links.max_range_km = 16000
faults.schedule = "faults.csv"
data = { tiles_per_satellite = 300, tile_size = 8, tile_bytes = 1e8, skew = "shards" }
planner = { policy = "full", pilot = false }
cluster.failure_timeout_s = 30

[training]
model = "mlp"
tiles_per_s = 10
samples_per_round = 30
target_accuracy = 0.99
horizon_s = 220

[variants.orbit]
training.aggregator = "orbit"
ground = { archive = false, rate_bps = 2e7 }

[variants.ground]
training.aggregator = "ground"
ground.uplink_rate_bps = 4e9
"""
FAULTS = """time_s,kind,target,duration_s
12,wipe_disk,sat7,0
17,wipe_disk,sat10,0
22,wipe_disk,sat13,0
40,partition,leader,30
100,crash,sat4;sat5;sat9,20
130,crash,leader,15
"""
TIME_KEYS = ["arithmetic_s", "link_s", "contact_wait_s", "energy_wait_s"]
TIME_KEYS += ["store_and_forward_s", "recovery_s"]


@pytest.fixture(scope="module", params=["orbit", "ground"])
def directory(request, tmp_path_factory):
    root = tmp_path_factory.mktemp(request.param)
    (root / "scenario.toml").write_text(SCENARIO)
    (root / "faults.csv").write_text(FAULTS)
    options = "--variant", request.param, "--output=run"
    run_command("run", "scenario.toml", *options, cwd=root, exit_status=3)
    run_command("report", root / "run", "--figures=svg")
    return root / "run"


@pytest.fixture
def summary(directory):
    return json.loads((directory / "summary.json").read_text())


@pytest.fixture
def read_table(directory):
    return lambda name: pandas.read_csv(directory / "report-files" / f"{name}.csv")


def is_led_from_orbit(directory):
    return directory.parent.name.startswith("orbit")


def test_the_run_has_every_kind_of_cost_and_passes_the_check(directory, summary):
    keys = ["moved_tile_count", "recovery_s", "failed_round_count", "missed_update_count"]
    if is_led_from_orbit(directory):
        keys += ["abandoned_round_count", "store_and_forward_s", "missing_tile_counts"]
        keys += ["returned_tile_count"]
    else:
        keys += ["restored_tile_count"]
    assert [key for key in keys if not summary[key]] == []
    assert orbital.check(directory).violations == []


def test_the_check_refuses_a_summary_whose_parts_do_not_add_up(directory, summary, tmp_path):
    keys = "recovery_s", "move_energy_wh", "returned_tile_count"
    copy = shutil.copytree(directory, tmp_path / "run")
    edited = summary | {key: summary[key] + 1 for key in keys}
    (copy / "summary.json").write_text(json.dumps(edited))
    messages = [violation["message"] for violation in orbital.check(copy).violations]
    assert [key in message for key, message in zip(keys, messages, strict=True)] == [True] * 3


def test_lost_tiles_are_returned_restored_or_missing(directory, summary, read_table):
    totals = {name: summary[name] for name in ("returned_tile_count", "restored_tile_count")}
    totals["missing_tile_count"] = sum(summary["missing_tile_counts"].values())
    assert sum(totals.values()) == summary["lost_tile_count"]
    for table in map(read_table, ("tiles", "fault-effects")):
        assert table[list(totals)].sum().to_dict() == pytest.approx(totals)
        np.testing.assert_allclose(table[list(totals)].sum(axis=1), table["lost_tile_count"])
    expected = "Of {:,} lost tiles, {:,} returned from intact copies, {:,} were "
    expected += "restored from the ground and {:,} are missing."
    page = (directory / "report.html").read_text()
    assert expected.format(summary["lost_tile_count"], *totals.values()) in page


def test_each_satellite_ends_with_the_balance_of_its_tiles(summary, read_table):
    tiles = read_table("tiles").set_index("satellite")
    tiles.columns = tiles.columns.str.removesuffix("_tile_count")
    balance = tiles.eval("initial - sent + received - lost + restored + regained")
    held = read_table("label-mix").groupby("satellite", sort=False)["final_tile_count"].sum()
    assert balance.tolist() == tiles["final"].tolist() == held.tolist()
    assert tiles["sent"].sum() == tiles["received"].sum() == summary["moved_tile_count"]
    assert tiles["regained"].sum() == tiles["returned"].sum()
    assert tiles["final"].sum() + tiles["missing"].sum() == summary["tile_count"]
    assert read_table("epochs")["moved_tile_count"].sum() == summary["moved_tile_count"]
    received_count = read_table("receivers")["received_tile_count"].sum()
    assert received_count == summary["moved_tile_count"] + summary["restored_tile_count"]


def test_the_phases_of_the_rounds_sum_to_the_mission_time(directory, summary, read_table):
    phases = read_table("round-time").set_index("round")
    assert phases.to_numpy().min() > -1e-9
    assert phases.to_numpy().sum() == pytest.approx(summary["mission_time_s"])
    for key in "recovery_s", "store_and_forward_s":
        assert phases[key].sum() == pytest.approx(summary[key])
    assert read_table("fault-effects")["added_s"].sum() == pytest.approx(summary["recovery_s"])
    assert f"Recovery took {summary['recovery_s']:.3g} s" in (directory / "report.html").read_text()


def test_measured_and_predicted_seconds_by_cause_sum_to_their_totals(
    directory, summary, read_table
):
    times = read_table("time-use").set_index("cause")
    assert times["measured_s"].to_dict() == pytest.approx({key: summary[key] for key in TIME_KEYS})
    assert times["measured_s"].sum() == pytest.approx(summary["mission_time_s"])
    forecast = json.loads((directory / "forecast.json").read_text())
    assert times["predicted_s"].sum() == pytest.approx(forecast["mission_time_s"])


def test_the_faults_have_the_whole_cost_of_failed_and_abandoned_rounds(
    directory, summary, read_table
):
    effects = read_table("fault-effects")
    keys = ["abandoned_round_count", "abandoned_energy_wh", "failed_round_count"]
    keys += ["failed_energy_wh", "missed_update_count", "restoration_s"]
    assert effects[keys].sum().to_dict() == pytest.approx({key: summary[key] for key in keys})
    assert effects["kind"].tolist() == ["wipe_disk"] * 3 + ["partition", "crash", "crash"]
    # The planner may have made a target of the crash at 100 s a leader too.
    run = orbital.open_run(directory)
    has_led = not {"sat4", "sat5", "sat9"}.isdisjoint(run.epochs["leader"])
    leader_count = effects["abandoned_round_count"][[3, 4, 5] if has_led else [3, 5]].sum()
    assert leader_count == summary["abandoned_round_count"]


def test_the_uses_of_energy_sum_to_the_summary(directory, summary, read_table):
    uses = read_table("energy-use").set_index("use")
    uses_wh, is_later = uses["energy_wh"], uses["is_after_mission_time"]
    assert uses_wh.min() >= 0
    assert uses_wh[~is_later].sum() == pytest.approx(summary["energy_wh"])
    later_wh = summary["energy_after_target_wh"] + summary["restoration_energy_wh"]
    assert uses_wh[is_later].sum() == pytest.approx(later_wh)
    forks = orbital.open_run(directory).uncommitted_epochs
    abandoned = forks[forks["is_abandoned"].astype(bool)]
    expected_wh = (abandoned["energy_wh"] - abandoned["energy_after_target_wh"]).sum()
    assert uses_wh["abandoned_energy_wh"] == pytest.approx(expected_wh)


def test_the_table_of_rounds_has_every_round(directory, summary, read_table):
    rounds, epochs = read_table("rounds"), orbital.open_run(directory).epochs.dropna(subset="round")
    assert rounds["round"].tolist() == list(range(1, summary["round_count"] + 1))
    assert rounds["epoch"].tolist() == epochs["epoch"].tolist()[: len(rounds)]
    phases = read_table("round-time").dropna(subset="round").set_index("round")
    np.testing.assert_allclose(rounds["duration_s"], phases.sum(axis=1))
    assert rounds["sample_count"].sum() == summary["trained_sample_count"]
    assert rounds["missed_update_count"].sum() == summary["missed_update_count"]
    versions = pandas.read_csv(directory / "rounds.csv")
    pandas.testing.assert_frame_equal(read_table("versions"), versions)
    names = ["round", "epoch", "model_version", "validation_accuracy"]
    assert rounds[names].dropna().values.tolist() == versions[names].values.tolist()
    assert (len(versions) < len(rounds)) == is_led_from_orbit(directory)


def test_no_round_has_more_contributors_than_eligible_satellites(read_table):
    rounds = read_table("rounds")
    assert (rounds["contributor_count"] <= rounds["eligible_count"]).all()


def test_the_map_numbers_the_epochs_as_the_tables_do(directory, summary, open_report):
    epochs = orbital.open_run(directory).epochs[: summary["epoch_count"]]
    assert epochs["epoch"].iloc[-1] == summary["last_epoch"]
    page = open_report(directory)
    page.locator("#map-time").press("End")
    assert f" epoch {epochs['epoch'].iloc[-1]} " in page.inner_text("#map-status")
    text = "".join(ElementTree.parse(directory / "report-files/map.svg").getroot().itertext())
    number, time_s = map(int, re.search(r"Epoch (\d+), mission time (\d+) s", text).groups())
    assert epochs["epoch"][epochs["mission_time_s"] > time_s].iloc[0] == number
