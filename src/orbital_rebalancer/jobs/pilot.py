"""Calibrates the predictor for a job that its default constants were not fitted to."""

import time
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.cache import lock_entry, read_record, write_record
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.jobs.fingerprint import describe_settings, hash_product_code, hash_value
from orbital_rebalancer.jobs.snapshot.encoding import encode_weights
from orbital_rebalancer.jobs.snapshot.user_code import list_root_modules
from orbital_rebalancer.prediction.calibration import Calibration
from orbital_rebalancer.prediction.pilot import LAST_SEED, list_pilot_trials, train_pilot
from orbital_rebalancer.prediction.scope import list_job_differences
from orbital_rebalancer.prediction.trials import TrialSpec
from orbital_rebalancer.scenario.schema import PlannerSettings, Scenario, TrainingSettings
from orbital_rebalancer.training.trainer import Trainer

MAX_PARAMETER_COUNT = 1_000_000
"""A trial uses one core, so the pilot of a larger model takes many times as long as its run."""
_TRIAL_KEY_PREFIXES = ("training.", "data.source", "data.has_orientation")


class Pilot(msgspec.Struct, frozen=True):
    """The result of a pilot, and what it cost when it was trained."""

    calibration: Calibration | None
    """None if a trial has diverged."""
    trial_count: int
    sample_count: int
    wall_s: float

    def describe_cost(self) -> str:
        """Return a sentence for the user."""
        return (
            f"A pilot calibrated the predictor for this job: {self.trial_count} link-free trials, "
            f"{self.sample_count:,} samples, {self.wall_s:.1f} s. It costs no mission time."
        )


class PilotJob(NamedTuple):
    """The parts of a job that its pilot depends on."""

    scenario: Scenario
    world: World
    dataset: Dataset
    label_counts: IntArray
    trainer: Trainer


def needs_pilot(job: PilotJob) -> bool:
    """Return whether the built-in predictor would otherwise guess at the model or the images."""
    settings = job.scenario.planner
    is_enabled = settings.pilot and settings.predictor == "builtin" and not settings.calibration
    is_enabled &= not job.scenario.training.is_asynchronous  # Its planner predicts nothing.
    is_small = job.trainer.parameter_count <= MAX_PARAMETER_COUNT
    return is_enabled and is_small and bool(list_job_differences(job.scenario, job.dataset))


def load_pilot(job: PilotJob) -> Pilot:
    """Return the job's pilot from the cache, or train it. Policies and most seeds share one."""
    scenario = replace(_add_target(job.scenario), planner=PlannerSettings(policy="none"))
    trainer = job.trainer
    specs = list_pilot_trials(scenario, job.world, job.label_counts, trainer.model.layout)
    with enter_stage("Training a pilot for the predictor"):
        if list_root_modules(scenario):
            return _train_pilot(job, specs)  # The user's model or algorithm may read anything.
        weights = trainer.export_initial_weights() | {"": trainer.initialize(LAST_SEED)}
        weights_hash = xxh3_128_hexdigest(encode_weights(weights))
        hashes = job.dataset.fingerprint, weights_hash, hash_product_code()
        settings = describe_settings(scenario).items()
        values = [item for item in settings if item[0].startswith(_TRIAL_KEY_PREFIXES)]
        trials = msgspec.to_builtins(specs, enc_hook=np.ndarray.tolist)
        key = hash_value(["pilot", values, trials, hashes])
        with lock_entry(xxh3_128_hexdigest(key.encode())) as entry:
            path = entry / "pilot.json"
            if (pilot := read_record(path, Pilot)) is None:
                write_record(path, pilot := _train_pilot(job, specs))
            return pilot


def _add_target(scenario: Scenario) -> Scenario:
    """A trial measures the rounds to a target, so a job without one gets the default."""
    if not scenario.training.has_fixed_duration:
        return scenario
    targets = {"target_accuracy": TrainingSettings().target_accuracy, "target_class_recall": None}
    training = replace(scenario.training, objective="time", **targets)
    return replace(scenario, training=training)


def _train_pilot(job: PilotJob, specs: list[TrialSpec]) -> Pilot:
    started_s, scenario = time.perf_counter(), _add_target(job.scenario)
    # The caller forks the satellites, so it must not run a backward pass.
    train = partial(train_pilot, scenario, job.world, job.dataset, job.trainer, specs)
    calibration, sample_count = call_in_worker(train, scenario.cluster.stall_timeout_s)
    return Pilot(calibration, len(specs), sample_count, time.perf_counter() - started_s)
