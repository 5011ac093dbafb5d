"""The in-process engine gives the results of real processes, and its runs can be continued."""

import json
import signal
from unittest import mock

import pytest
from support.commands import QUICK_OPTIONS, run_command, run_json_command
from support.engines import IMPORT_SETTINGS, select_results
from support.launchers import (
    ORBIT_SETTINGS,
    SCENARIO,
    build_options,
    get_outcome,
    list_commits,
    write_faults,
)
from support.processes import send_signals, wait_for_process_exits

import orbital_rebalancer
from orbital_rebalancer.base.engines import ENGINES
from orbital_rebalancer.runs.run import choose_engine
from orbital_rebalancer.scenario.faults import FAULT_KINDS

NO_ARCHIVE = {"ground.archive": "false"}
BURSTS = {
    "faults.contact_failure_share": 0.05,
    "faults.ground_contact_failure_share": 0.1,
    "faults.satellite_outage_share": 0.05,
    "faults.burst_s": 30,
}
CAPTURE = {"data.capture_duration_s": 300, "data.storage_bytes": 7e8}
NODE_FAULTS = [
    "2.5,crash,sat0;sat4,40",
    "60,pause,sat2,40",
    "110,partition,sat0;sat1;sat2,40",
    "160,link_drop,sat0;sat1,40",
    "200,crash,coordinator,20",
    "290,pause,coordinator,10",
]
DISK_FAULTS = [
    "0,corrupt_disk,sat1,",
    "2.5,full_disk,sat4,40",
    "50,wipe_disk,sat0,",
    "90,stale_disk,sat2;sat3,50",
    "130,wipe_live_disk,sat5,",
    "170,stale_live_disk,sat6;sat7,50",
    "210,corrupt_disk,sat8,",
]
WORLD_FAULTS = [
    "10,low_income,sat1;sat7,150,0",
    "20,slow_processor,sat0;sat2;sat3,100,0.6",
    "30,bit_flip,sat4;sat5,,",
    "60,slow_link,sat3,100,0.3",
]
WEAK_BATTERIES = {
    "energy.initial_wh": 49,
    "energy.idle_w": 30,
    "energy.eclipse_factor": 1,
    "energy.allowance_wh_per_orbit": 1000,
}
SMALL_STEPS = ORBIT_SETTINGS | {
    "planner.policy": "none",
    "training.algorithm": "shampoo",
    "training.whitening": "false",
    "training.tiles_per_s": 0.2,
    "training.horizon_s": 200,
}
"""Its satellites share passes through the model, and begin to replay their tiles."""
CASES = {
    "moves": ({}, []),
    "node_faults": ({}, NODE_FAULTS),
    "disk_faults": ({}, DISK_FAULTS),
    "disk_faults_without_archive": (NO_ARCHIVE | {"training.horizon_s": 400}, DISK_FAULTS),
    "random_faults": ({"faults.random_per_epoch": 1, "training.horizon_s": 600}, []),
    "orbit": (ORBIT_SETTINGS, ["40,crash,leader,30", "90,wipe_live_disk,sat3,"]),
    "bursts": (BURSTS | {"training.horizon_s": 400}, []),
    "orbit_bursts": (ORBIT_SETTINGS | BURSTS | {"training.horizon_s": 400}, []),
    "repair": (
        ORBIT_SETTINGS
        | {"planner.policy": "full", "training.min_participation": 0.3, "training.horizon_s": 300}
        | {"faults.contact_failure_share": 0.15, "faults.burst_s": 60}
        | {"training.target_accuracy": 0.9},
        [],
    ),
    "capture": (CAPTURE | NO_ARCHIVE | {"training.horizon_s": 250}, NODE_FAULTS[:2] + DISK_FAULTS),
    "budget": (ORBIT_SETTINGS | {"training.energy_budget_wh": 15}, []),
    "batched_steps": (SMALL_STEPS | {"training.samples_per_round": 1}, []),
    "batched_steps_with_faults": (
        SMALL_STEPS | {"training.samples_per_round": 3, "faults.random_per_epoch": 1},
        [],
    ),
    "true_world": (WEAK_BATTERIES | {"training.horizon_s": 300}, WORLD_FAULTS),
    "orbit_true_world": (
        SMALL_STEPS
        | WEAK_BATTERIES
        | {"training.samples_per_round": 3, "faults.bit_flip_share": 0.5},
        WORLD_FAULTS,
    ),
    "factors": (SMALL_STEPS | {"training.algorithm": "kfac", "training.samples_per_round": 2}, []),
    "custom_algorithm": (
        IMPORT_SETTINGS
        | {"training.algorithm": "custom_algorithm:fedyogi", "training.horizon_s": 300},
        ["50,crash,sat0,10"],
    ),
    "pytorch": (
        IMPORT_SETTINGS | {"training.model": "custom_model:build_model", "training.horizon_s": 200},
        ["50,crash,sat0,10"],
    ),
}
"""By name, the settings and the rows of the fault schedule."""
KILL_SETTINGS = {"planner.policy": "killing_policy:KillingPolicy", "training.horizon_s": 330}
RANDOM_FAULTS = {
    "faults.random_per_epoch": 3,
    "faults.random_kinds": json.dumps(FAULT_KINDS),
    "training.min_participation": 0.5,
}
ORBIT_FAULTS = ["40,crash,leader,30", "90,wipe_live_disk,sat3,", "130,pause,sat5,40"]
KILL_CASES = {
    "node_faults": ({}, NODE_FAULTS, 90),
    "disk_faults": (NO_ARCHIVE, DISK_FAULTS, 90),
    "random_faults": (RANDOM_FAULTS, [], 90),
    "orbit": (ORBIT_SETTINGS | {"training.horizon_s": 200}, ORBIT_FAULTS, 250),
    "capture": (CAPTURE | NO_ARCHIVE, NODE_FAULTS[:2] + DISK_FAULTS, 90),
    "true_world": (WEAK_BATTERIES | BURSTS, WORLD_FAULTS, 90),
}
"""By name, the settings, the rows of the fault schedule, and the deliveries between two kills."""
KILL_COUNT = 2


