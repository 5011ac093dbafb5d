"""Runs or resumes the built-in scenario, and logs each model version to TensorBoard.

    python track_tensorboard.py RUN_DIRECTORY LOG_DIRECTORY [KEY=VALUE ...]

docs/guides/python.md describes the events.
"""

import functools
import sys
from pathlib import Path

from tensorboard.summary import Writer

import orbital_rebalancer as orbital

FIELDS = ("training_loss", "validation_accuracy", "energy_wh", "moved_tile_count", "mission_time_s")

run_directory, log_directory, *overrides = sys.argv[1:]


@functools.cache
def open_writer():
    """Called after the start, because a new run needs an empty run_directory."""
    return Writer(log_directory)


def log_version(event):
    writer = open_writer()
    for name in FIELDS:
        if event[name] is not None:
            writer.add_scalar(name, event[name], step=event["model_version"])
    writer.flush()


if Path(run_directory, "scenario.toml").exists():  # A run writes it when it starts.
    orbital.resume(run_directory, on_version=log_version)
else:
    scenario = orbital.load_scenario(overrides=overrides)
    orbital.run(scenario, run_directory, engine="in-process", on_version=log_version)
open_writer().close()
