"""A preinstalled model is fine-tuned alike on several hosts, on either engine and after resume."""

import json

import pytest
from support.launchers import (
    HOST_COUNT,
    SCENARIO,
    build_options,
    get_outcome,
    read_records,
    write_faults,
)
from support.paths import TESTS_DIRECTORY

from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.recipe import Stage

pytest.importorskip("torch")
SETTINGS = {
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
    "import_directories": json.dumps([str(SCENARIO.parent), str(TESTS_DIRECTORY)]),
    "training.algorithm": "auto",
    "training.horizon_s": 250,
    "training.model": "support.pretrained_models:build_partly_frozen",
    "training.preinstalled": "true",
    "training.target_accuracy": 0.99,
}


def test_hosts_engines_and_resume_give_one_result(start_host, start_launcher, tmp_path):
    settings = SETTINGS | write_faults(tmp_path / "faults.csv", ["30,wipe_disk,sat4,"])
    hosts = [start_host(index, settings) for index in range(HOST_COUNT)]
    directory = tmp_path / "one"
    arguments = "run", SCENARIO, "--engine", "in-process", "--output", directory
    interrupted = start_launcher(directory, *arguments, *build_options(settings), is_gated=True)
    interrupted.wait_for_middle_epoch()
    interrupted.process.kill()
    interrupted.process.communicate()
    resumed = start_launcher(directory, "resume", directory)
    outputs = [launcher.process.communicate()[0] for launcher in [*hosts, resumed]]
    summary, expected = json.loads(outputs[0]), json.loads(outputs[-1])
    assert summary["violations"] == expected["violations"] == []
    assert get_outcome(summary) == get_outcome(expected)
    first, *others = (plan.schedule.recipe for plan in read_records(directory, Plan) if plan.round)
    assert (first.stage, first.omits_model) == (Stage.HEAD, True)
    assert others[0].stage is Stage.TIED_UPDATE and all(item.omits_frozen for item in others)
