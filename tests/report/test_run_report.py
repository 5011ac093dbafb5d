import json
import re
import shutil
from xml.etree import ElementTree

import numpy as np
import pandas
import pytest
from matplotlib.path import Path as PolygonPath
from support.commands import QUICK_OPTIONS, run_command
from support.markup_names import CLASS_NAMES

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview.forecasts import ForecastJob, load_forecast
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.baselines import predict_baseline, rebuild_world
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.map_layout import load_land_rings
from orbital_rebalancer.report.run_data import read_run
from orbital_rebalancer.report.run_statistics import compute_epoch_utilization
from orbital_rebalancer.report.time_findings import TIME_CAUSES
from orbital_rebalancer.report.writer import write_report
from orbital_rebalancer.scenario.loader import load_scenario


def read_export(directory, name):
    return pandas.read_csv(directory / "report-files" / f"{name}.csv")


def read_svg_texts(directory, name):
    return set(ElementTree.parse(directory / "report-files" / f"{name}.svg").getroot().itertext())


@pytest.mark.processes
def test_tables_agree_with_the_run_results(fault_run):
    summary = json.loads((fault_run / "summary.json").read_text())
    rounds = pandas.read_csv(fault_run / "rounds.csv")
    accuracy = read_export(fault_run, "accuracy")
    pandas.testing.assert_frame_equal(accuracy, rounds[accuracy.columns])
    phases = read_export(fault_run, "round-time").set_index("round")
    assert phases.to_numpy().min() >= 0
    np.testing.assert_allclose(phases.sum(axis=1), rounds["duration_s"])
    margin_wh = read_export(fault_run, "battery")["margin_wh"][0]
    assert margin_wh == pytest.approx(summary["min_reserve_margin_wh"])
    assert read_export(fault_run, "faults").values.tolist() == [[1, "link_drop", "sat0;sat1", 4]]

    mix = read_export(fault_run, "label-mix").set_index(["satellite", "class_name"])
    expected = mix["initial_tile_count"].copy()
    for row in pandas.read_csv(fault_run / "transfers.csv").itertuples():
        expected[row.source, row.class_name] -= row.tile_count
        expected[row.target, row.class_name] += row.tile_count
    assert summary["moved_tile_count"] > 0
    assert mix["final_tile_count"].tolist() == expected.tolist()


@pytest.mark.processes
def test_flows_and_utilization_agree_with_the_transfers(fault_run):
    run = read_run(RunDirectory(fault_run))
    tile_hop_count = sum(epoch.flows.tile_count.sum() for epoch in run.epochs)
    assert tile_hop_count * 8 * run.scenario.data.tile_bytes == run.summary["moved_bits"]
    links = read_export(fault_run, "link-utilization")
    assert 0 < links["utilization"].max() <= 1
    busy_s = np.array([epoch.busy_s for epoch in run.epochs])
    open_s = busy_s[:, 1] / compute_epoch_utilization(run)[:, 1]
    assert open_s.sum() == pytest.approx(links["open_s"][~links["is_ground"]].sum())
    assert busy_s[:, 0].sum() == pytest.approx(links["tiles_s"].sum())


@pytest.mark.processes
def test_the_costs_of_a_wiped_disk_agree_with_the_tables(tmp_path):
    (tmp_path / "faults.csv").write_text("time_s,kind,target,duration_s\n1,wipe_disk,sat3,1\n")
    options = [*QUICK_OPTIONS, "--set=faults.schedule=faults.csv", "--policy=none"]
    run_command("run", *options, "--set=training.aggregator=ground", "--output=run", cwd=tmp_path)
    run = read_run(RunDirectory(tmp_path / "run"))
    (effect,), summary = list_fault_effects(run), run.summary
    assert summary["move_energy_wh"] == run.tiles.received_tile_count.sum() == 0
    assert (
        effect.restoration_wh
        == summary["transfer_energy_wh"] + summary["restoration_energy_wh"]
        > 0
    )
    assert effect.missed_update_count == sum(row.missed_update_count for row in run.rounds) > 0
    assert sum(summary[key] for key in TIME_CAUSES) == pytest.approx(summary["mission_time_s"])
    assert summary["link_s"] > summary["arithmetic_s"] > 0


