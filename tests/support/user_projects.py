"""Projects with a user's modules, and the extension of their runs."""

import json
import shutil

from support.commands import QUICK_OPTIONS, run_command
from support.launchers import get_outcome

ALGORITHM = """
from orbital_rebalancer.training.algorithms.registry import Algorithm, LocalSgd, ServerMomentum

algorithm = Algorithm(LocalSgd, ServerMomentum, {"learning_rate": 0.05})
"""
LATE_IMPORT = """
import importlib, os
from orbital_rebalancer.training.algorithms.registry import Algorithm, LocalSgd, ServerMomentum

LAUNCHER_PID = os.getpid()

class Client(LocalSgd):
    def train(self, task):
        if os.getpid() != LAUNCHER_PID:
            importlib.import_module("library." + "optimizer")
        return super().train(task)

algorithm = Algorithm(Client, ServerMomentum, {"learning_rate": 0.05})
"""
UNTRIED_IMPORT = LATE_IMPORT.replace(
    "os.getpid() != LAUNCHER_PID", 'any("/satellites/" in path for path in list_paths())'
).replace(
    "LAUNCHER_PID = os.getpid()",
    "import psutil\nlist_paths = lambda: [file.path for file in psutil.Process().open_files()]",
)
"""Only a real satellite imports the module, so the first start cannot know it."""
EDITED_MODULE = "raise SystemExit('the edit was executed')"
SCENARIO = """
training = {algorithm = "entry:algorithm", horizon_s = 2, aggregator = "ground"}
planner = {pilot = false, policy = "none"}
constellation = {planes = 2, satellites_per_plane = 3, altitude_km = 8000}
links = {max_range_km = 26000}
"""


def write_project(directory, statement):
    (directory / "library").mkdir()
    (directory / "library/optimizer.py").write_text(ALGORITHM)
    source = f"import importlib, os, sys\n{statement}\nalgorithm = optimizer.algorithm"
    (directory / "entry.py").write_text(source)
    (directory / "scenario.toml").write_text(SCENARIO)
    return [directory / "scenario.toml", *QUICK_OPTIONS[2:], "--output", directory / "output"]


def extend_run(directory, horizon_s=8):
    """Return the outcome and the standard error of a run with a later horizon."""
    arguments = "resume", directory, f"--set=training.horizon_s={horizon_s}", "--check", "--json"
    process = run_command(*arguments, exit_status=3)
    summary = json.loads(process.stdout)
    assert summary["verdict"] == "passed"
    return get_outcome(summary), process.stderr


def extend_copy(directory, horizon_s=8):
    """Return the outcome that directory would have now, and leave it unchanged."""
    outcome, stderr = extend_run(shutil.copytree(directory, directory.with_name("copy")), horizon_s)
    assert "Notice" not in stderr
    shutil.rmtree(directory.with_name("copy"))
    return outcome
