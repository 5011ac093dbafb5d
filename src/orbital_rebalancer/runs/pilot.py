"""Calibrates the predictor for a job that its default constants were not fitted to."""

import time
from typing import TYPE_CHECKING

import msgspec
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.parallel import call_in_worker
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.datasets.cache import lock_entry, read_record, write_record
from orbital_rebalancer.jobs.encoding import encode_weights, hash_constellation
from orbital_rebalancer.jobs.user_code import list_root_modules
from orbital_rebalancer.prediction.calibration import Calibration
from orbital_rebalancer.prediction.scope import list_job_differences
from orbital_rebalancer.runs.fingerprint import describe_settings, hash_product_code, hash_value
from orbital_rebalancer.scenario.schema import (
    ClusterSettings,
    FaultSettings,
    PlannerSettings,
    Scenario,
)

if TYPE_CHECKING:
    from orbital_rebalancer.runs.inputs import Inputs

MAX_PARAMETER_COUNT = 1_000_000
"""A trial uses one core, so the pilot of a larger model takes many times as long as its run."""


class Pilot(msgspec.Struct, frozen=True):
    """The result of a pilot, and what it cost when it was trained."""

    calibration: Calibration | None
    """None if the job has no round to calibrate."""
    trial_count: int
    sample_count: int
    wall_s: float

    def describe_cost(self) -> str:
        """Return a sentence for the user."""
        return (
            f"A pilot calibrated the predictor for this job: {self.trial_count} link-free trials, "
            f"{self.sample_count:,} samples, {self.wall_s:.1f} s. It costs no mission time."
        )


def needs_pilot(inputs: "Inputs") -> bool:
    """Return whether the built-in predictor would otherwise guess at the model or the images."""
    settings = inputs.scenario.planner
    is_enabled = settings.pilot and settings.predictor == "builtin" and not settings.calibration
    is_small = inputs.trainer.parameter_count <= MAX_PARAMETER_COUNT
    return is_enabled and is_small and bool(list_job_differences(inputs.scenario, inputs.dataset))


def load_pilot(inputs: "Inputs") -> Pilot:
    """Return the job's pilot from the cache, or train it. Every policy gets the same one."""
    scenario = msgspec.structs.replace(
        inputs.scenario,
        planner=PlannerSettings(policy="none"),
        faults=FaultSettings(),
        cluster=ClusterSettings(),
    )
    with enter_stage("Training a pilot for the predictor"):
        if list_root_modules(scenario):  # The user's model or algorithm may read anything.
            scenario = msgspec.structs.replace(scenario, cluster=inputs.scenario.cluster)
            return _train_pilot(scenario, inputs)
        weights_hash = xxh3_128_hexdigest(encode_weights(inputs.trainer.export_initial_weights()))
        hashes = hash_constellation(inputs.world), inputs.dataset.fingerprint, weights_hash
        values = describe_settings(scenario), inputs.label_counts.tolist()
        key = hash_value(["pilot", values, hashes, hash_product_code()])
        with lock_entry(xxh3_128_hexdigest(key.encode())) as entry:
            path = entry / "pilot.json"
            if (pilot := read_record(path, Pilot)) is None:
                write_record(path, pilot := _train_pilot(scenario, inputs))
            return pilot


def _train_pilot(scenario: Scenario, inputs: "Inputs") -> Pilot:
    started_s, trainer = time.perf_counter(), inputs.trainer

    def train_in_worker() -> tuple[Calibration | None, int, int]:
        # The caller forks the satellites, so it must not run a backward pass.
        from orbital_rebalancer.planning.pilot import train_pilot

        return train_pilot(scenario, inputs.world, inputs.label_counts, inputs.dataset, trainer)

    results = call_in_worker(train_in_worker, inputs.scenario.cluster.stall_timeout_s)
    return Pilot(*results, wall_s=time.perf_counter() - started_s)
