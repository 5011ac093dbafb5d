"""A plug-in's open files, output, working directory and global random generators."""

import json
import re
import subprocess

import pytest
from support.commands import COMMAND, QUICK_OPTIONS, run_command, run_json_command

from orbital_rebalancer.training.validation import SAMPLE_COUNTS

pytestmark = pytest.mark.processes

PLUGIN = """
import logging, os, random
import numpy as np
from orbital_rebalancer import Algorithm, ClientAlgorithm, ServerOptimizer
from orbital_rebalancer.planning.demand import Demand
{on_import}

def compute_demand(context):
    {on_call}
    return Demand.from_targets(context.held_counts, 20)

class Client(ClientAlgorithm):
    def train(self, task):
        role = "client" if task.tiles.any() else "probe"
        {on_train}
        for batch in task.iterate_batches(self.recipe.batch_size):
            task.model.parameters -= task.learning_rate * task.compute_gradient(batch)
        return task.model.parameters - task.start_parameters

class Server(ServerOptimizer):
    def compute_step(self, task):
        role = "server"
        {on_train}
        return task.change

algorithm = Algorithm(Client, Server)
"""
OPTIONS = [*QUICK_OPTIONS, "--policy", "plugin:compute_demand", "--set", "planner.pilot=false"]
OPTIONS += ["--set", "training.algorithm=plugin:algorithm"]


def write_plugin(directory, on_import="", on_call="", on_train=""):
    text = PLUGIN.format(on_import=on_import, on_call=on_call, on_train=on_train)
    (directory / "plugin.py").write_text(text)


def run_job(directory, output="run"):
    return run_json_command("run", *OPTIONS, "--output", output, "--check", cwd=directory)


@pytest.mark.parametrize("mode", ["a", "w+"])
def test_log_lines_reach_only_the_plugins_files(tmp_path, mode):
    handlers = f'[logging.FileHandler(f"{{index}}.log", "{mode}") for index in range(8)]'
    on_import = f"logging.basicConfig(level=logging.INFO, handlers={handlers})"
    write_plugin(tmp_path, on_import, 'logging.info("policy")', "logging.info(os.getpid())")
    summary = run_job(tmp_path)
    paths = [path for path in (tmp_path / "run").rglob("*") if path.is_file()]
    assert [path for path in paths if b"INFO:root" in path.read_bytes()] == []
    for index in range(8):
        lines = set((tmp_path / f"{index}.log").read_text().splitlines())
        assert len(lines) > summary["satellite_count"]


@pytest.mark.parametrize(("mode", "lock"), [("rb", "UN"), ("r+b", "UN"), ("rb", "SH")])
def test_processes_read_an_inherited_file_at_their_own_offsets(tmp_path, mode, lock):
    (tmp_path / "input.bin").write_bytes(bytes(range(256)) * 100)
    on_import = f'file, values = open("input.bin", "{mode}", buffering=0), []; '
    on_import += f"import fcntl; fcntl.flock(file, fcntl.LOCK_{lock})"
    on_train = "values.extend(file.read(1)); assert values[-1] == (len(values) - 1) % 256"
    write_plugin(tmp_path, on_import, on_train=on_train)
    assert run_job(tmp_path)["reached_target"]


def test_positioned_writes_reach_their_offset(tmp_path):
    on_train = "if role != 'probe': offset = os.getpid(); os.pwrite(file.fileno(), b'1', offset); "
    on_train += "assert os.pread(file.fileno(), 1, offset) == b'1'"
    write_plugin(tmp_path, 'file = open("scratch.bin", "w+b")', on_train=on_train)
    run_command("validate", *OPTIONS, cwd=tmp_path)


@pytest.mark.parametrize("command", ["validate", "plan", "run"])
def test_native_output_goes_to_standard_error(tmp_path, command):
    on_import = 'import ctypes; ctypes.CDLL(None).puts(b"buffered"); os.system("echo subprocess")'
    on_import += '; import atexit; atexit.register(print, "exit")'
    write_plugin(tmp_path, on_import, 'os.write(1, b"policy")')
    assert run_json_command(command, *OPTIONS, cwd=tmp_path)["satellite_count"] == 16


def test_outputs_ignore_a_changed_working_directory(tmp_path):
    (other_directory := tmp_path / "other").mkdir()
    write_plugin(tmp_path, f"os.chdir({str(other_directory)!r})")
    run_json_command("plan", *OPTIONS, "--output", "moves.csv", cwd=tmp_path)
    assert (tmp_path / "moves.csv").exists()
    for output in (["--output", "run"], []):
        options = [*OPTIONS, *output, "--set", "training.horizon_s=1"]
        directory = run_json_command("run", *options, cwd=tmp_path, exit_status=3)["directory"]
        assert (tmp_path / directory / "summary.json").exists()
    run_json_command("resume", "run", "--set", "training.horizon_s=9000", "--check", cwd=tmp_path)
    assert json.loads((tmp_path / "run/summary.json").read_text())["reached_target"]
    assert list(other_directory.iterdir()) == []


def test_global_generators_follow_the_seed_and_differ_between_satellites(tmp_path):
    on_train = (
        "values = np.random.random(), random.random(); task.learning_rate *= 1 + sum(values) / 9; "
        f"role = 'trial' if role == 'client' and len(task.tiles) in {SAMPLE_COUNTS} else role; "
        'print(*values, file=open(role, "a"), flush=True); '
        'role == "server" and np.multiply(task.change, 1 + sum(values) / 9, out=task.change)'
    )
    write_plugin(tmp_path, on_train=on_train)
    summary = run_job(tmp_path)
    draws = [line.split() for line in (tmp_path / "client").read_text().splitlines()]
    for values in zip(*draws, strict=True):
        assert len(set(values)) == len(values) > summary["satellite_count"] / 2
    assert run_job(tmp_path, "second-run")["model_sha256"] == summary["model_sha256"]