@pytest.fixture
def start_engine(start_launcher, tmp_path):
    def start_engine(engine, settings=None, **options):
        arguments = ["run", SCENARIO, "--engine", engine, "--output", tmp_path / engine]
        arguments += build_options(settings or {})
        return start_launcher(tmp_path / engine, *arguments, **options)

    return start_engine


@pytest.mark.parametrize("case", CASES)
def test_engines_give_the_same_summary(start_engine, tmp_path, case):
    settings, fault_rows = CASES[case]
    if case == "pytorch":
        pytest.importorskip("torch")
    if fault_rows:
        settings = settings | write_faults(tmp_path / "faults.csv", fault_rows)
    summaries = []
    for engine in ENGINES:
        launcher = start_engine(engine, settings)
        output, _ = launcher.process.communicate()
        assert launcher.process.returncode in (0, 3, 4), launcher.read_stderr()
        summaries.append(summary := json.loads(output))
        assert (summary["engine"], summary["violations"]) == (engine, [])
        assert summary["round_count"] > 0 == summary["unscheduled_fault_count"]
    assert select_results(summaries[0]) == select_results(summaries[1])
    assert summary["fault_count"] >= len(fault_rows) + (case == "random_faults" or "bursts" in case)
    assert (summary["corrupted_update_count"] > 0) == ("true_world" in case)
    assert (summary["min_reserve_margin_wh"] < 1e-6) == ("true_world" in case)
    assert ("energy_budget_wh" in summary["reason"]) == (case == "budget")
    assert summary["amendment_count"] or case != "repair"
    tables = [(tmp_path / engine / "transfers.csv").read_text() for engine in ENGINES]
    assert tables[0] == tables[1]


def stop_run(launcher, signal_number):
    launcher.wait_for_middle_epoch()
    assert run_json_command("status", launcher.directory)["state"] == "running"
    children = launcher.list_children()
    launcher.process.send_signal(signal_number)
    launcher.process.communicate()
    wait_for_process_exits(children)
    assert "Traceback" not in launcher.read_stderr()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["int", "kill"])
def test_stopped_run_resumes_to_the_same_result(
    start_engine, start_launcher, reference, signal_number
):
    launcher = start_engine("in-process", is_gated=True)
    stop_run(launcher, signal_number)
    directory = launcher.directory
    assert run_json_command("status", directory)["state"] == "stopped"
    summary = start_launcher(directory, "resume", directory).wait()
    assert (summary["engine"], summary["term_count"]) == ("in-process", 2)
    assert get_outcome(summary) == get_outcome(reference)


def test_sigterm_that_reaches_the_engine_before_the_launcher_interrupts_the_run(start_engine):
    launcher = start_engine("in-process", is_gated=True)
    launcher.wait_for_middle_epoch()
    send_signals(launcher.list_children(), signal.SIGTERM)
    launcher.process.communicate()
    assert launcher.process.returncode == 130, launcher.read_stderr()
    assert "Traceback" not in launcher.read_stderr()