@pytest.mark.processes
@pytest.mark.parametrize("round_index", [0, -1])
def test_wipe_at_the_end_of_an_epoch_has_its_lost_tiles(round_index, tmp_path):
    options = [*QUICK_OPTIONS, "--policy=none", "--set=training.aggregator=ground"]
    run_command("run", *options, "--output=clean", cwd=tmp_path)
    time_s = read_run(RunDirectory(tmp_path / "clean")).rounds[round_index].mission_time_s - 0.1
    schedule = f"time_s,kind,target,duration_s\n{time_s},wipe_disk,sat3,0\n"
    (tmp_path / "faults.csv").write_text(schedule)
    run_command("run", *options, "--set=faults.schedule=faults.csv", "--output=run", cwd=tmp_path)
    run = read_run(RunDirectory(tmp_path / "run"))
    (effect,) = list_fault_effects(run)
    assert effect.lost_tile_count == run.summary["restored_tile_count"] > 0
    assert effect.restoration_s == run.summary["restoration_s"]


@pytest.mark.processes
def test_baselines_are_labelled_as_predicted(fault_run):
    times = read_export(fault_run, "time-to-target")
    assert times[["policy", "source"]].values.tolist() == [
        ["full", "measured"],
        ["full", "predicted"],
        ["none", "predicted"],
    ]
    assert {"(measured)", "(predicted)"} <= read_svg_texts(fault_run, "time-to-target")


@pytest.mark.processes
def test_names_stay_text_in_figures_and_csv(table_run):
    assert set(CLASS_NAMES) <= read_svg_texts(table_run, "label-mix")
    mix = read_export(table_run, "label-mix")
    assert "'=1+1" in set(mix["class_name"])
    assert "'=2+2" in set(mix["satellite"])


@pytest.mark.processes
def test_missed_target_and_absent_inputs_are_stated(table_run):
    html = (table_run / "report.html").read_text()
    for expected in ("Target missed", "diagram without geography", "baselines are omitted"):
        assert expected in html
    assert "Check passed" in html


@pytest.mark.processes
def test_violation_is_shown(fault_run, tmp_path):
    directory = shutil.copytree(fault_run, tmp_path / "run")
    shutil.rmtree(directory / "satellites" / "3")
    assert "Check failed" in write_report(directory, figure_format="pdf").read_text()
    assert len(read_export(directory, "violations")) > 0
    assert (directory / "report-files" / "faults.pdf").read_bytes().startswith(b"%PDF")


@pytest.mark.processes
@pytest.mark.parametrize("horizon_s", [0.001, 60])
def test_one_satellite_with_and_without_a_round(tmp_path, horizon_s):
    (tmp_path / "contacts.csv").write_text("source,target,start_s,end_s,rate_bps\ngs0,a,0,99,1e9")
    (tmp_path / "scenario.toml").write_text(
        "constellation = {contacts = 'contacts.csv', period_s = 5000}\n"
        f"training = {{horizon_s = {horizon_s}, target_accuracy = 1.0}}"
    )
    arguments = [tmp_path / "scenario.toml", *QUICK_OPTIONS[2:], "--output", tmp_path / "run"]
    run_command("run", *arguments, exit_status=3)
    html = write_report(tmp_path / "run", tmp_path / "paper" / "one.html").read_text()
    assert "1 satellite," in html
    assert "the satellites have no orbits" in html
    (tmp_path / "contacts.csv").write_text("source,target,start_s,end_s,rate_bps\ngs0,a,0,99,2e9")
    assert set(rebuild_world(RunDirectory(tmp_path / "run")).contacts.rows["rate_bps"]) == {1e9}


