"""`plan` ends a custom policy, predictor or algorithm that does not return."""

import shutil

import pytest
from support.commands import run_command
from support.launchers import SCENARIO, build_options
from support.run_arguments import STALL_TIMEOUT_SETTINGS

pytestmark = pytest.mark.processes

LOOPING_MODULE = """
import os, time

def run_loop(*arguments):
    deadline_s = time.process_time() + 20
    while time.process_time() < deadline_s:
        pass
    os._exit(1)

class LoopingPredictor:
    def __init__(self, scenario, class_count):
        self.predict_rounds = run_loop
"""


@pytest.mark.parametrize(
    ("key", "name"), [("planner.policy", "run_loop"), ("planner.predictor", "LoopingPredictor")]
)
def test_plan_ends_user_code_that_loops(tmp_path, key, name):
    (tmp_path / "looping.py").write_text(LOOPING_MODULE)
    options = build_options(STALL_TIMEOUT_SETTINGS | {key: f"looping:{name}"})
    result = run_command("plan", shutil.copy(SCENARIO, tmp_path), *options, exit_status=3)
    assert f"{key} = 'looping:{name}' did not return within cluster.stall_" in result.stderr


LOOPING_ALGORITHM = """
from orbital_rebalancer import Algorithm, ClientAlgorithm, ServerOptimizer

class Client(ClientAlgorithm):
    def train(self, task):
        return 0 * task.start_parameters

class Server(ServerOptimizer):
    def compute_step(self, task):
        return task.change

algorithm = Algorithm(Client, Server, {})
"""


@pytest.mark.parametrize("method", ["Client.__init__", "Client.train", "Server.compute_step"])
def test_trial_round_ends_an_algorithm_that_loops(tmp_path, method):
    (tmp_path / "looping.py").write_text(f"{LOOPING_MODULE}{LOOPING_ALGORITHM}{method} = run_loop")
    options = build_options(STALL_TIMEOUT_SETTINGS | {"training.algorithm": "looping:algorithm"})
    result = run_command("plan", shutil.copy(SCENARIO, tmp_path), *options, exit_status=2)
    assert "'looping:algorithm' did not return within cluster.stall_" in result.stderr


def test_pilot_ends_an_algorithm_that_loops_in_a_later_round(tmp_path):
    step = (
        "Server.compute_step = lambda _, task: run_loop() if task.step_count > 3 else task.change"
    )
    (tmp_path / "looping.py").write_text(f"{LOOPING_MODULE}{LOOPING_ALGORITHM}{step}")
    settings = STALL_TIMEOUT_SETTINGS | {
        "training.algorithm": "looping:algorithm",
        "planner.pilot": "true",
    }
    options = build_options(settings)
    result = run_command("plan", shutil.copy(SCENARIO, tmp_path), *options, exit_status=3)
    assert "'looping:algorithm' in the pilot did not return within" in result.stderr


SLOW_MODULE = f"""
import os, signal, time

signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits SIG_IGN.

def run_loop(*arguments, **options):
    deadline_s = time.process_time() + 3 * {STALL_TIMEOUT_SETTINGS["cluster.stall_timeout_s"]}
    while time.process_time() < deadline_s:
        pass
    os.kill(os.getpid(), signal.SIGINT)
    while time.process_time() < deadline_s + 20:
        pass
    os._exit(1)

class LoopingConstructor:
    __init__ = run_loop
"""


@pytest.mark.parametrize(
    ("key", "name", "statement"),
    [
        ("training.model", "run_loop", ""),
        ("planner.policy", "run_loop", "run_loop()"),
        ("planner.policy", "LoopingConstructor", ""),
    ],
    ids=["factory", "import", "constructor"],
)
def test_only_an_interrupt_ends_the_loading_of_user_code(tmp_path, key, name, statement):
    """A documented limit: a download or a pretraining may outlast cluster.stall_timeout_s."""
    (tmp_path / "looping.py").write_text(SLOW_MODULE + statement)
    options = build_options(STALL_TIMEOUT_SETTINGS | {key: f"looping:{name}"})
    run_command("plan", shutil.copy(SCENARIO, tmp_path), *options, exit_status=130)