def read_summary(launcher):
    output, _ = launcher.process.communicate()
    assert launcher.process.returncode in (0, 3) and output, launcher.read_stderr()
    summary = json.loads(output)
    assert (summary["engine"], summary["violations"]) == ("in-process", [])
    return summary


@pytest.mark.parametrize("case", KILL_CASES)
def test_killed_engine_resumes_to_the_same_commits(start_launcher, tmp_path, case):
    settings, fault_rows, event_count = KILL_CASES[case]
    if fault_rows:
        settings = settings | write_faults(tmp_path / "faults.csv", fault_rows)
    options = ["--engine", "in-process", *build_options(KILL_SETTINGS | settings), "--output"]
    reference = start_launcher(tmp_path / "first", "run", SCENARIO, *options, tmp_path / "first")
    directory, environment = tmp_path / "second", {"KILL_EVENT_COUNT": str(event_count)}
    arguments = ["run", SCENARIO, *options, directory]
    for _ in range(KILL_COUNT):
        launcher = start_launcher(directory, *arguments, environment=environment)
        launcher.process.communicate()
        assert "`resume` continues the run" in launcher.read_stderr()
        arguments = ["resume", directory]
    summary, expected = read_summary(start_launcher(directory, *arguments)), read_summary(reference)
    assert summary["fault_count"] == expected["fault_count"] >= max(len(fault_rows), 1)
    assert list_commits(summary) == list_commits(expected)


def test_blocked_step_stops_the_run(start_engine):
    launcher = start_engine("in-process", {"cluster.stall_timeout_s": 5}, is_gated=True)
    launcher.process.communicate()
    assert launcher.process.returncode == 3
    assert "cluster.stall_timeout_s = 5 s" in launcher.read_stderr()


def test_api_extends_a_run_and_its_readers_work(tmp_path, reference):
    scenario = orbital_rebalancer.load_scenario(SCENARIO, {"training.horizon_s": 150})
    directory, reports = tmp_path / "run", []
    result = orbital_rebalancer.run(
        scenario, directory, engine="in-process", on_progress=reports.append
    )
    assert not result.reached_target
    assert reports[-1]["round_count"] == result.summary["round_count"] > 0
    result = orbital_rebalancer.resume(directory, {"training.horizon_s": 10000})
    assert result.summary["engine"] == "in-process"
    assert get_outcome(result.summary) == get_outcome(reference)
    assert get_outcome(orbital_rebalancer.open_run(directory).summary) == get_outcome(reference)
    assert orbital_rebalancer.check(result).violations == []
    run_command("report", directory)
    assert (directory / "report.html").is_file()


def test_grid_runs_in_process_by_default_and_reuses_cells_with_either_engine(tmp_path):
    arguments = ["sweep", *QUICK_OPTIONS, "--output", tmp_path / "grid"]
    run_command(*arguments, "--seeds", "0")
    run_command(*arguments, "--seeds", "0-1", "--engine", "processes")
    summaries = [json.loads(path.read_text()) for path in tmp_path.glob("grid/runs/*/summary.json")]
    engines = {summary["seed"]: summary["engine"] for summary in summaries}
    assert engines == {0: "in-process", 1: "processes"}


@pytest.mark.parametrize(
    ("parameter_count", "endpoints", "expected"),
    [(10**6, (), "in-process"), (10**7, (), "processes"), (10**3, ("etcd:2379",), "processes")],
)
def test_default_of_grids_suits_the_job(parameter_count, endpoints, expected):
    inputs = mock.Mock()
    inputs.world.satellite_count, inputs.trainer.parameter_count = 600, parameter_count
    inputs.scenario.cluster.etcd_endpoints = endpoints
    assert choose_engine(inputs) == expected


@pytest.mark.parametrize("command", [["run"], ["compare"], ["sweep", "--seeds", "0"]])
def test_unknown_engine_and_etcd_are_refused(tmp_path, command):
    arguments = [*command, "--output", tmp_path / "output", "--engine"]
    process = run_command(*arguments, "threads", exit_status=2)
    assert "expected processes or in-process" in process.stderr
    options = ["--set", 'cluster.etcd_endpoints=["127.0.0.1:20250"]']
    process = run_command(*arguments, "in-process", *options, exit_status=2)
    assert "cannot use cluster.etcd_endpoints" in process.stderr
    assert not (tmp_path / "output").exists()
