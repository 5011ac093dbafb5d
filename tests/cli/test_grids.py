import shutil

import pandas
import pytest
from support.commands import QUICK_OPTIONS, run_json_command, start_command, wait_until
from support.launchers import build_hook_environment
from support.processes import list_descendants, wait_for_process_exits

from orbital_rebalancer.results.status import read_status
from orbital_rebalancer.scenario.loader import BUILTIN_SCENARIO_PATH

pytestmark = pytest.mark.processes


def get_result_times(directory):
    return {path: path.stat().st_mtime_ns for path in directory.glob("runs/*/result.json")}


@pytest.mark.parametrize(("engine", "min_count"), [("processes", 17), ("in-process", 2)])
def test_killed_sweep_leaves_no_process_and_resumes(tmp_path, tmp_path_factory, engine, min_count):
    arguments = ["sweep", *QUICK_OPTIONS, "--vary", "seed=1,2", "--jobs", 1, "--output", tmp_path]
    arguments += ["--engine", engine]
    environment = build_hook_environment(tmp_path_factory.mktemp("hooks"))
    environment["BLOCKING_PATTERN"] = f"{tmp_path}/runs/*/result.json"
    with start_command(*arguments, environment=environment) as process:
        wait_until(lambda: get_result_times(tmp_path) or process.poll() is not None)
        wait_until(lambda: len(list_descendants(process.pid)) >= min_count)
        children = list_descendants(process.pid)
        process.kill()
    wait_for_process_exits(children)
    assert read_status(tmp_path)["status_counts"] == {"reached": 1, "pending": 1}
    first_times = get_result_times(tmp_path)

    assert run_json_command(*arguments)["status_counts"] == {"reached": 2}
    assert first_times.items() < get_result_times(tmp_path).items()
    table = pandas.read_csv(tmp_path / "results.csv")
    assert table["seed"].tolist() == [1, 2]
    assert table["violation_count"].tolist() == [0, 0]
    assert sum(path.stat().st_size for path in tmp_path.rglob("*")) < 2**20


def test_shards_merge_into_one_comparison(tmp_path):
    (tmp_path / "study.toml").write_text(
        BUILTIN_SCENARIO_PATH.read_text() + "[variants.short]\ntraining.horizon_s = 2"
    )
    arguments = ["compare", tmp_path / "study.toml", *QUICK_OPTIONS, "--seeds", 4]
    arguments += ["--policies", "planned,short", "--accuracies", 0.2]
    for index in range(2):
        shard = ["--shard", f"{index}/2", "--output", tmp_path / str(index)]
        assert run_json_command(*arguments, *shard)["status_counts"]["pending"] == 1
    shutil.copytree(tmp_path / "1" / "runs", tmp_path / "0" / "runs", dirs_exist_ok=True)
    result_times = get_result_times(tmp_path / "0")

    comparison = run_json_command(*arguments, "--output", tmp_path / "0")
    assert get_result_times(tmp_path / "0") == result_times
    assert comparison["status_counts"] == {"reached": 1, "missed": 1}
    assert [(row["accuracy"], row["ratio_bound"]) for row in comparison["ratios"]] == [
        (0.3, "exact"),
        (0.3, "lower"),
        (0.2, "exact"),
        (0.2, "lower"),
    ]


def test_failed_run_is_reported_and_does_not_stop_the_sweep(tmp_path):
    (tmp_path / "broken.py").write_text(
        "class Policy:\n    def compute_demand(self, context):\n        raise KeyError('typo')"
    )
    arguments = ["sweep", *QUICK_OPTIONS, "--vary", "planner.policy=broken:Policy,none"]
    failed, reached = run_json_command(*arguments, exit_status=1, cwd=tmp_path)["runs"]
    assert (failed["status"], reached["status"]) == ("failed", "reached")
    assert "typo" in failed["reason"]


@pytest.mark.parametrize(
    ("command", "name"),
    [
        ("compare --set planner.policy=full --policies none --seeds 0", "planner.policy"),
        ("compare --seed 7 --seeds 0 --policies none", "seed"),
        ("compare --policies fedavg --algorithms shampoo --seeds 0", "fedavg"),
        ("sweep --set training.batch_size=8 --vary training.batch_size=64", "training.batch_size"),
    ],
)
def test_option_that_every_run_replaces_is_refused(tmp_path, command, name):
    output = run_json_command(*command.split(), *QUICK_OPTIONS, exit_status=2, cwd=tmp_path)
    assert f"{name} has no effect" in output["error"]