def test_satellites_do_not_share_the_replies_of_a_subprocess(tmp_path):
    on_import = (
        'import subprocess; solver = subprocess.Popen("cat", stdin=-1, stdout=-1, bufsize=0)'
    )
    on_train = 'solver.stdin.write(b"1"); solver.stdout.read(1)'
    write_plugin(tmp_path, on_import, on_train=on_train)
    process = subprocess.run([*COMMAND, "run", *OPTIONS], cwd=tmp_path, capture_output=True)
    assert process.returncode != 0
    assert b"Bad file descriptor" in process.stderr


def test_renamed_working_directory_does_not_fail_a_command(tmp_path):
    (directory := tmp_path / "old").mkdir()
    old_path, new_path = repr(str(directory)), repr(str(tmp_path / "new"))
    # Several processes call the policy at once, and only the first finds the directory.
    on_call = f"with contextlib.suppress(FileNotFoundError): os.rename({old_path}, {new_path})"
    write_plugin(tmp_path, "import contextlib", on_call)
    options = ["--set", f"import_directories=[{str(tmp_path)!r}]"]
    assert run_json_command("plan", *OPTIONS, *options, cwd=directory)["reaches_target"]
    assert not directory.exists()


def test_standard_output_may_be_closed_or_named_as_the_output():
    subprocess.run(["sh", "-c", '"$@" >&-', "sh", *COMMAND, "validate"], check=True)
    assert "source,target,class,tile_count" in run_command("plan", "--output", "/dev/stdout").stdout


LOGGING_MODEL = """
import functools
from torch import nn

@functools.cache
def open_logs():
    return open("actual.log", "w+", 1), open("expected.log", "w", 1)
{on_import}

class Model(nn.Linear):
    def forward(self, images):
        for file in open_logs():
            file.write("forward\\n")
        return super().forward(images.mean((2, 3)))

def build_model(class_count, band_count):
    open_logs()
    return Model(band_count, class_count)
"""


@pytest.mark.parametrize("on_import", ["open_logs()", ""], ids=["import", "factory"])
def test_text_log_keeps_its_lines_after_the_trial_round(tmp_path, on_import):
    pytest.importorskip("torch")
    (tmp_path / "plugin.py").write_text(LOGGING_MODEL.format(on_import=on_import))
    settings = ["model=plugin:build_model", "algorithm=fedavgm", "horizon_s=4", "model_bytes=1e5"]
    options = [*QUICK_OPTIONS, "--policy=none", *(f"--set=training.{each}" for each in settings)]
    run_command(
        "run", *options, "--set=planner.pilot=false", "--output=run", exit_status=3, cwd=tmp_path
    )
    assert json.loads((tmp_path / "run/summary.json").read_text())["round_count"] > 0
    actual, expected = ((tmp_path / f"{name}.log").read_text() for name in ("actual", "expected"))
    assert actual.count("forward") == expected.count("forward") > 0


def test_draws_of_an_import_a_constructor_and_a_policy_are_reproducible(tmp_path):
    on_import = "draw = lambda role: print(role, np.random.random(), random.random(), flush=True)"
    write_plugin(tmp_path, f"{on_import}; draw('draw-import')", on_call="draw('draw-policy')")
    with (tmp_path / "plugin.py").open("a") as file:
        file.write("initialize = Client.__init__\n")
        file.write("Client.__init__ = lambda *a: draw('draw-constructor') or initialize(*a)\n")
    outputs = (run_command("plan", *OPTIONS, cwd=tmp_path) for _ in range(2))
    first, second = (set(re.findall(r"draw-(\w+) (.*)", p.stdout + p.stderr)) for p in outputs)
    assert {role for role, _ in first} == {"import", "constructor", "policy"}
    assert first == second


def test_weights_that_a_module_draws_on_import_are_reproducible(tmp_path):
    pytest.importorskip("torch")
    on_import = (
        "import copy; from torch import nn\n"
        "NETWORK = nn.Sequential(nn.Flatten(), nn.Linear(768, 10))\n"
        "build_model = lambda: copy.deepcopy(NETWORK)\n"
        "print(NETWORK[1].bias.tolist(), file=open('biases', 'a'), flush=True)"
    )
    write_plugin(tmp_path, on_import)
    for command in ("validate", "plan"):
        run_command(command, *OPTIONS, "--set=training.model=plugin:build_model", cwd=tmp_path)
    first, second = (tmp_path / "biases").read_text().splitlines()
    assert first == second


@pytest.mark.parametrize(
    "on_train",
    [
        "task.learning_rate = self.rate = getattr(self, 'rate', 0.1) * 0.9",
        "task.learning_rate *= GENERATOR.random()",
    ],
)
@pytest.mark.parametrize("model", ["mlp", "conv_net"])
def test_state_outside_the_task_is_refused(tmp_path, on_train, model):
    if model == "conv_net":
        pytest.importorskip("torch")
    write_plugin(tmp_path, "GENERATOR = np.random.default_rng(0)", on_train=on_train)
    options = [*OPTIONS, f"--set=training.model={model}"]
    assert "task.state" in run_command("plan", *options, cwd=tmp_path, exit_status=2).stderr
