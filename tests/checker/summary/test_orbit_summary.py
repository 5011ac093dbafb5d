"""The summary of a run on real processes whose leading satellite was cut off."""

import json
import shutil
import sqlite3
from contextlib import closing, nullcontext
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_edits import SETTINGS as ORBIT_SETTINGS
from support.recorded_runs import SETTINGS, record_run
from support.recording import get_codes

from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import NOT_DEBITED, Charge, Inventories
from orbital_rebalancer.records.history import (
    Debited,
    HostStopped,
    LoadDebited,
    UnscheduledFault,
    read_events,
)
from orbital_rebalancer.records.log import Commit, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import open_log, read_world
from orbital_rebalancer.results import batteries, log_reader
from orbital_rebalancer.results.batteries import LevelReplay, build_energy_model
from orbital_rebalancer.results.fault_history import read_loads
from orbital_rebalancer.results.log_summary import read_summary, summarize_log

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def forked_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("forked")
    faults_path = directory / "faults.csv"
    faults_path.write_text("time_s,kind,target,duration_s\n20,partition,leader,20\n")
    settings = ORBIT_SETTINGS | {
        "constellation.planes": 3,
        "constellation.altitude_km": 8000,
        "links.max_range_km": 26000,
        "training.model": "mlp",
        "training.tiles_per_s": 8,
        "training.min_participation": 0.5,
        "planner.policy": "none",
    }
    return record_run(directory / "run", SETTINGS | settings | {"faults.schedule": faults_path})


def test_forked_run_passes(forked_directory):
    result = check_run(forked_directory)
    assert (result.violations, result.verdict) == ([], "passed")
    summary = json.loads((forked_directory / "summary.json").read_text())
    assert summary["abandoned_round_count"] > 0


def test_leaders_estimate_does_not_pass_as_the_reserve_margin(forked_directory, tmp_path):
    path = shutil.copytree(forked_directory, tmp_path / "run") / "summary.json"
    summary = json.loads(path.read_text())
    estimate_wh = summary["logged_reserve_margin_wh"]
    path.write_text(json.dumps(summary | {"min_reserve_margin_wh": estimate_wh}))
    assert get_codes(check_run(path.parent)) == {"summary-mismatch"}


@pytest.mark.parametrize(
    "key",
    [
        "mission_time_s",
        "round_count",
        "model_version",
        "abandoned_round_count",
        "surplus_round_count",
        "leader_change_count",
        "energy_wh",
        "min_reserve_margin_wh",
        "logged_reserve_margin_wh",
    ],
)
def test_understated_figure_fails(forked_directory, tmp_path, key):
    path = shutil.copytree(forked_directory, tmp_path / "run") / "summary.json"
    summary = json.loads(path.read_text())
    path.write_text(json.dumps(summary | {key: summary[key] - 1}))
    assert get_codes(check_run(path.parent)) == {"summary-mismatch"}


def test_summary_needs_no_history(forked_directory, tmp_path):
    directory = RunDirectory(shutil.copytree(forked_directory, tmp_path / "run"))
    shutil.rmtree(directory.history)
    expected = json.loads(directory.summary.read_text())
    summary = summarize_log(log_reader.LogReader(directory)).build_summary()
    known_keys = [key for key, value in summary.items() if value is not None]
    assert [key for key in known_keys if summary[key] != expected[key]] == []
    assert summary["fault_count"] > 0


def test_reserve_margin_is_verified_after_a_lost_tail(forked_directory, tmp_path):
    directory = RunDirectory(shutil.copytree(forked_directory, tmp_path / "run"))
    (path,) = directory.history.glob("*.jsonl")
    path.write_bytes(path.read_bytes().partition(b'{"event":"Debited"')[0])
    summary = json.loads(directory.summary.read_text())
    margin_wh = summary["min_reserve_margin_wh"]
    for error_wh in (0, -1, -1e-4, 1e-4, 1000):
        directory.summary.write_text(
            json.dumps(summary | {"min_reserve_margin_wh": margin_wh + error_wh})
        )
        messages = [violation.message for violation in check_run(directory.root).violations]
        assert any("min_reserve_margin_wh" in message for message in messages) == bool(error_wh)


def test_first_commit_of_a_rewound_plan_is_no_abandoned_round(forked_directory, monkeypatch):
    directory = RunDirectory(forked_directory)
    with open_log(directory) as (stored_entries, terms):
        entries = list(stored_entries)
    records = [decode_log_record(payload) for _, _, payload in entries]
    index = next(
        index for index, record in enumerate(records) if isinstance(record, Commit) and record.round
    )
    entries.insert(index, (index, 1, encode(replace(records[index], bundle_energy_wh=1.0))))
    monkeypatch.setattr(log_reader, "open_log", lambda _: nullcontext((entries, terms)))
    summary = summarize_log(log_reader.LogReader(directory)).build_summary()
    assert summary["abandoned_round_count"] == read_summary(directory)["abandoned_round_count"]