@pytest.mark.processes
def test_the_plotting_backend_of_a_notebook_is_ignored(comparison, tmp_path, monkeypatch):
    monkeypatch.setenv("MPLBACKEND", "module://matplotlib_inline.backend_inline")
    run_command("report", comparison, "--output", tmp_path)
    assert "<img" in (tmp_path / "report.html").read_text()


@pytest.mark.processes
def test_unusable_arguments_are_refused(fault_run, comparison, tmp_path):
    with pytest.raises(InputError, match="not a run directory"):
        write_report(tmp_path)
    with pytest.raises(InputError, match=r"ends in \.html"):
        write_report(fault_run, fault_run / "summary.json")
    with pytest.raises(InputError, match="--keep-runs"):
        write_report(next(comparison.glob("runs/*/result.json")).parent)
    shutil.copy(fault_run / "scenario.toml", tmp_path)
    with pytest.raises(InputError, match=r"commit-log\.sqlite is absent"):
        write_report(tmp_path)


@pytest.mark.parametrize(
    ("point", "is_land"),
    [((10, 20), True), ((-175, 67), True), ((0, -88), True), ((-30, 67), False), ((0, -17), False)],
)
def test_land_is_cut_at_the_antimeridian(point, is_land):
    assert any(PolygonPath(ring).contains_point(point) for ring in load_land_rings()) == is_land


@pytest.mark.processes
def test_figures_fit_one_column_with_legible_text(fault_run, comparison):
    paths = [*fault_run.glob("report-files/*.svg"), *comparison.glob("report-files/*.svg")]
    assert len(paths) > 12
    for path in paths:
        assert ElementTree.parse(path).getroot().get("width") == "252pt"
        assert min(map(float, re.findall(r"font[-\w]*: ([\d.]+)px", path.read_text()))) >= 7


@pytest.mark.processes
def test_receivers_and_links_are_ranked_by_load(fault_run):
    expected = pandas.read_csv(fault_run / "transfers.csv").groupby("target")["tile_count"].sum()
    receivers = read_export(fault_run, "receivers").set_index("satellite")["received_tile_count"]
    assert receivers.is_monotonic_decreasing
    assert receivers[expected.index].tolist() == expected.tolist()
    links = read_export(fault_run, "link-utilization")
    assert (links["tiles_s"] + links["models_s"]).diff().max() < 1e-9


@pytest.mark.processes
def test_edited_overrides_do_not_change_the_baselines(tmp_path):
    (path := tmp_path / "fleet.csv").write_text("satellite,tiles_per_s\nsat0,50\n")
    options = [*QUICK_OPTIONS, f"--set=constellation.overrides={path}"]
    run_command("run", *options, "--output", tmp_path / "run")
    path.write_text("satellite,tiles_per_s\nsat0,1\n")
    assert rebuild_world(RunDirectory(tmp_path / "run")).tiles_per_s[0] == 50
    path.unlink()
    directory = RunDirectory(tmp_path / "run")
    assert predict_baseline(directory, rebuild_world(directory), "none").reaches_target


def test_a_nearer_horizon_keeps_the_lower_bound_of_a_forecast():
    def predict_time(horizon_s):
        overrides = {
            "planner.policy": "none",
            "data.skew": "shards",
            "training.horizon_s": horizon_s,
        }
        inputs = load_inputs(load_scenario(None, overrides | {"training.target_accuracy": 0.7}))
        arguments = inputs.world, inputs.label_counts, inputs.class_names, inputs.profile
        return load_forecast(ForecastJob(inputs.scenario, *arguments))

    reached = predict_time(20_000)
    missed = predict_time(0.95 * reached.mission_time_s)
    assert (reached.reaches_target, missed.reaches_target) == (True, False)
    assert missed.interval_s[0] == pytest.approx(reached.interval_s[0], rel=0.05)
