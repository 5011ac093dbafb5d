"""A complete check of a scenario that starts no satellite."""

import math
from dataclasses import replace
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.jobs.pilot import PilotJob, needs_pilot
from orbital_rebalancer.jobs.preview.estimates import (
    estimate_disk_bytes,
    estimate_memory_bytes,
    forecast_workload,
)
from orbital_rebalancer.jobs.preview.resources import (
    Resources,
    describe_shortfall,
    measure_available_resources,
)
from orbital_rebalancer.prediction.scope import UNFITTED_NOTICE_PREFIX
from orbital_rebalancer.runtime.processes.process_limits import describe_limit_shortfall
from orbital_rebalancer.scenario.loader import apply_overrides


@enter_stage("Trying the model and the policy")
def validate_inputs(
    inputs: Inputs, output_directory: Path, engine: Engine = "processes"
) -> dict[str, Any]:
    """Try the model, policy and predictor, and return the run's size and resource estimate."""
    scenario = inputs.scenario
    inputs = replace(inputs, scenario=apply_overrides(scenario, {"planner.pilot": False}))
    workload = forecast_workload(inputs)
    required = Resources(
        estimate_memory_bytes(inputs, workload, engine=engine),
        estimate_disk_bytes(inputs, workload),
    )
    available = measure_available_resources(output_directory)
    notices = inputs.notices
    job = PilotJob(scenario, inputs.world, inputs.dataset, inputs.label_counts, inputs.trainer)
    if needs_pilot(job):  # The run trains the pilot that this validation skips.
        notices = tuple(text for text in notices if not text.startswith(UNFITTED_NOTICE_PREFIX))
    return {
        "valid": True,
        "satellite_count": inputs.world.satellite_count,
        "ground_station_count": len(inputs.world.node_names) - inputs.world.satellite_count,
        "tile_count": int(inputs.label_counts.sum()),
        "class_names": inputs.class_names,
        "fault_count": len(inputs.faults),
        "estimated_memory_bytes": required.memory_bytes,
        "estimated_disk_bytes": required.disk_bytes,
        "estimated_round_count": math.ceil(workload.round_count),
        "available_memory_bytes": available.memory_bytes,
        "available_disk_bytes": available.disk_bytes,
        "shortfall": describe_shortfall(required, available)
        or describe_limit_shortfall(inputs.world.satellite_count, 1, engine),
        "notices": notices,
    }