def test_battery_levels_omit_the_plans_that_never_reached_a_satellite(forked_directory):
    directory = RunDirectory(forked_directory)
    summary = summarize_log(reader := log_reader.LogReader(directory))
    assert any(admission == NOT_DEBITED for *_, admission in reader.facts.refusals)
    world, end_s = read_world(directory), summary.mission_time_s
    loads = read_loads(directory, Debited, LoadDebited)
    debited = build_energy_model(world).integrate(
        world.initial_wh, 0.0, end_s, loads[loads["start_s"] < end_s]
    )
    levels_wh, min_levels_wh = LevelReplay(directory, world).integrate_until(end_s)
    assert levels_wh == pytest.approx(debited.end_levels_wh, abs=1e-6)
    assert min_levels_wh == pytest.approx(debited.min_levels_wh, abs=1e-6)
    with mock.patch.object(batteries, "SLICE_LOAD_COUNT", 100):
        sliced = LevelReplay(directory, world).integrate_until(end_s)
    assert np.array(sliced) == pytest.approx(np.array([levels_wh, min_levels_wh]), abs=1e-6)


def edit_facts(directory, fact_type, edit):
    """Edit each entry of fact_type. No hash covers one, and an entry needs no checksum."""
    with closing(sqlite3.connect(directory.commit_log)) as connection, connection:
        connection.execute("DELETE FROM checksums")
        rows = connection.execute("SELECT entry_index, payload FROM entries").fetchall()
        for index, payload in rows:
            if isinstance(fact := decode_log_record(payload), fact_type):
                query = "UPDATE entries SET payload = ? WHERE entry_index = ?"
                connection.execute(query, (encode(edit(fact)), index))


def check_with_recomputed_summary(directory):
    summary = json.loads(directory.summary.read_text())
    recomputed = summarize_log(log_reader.LogReader(directory)).build_summary()
    summary |= {key: value for key, value in recomputed.items() if key.endswith("_wh")}
    directory.summary.write_text(json.dumps(summary))
    return [violation.message for violation in check_run(directory.root).violations]


def test_charge_without_a_debit_fails(forked_directory, tmp_path):
    directory = RunDirectory(shutil.copytree(forked_directory, tmp_path / "run"))
    edit_facts(directory, Charge, lambda charge: replace(charge, loads=2 * charge.loads))
    messages = check_with_recomputed_summary(directory)
    assert any("which no satellite debited" in message for message in messages)


def test_margin_below_that_of_the_debits_fails(forked_directory, tmp_path):
    directory = RunDirectory(shutil.copytree(forked_directory, tmp_path / "run"))
    load = 0, 0.0, 1.0, 3600.0 * read_world(directory).initial_wh[0].item()
    edit_facts(directory, Charge, lambda charge: replace(charge, loads=(*charge.loads, load)))
    messages = check_with_recomputed_summary(directory)
    assert any("but the debits give" in message for message in messages)


def test_scheduled_fault_in_a_scenario_without_faults_fails(forked_directory, tmp_path):
    directory = RunDirectory(shutil.copytree(forked_directory, tmp_path / "run"))
    lines = directory.scenario.read_text().splitlines()
    directory.scenario.write_text("\n".join(line for line in lines if "faults.csv" not in line))
    assert get_codes(check_run(directory.root)) == {"fault-mismatch"}


@pytest.mark.parametrize(("host_index", "expected"), [(0, {"fault-mismatch"}), (1, set())])
def test_only_a_host_without_an_inventory_may_record_an_unlogged_fault(
    forked_directory, tmp_path, host_index, expected
):
    directory = RunDirectory(shutil.copytree(forked_directory, tmp_path / "run"))
    edit_facts(directory, Inventories, lambda inventories: replace(inventories, hosts=()))
    (path,) = directory.history.glob("*.jsonl")
    start = replace(next(read_events(path)), host_index=host_index)
    if host_index:
        start = replace(start, stop_satellite=0)
    events = start, UnscheduledFault("sat0", "was killed"), HostStopped()
    path = directory.history / f"host-{host_index}-{start.start_id + 1}.jsonl"
    path.write_bytes(msgspec.json.Encoder().encode_lines(events))
    result = check_run(directory.root)
    assert get_codes(result) & {"fault-mismatch"} == expected
    assert result.unverified.get("fault-mismatch", 0) == host_index
