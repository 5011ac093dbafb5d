import asyncio
import sys

import msgspec
import pytest
from support.commands import QUICK_OPTIONS

import orbital_rebalancer as orbital
from orbital_rebalancer.scenario.loader import BUILTIN_SCENARIO_PATH
from orbital_rebalancer.scenario.tables import write_table

POLICY_SOURCE = """
from orbital_rebalancer.planning.demand import Demand
print("output of user code")

class Floor:
    def compute_demand(self, context):
        return Demand.from_targets(context.held_counts, 3)
"""


@pytest.mark.processes
def test_run_works_inside_an_event_loop_with_threads(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    (tmp_path / "beside.py").write_text(POLICY_SOURCE)
    (tmp_path / "study.toml").write_text(BUILTIN_SCENARIO_PATH.read_text())
    scenario = orbital.load_scenario(tmp_path / "study.toml", QUICK_OPTIONS[1::2])
    updates = []

    async def execute_notebook_cell():
        await asyncio.to_thread(int)  # The executor's thread stays alive.
        return orbital.run(
            scenario, tmp_path / "run", policy="beside:Floor", on_progress=updates.append
        )

    result = asyncio.run(execute_notebook_cell())
    assert result.reached_target
    assert result.transfers["tile_count"].sum() == result.summary["moved_tile_count"] > 0
    received_counts = result.transfers.groupby(["target", "class_name"])["tile_count"].sum()
    # Some satellites hold more when the job ends: tiles that wait there for their next hop.
    assert received_counts.min() == received_counts.median() == 3
    assert result.rounds["mission_time_s"].iloc[-1] == pytest.approx(result.mission_time_s)
    assert updates[-1]["round_count"] == result.summary["round_count"]
    assert orbital.check(result).passed


@pytest.mark.processes
def test_open_run_gives_time_series_that_agree_with_the_summary(tmp_path):
    scenario = orbital.load_scenario(None, QUICK_OPTIONS[1::2])
    finished = orbital.run(scenario, tmp_path, policy="full")
    summary, rounds = finished.summary, finished.rounds
    assert orbital.open_run(tmp_path) == finished
    for name in ("summary.json", "rounds.csv", "transfers.csv"):
        (tmp_path / name).unlink()
    result = orbital.open_run(tmp_path)
    assert result.rounds.equals(rounds)
    satellites, links = result.satellites, result.links
    assert len(satellites) == summary["epoch_count"] * summary["satellite_count"]
    assert satellites["sample_count"].sum() == summary["trained_sample_count"]
    assert set(satellites.groupby("epoch")["held_tile_count"].sum()) == {summary["tile_count"]}
    for end, column in (("source", "sent_tile_count"), ("target", "received_tile_count")):
        expected = result.transfers.groupby(end)["tile_count"].sum()
        actual = satellites.groupby("satellite")[column].sum()
        assert actual[expected.index].tolist() == expected.tolist()
    assert 8 * scenario.data.tile_bytes * links["tile_count"].sum() == summary["moved_bits"] > 0
    assert (
        result.transfers.merge(result.move_reasons, on="epoch", how="left")["reason"]
        .str.contains("policy full", na=False)
        .all()
    )
    assert rounds["training_loss"].min() > 0
    assert links.query("source.str.startswith('gs')")["model_bits"].min() > 0


def test_names_in_the_transfers_table_stay_text(tmp_path):
    rows = [("NA", "007", "null"), ("=1+1", "1e3", "None")]
    write_table(tmp_path / "transfers.csv", ("source", "target", "class_name"), rows)
    (tmp_path / "summary.json").write_text("{}")  # A grid prunes only finished runs.
    transfers = orbital.RunResult(tmp_path, True, 1.0, {}).transfers
    assert list(transfers.itertuples(index=False, name=None)) == rows


@pytest.mark.processes
def test_input_error_of_the_worker_reaches_the_caller(tmp_path):
    scenario = orbital.load_scenario(overrides={"data.source": tmp_path / "absent.zip"})
    with pytest.raises(orbital.InputError, match=r"absent.zip does not exist"):
        orbital.plan(scenario)


def test_class_defined_in_the_script_is_refused(monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    with pytest.raises(orbital.InputError, match="Move the definition to a module file"):
        orbital.plan(policy="__main__:Policy")


def test_scenario_built_without_the_loader_is_validated():
    with pytest.raises(orbital.InputError, match="seed = -1"):
        orbital.plan(msgspec.structs.replace(orbital.Scenario(), seed=-1))


def load_quick_scenario(*overrides):
    return orbital.load_scenario(None, [*QUICK_OPTIONS[1::2], *overrides])


@pytest.mark.processes
def test_run_raises_for_a_job_that_cannot_start(tmp_path):
    with pytest.raises(orbital.InfeasibleError, match="tiles_per_s"):
        orbital.run(load_quick_scenario("training.tiles_per_s=1e-6"), tmp_path / "run")
    assert orbital.open_run(tmp_path / "run").summary["outcome"] == "infeasible"


@pytest.mark.processes
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_budget_below_one_round_is_a_missed_target(tmp_path, aggregator):
    overrides = "training.energy_budget_wh=1e-6", f"training.aggregator={aggregator}"
    summary = orbital.run(load_quick_scenario(*overrides), tmp_path / "run").summary
    assert (summary["outcome"], summary["round_count"]) == ("infeasible", 0)


@pytest.mark.processes
def test_plan_predicts_no_round_count_for_an_unreachable_target():
    result = orbital.plan(load_quick_scenario("training.horizon_s=1"))
    assert (result.predicted_mission_time_s, result.predicted_round_count) == (None, None)


@pytest.mark.processes
def test_sweep_axes_are_case_insensitive(tmp_path):
    scenario = load_quick_scenario()
    with pytest.raises(orbital.InputError, match=r"data\.alpha has no effect"):
        orbital.sweep(scenario, {"Data.Alpha": [1]}, output=tmp_path)
    with pytest.raises(orbital.InputError, match="the seed is given twice"):
        orbital.sweep(scenario, {"Seed": [1]}, [2], output=tmp_path)
    with pytest.raises(orbital.InputError, match="appears twice"):
        orbital.sweep(scenario, {"Seed": [1], "seed": [2]}, output=tmp_path)


@pytest.mark.processes
def test_last_progress_update_after_a_plateau_has_the_newest_version(tmp_path):
    overrides = ["training.algorithm=fedavg", "training.learning_rate=1e-9", "planner.policy=none"]
    overrides += [*QUICK_OPTIONS[1::2], "training.aggregator=ground", "planner.pilot=false"]
    overrides += ["training.samples_per_round=32"]
    updates = []
    result = orbital.run(
        orbital.load_scenario(None, overrides), tmp_path, on_progress=updates.append
    )
    newest = result.rounds.iloc[-1]
    assert result.summary["model_version"] < newest["model_version"]
    assert updates[-1]["model_version"] == newest["model_version"]
    assert updates[-1]["accuracy"] == pytest.approx(newest["validation_accuracy"])
