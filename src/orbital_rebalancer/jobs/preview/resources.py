"""The memory and disk that this machine has, and whether a run fits."""

import contextlib
import shutil
from pathlib import Path

import msgspec

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.processes.system_limits import is_stored_in_memory, list_memory_limits
from orbital_rebalancer.jobs.inputs import Inputs, load_inputs
from orbital_rebalancer.jobs.outputs import find_existing_ancestor, require_empty_directory
from orbital_rebalancer.jobs.preview.estimates import (
    IDLE_SATELLITE_MEMORY_BYTES,
    Workload,
    bound_workload,
    estimate_disk_bytes,
    estimate_host_disk_bytes,
    estimate_host_memory_bytes,
    estimate_memory_bytes,
    forecast_workload,
)
from orbital_rebalancer.planning.fedbuff.planner import FedBuffPlanner
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.scenario.schema import Scenario


class Resources(msgspec.Struct, frozen=True):
    memory_bytes: int
    disk_bytes: int


class AvailableResources(Resources, frozen=True):
    memory_source: str = "this machine"
    """What sets the limit of memory_bytes."""
    is_disk_in_memory: bool = False
    """Whether the output directory is on a file system such as /dev/shm."""

    def count_used_memory_bytes(self, required: Resources) -> int:
        return required.memory_bytes + required.disk_bytes * self.is_disk_in_memory

    def compute_fitting_count(self, required: Resources) -> float:
        """Return how many runs fit at once, if each needs required."""
        memory_count = self.memory_bytes / self.count_used_memory_bytes(required)
        return min(memory_count, self.disk_bytes / required.disk_bytes)


def measure_available_resources(output_directory: Path) -> AvailableResources:
    """Return the free memory, and the disk space for output_directory."""
    memory_bytes, _, memory_source = min(list_memory_limits())
    directory = find_existing_ancestor(output_directory)
    disk_bytes = shutil.disk_usage(directory).free
    return AvailableResources(
        memory_bytes, disk_bytes, memory_source, is_stored_in_memory(directory)
    )


def describe_shortfall(required: Resources, available: AvailableResources) -> str | None:
    """Return which resource is too small, or None if both suffice."""
    if (memory_bytes := available.count_used_memory_bytes(required)) > available.memory_bytes:
        remedy = "Use fewer satellites, or several hosts with `launch`."
        if required.memory_bytes <= available.memory_bytes:
            remedy = "The output directory's file system is in memory; choose one on a disk."
        return (
            f"too little memory: the run needs about {format_bytes(memory_bytes)} and "
            f"{format_bytes(available.memory_bytes)} is available, as limited by "
            f"{available.memory_source}. {remedy}"
        )
    if required.disk_bytes > available.disk_bytes:
        return (
            f"too little disk space: the run needs about {format_bytes(required.disk_bytes)} and "
            f"{format_bytes(available.disk_bytes)} is available. Lower data.tiles_per_satellite "
            "or data.tile_size, or choose another output directory."
        )
    return None


def require_resources(required: Resources, available: AvailableResources) -> None:
    if shortfall := describe_shortfall(required, available):
        raise InputError(shortfall)


def require_host_resources(
    inputs: Inputs, output_directory: Path, host_count: int, engine: Engine = "processes"
) -> None:
    """Raise InputError unless this machine can hold one of host_count equal shares of the run."""
    available = measure_available_resources(output_directory)

    def estimate_share(workload: Workload) -> Resources:
        base_bytes = estimate_host_memory_bytes(inputs, workload)
        memory_bytes = estimate_memory_bytes(inputs, workload, host_count, engine) - base_bytes
        return Resources(base_bytes + memory_bytes // host_count, estimate_disk_share(workload))

    def estimate_disk_share(workload: Workload) -> int:
        base_bytes = estimate_host_disk_bytes(inputs, workload)
        return base_bytes + (estimate_disk_bytes(inputs, workload) - base_bytes) // host_count

    # A run that is far too large is refused without the time of a forecast.
    min_memory_bytes = (
        inputs.world.satellite_count * IDLE_SATELLITE_MEMORY_BYTES[engine] // host_count
    )
    require_resources(Resources(min_memory_bytes, estimate_disk_share(Workload(0, 0))), available)
    if describe_shortfall(estimate_share(bound_workload(inputs)), available):
        with contextlib.suppress(InfeasibleError):  # The run reports it, with a summary.
            require_resources(estimate_share(forecast_workload(inputs)), available)


def prepare_run(
    scenario: Scenario, output_directory: Path | None, engine: Engine = "processes"
) -> Inputs:
    """Load the inputs. Raise InputError if the run cannot start in output_directory."""
    if output_directory is not None:
        require_empty_directory(output_directory)
    available = measure_available_resources(output_directory or Path.cwd())
    constellation = scenario.constellation
    if not (constellation.elements or constellation.contacts):  # Refuse before computing orbits.
        satellite_count = constellation.planes * constellation.satellites_per_plane
        require_resources(
            Resources(satellite_count * IDLE_SATELLITE_MEMORY_BYTES[engine], 0), available
        )
    inputs = load_inputs(scenario)
    require_host_resources(inputs, output_directory or Path.cwd(), 1, engine)
    # A bad policy or predictor is refused before the output directory is created.
    (FedBuffPlanner if scenario.training.is_asynchronous else Planner)(
        scenario,
        inputs.world,
        inputs.label_counts,
        inputs.class_names,
        JobProfile(inputs.trainer.model.layout),
    )
    return inputs


def format_bytes(byte_count: float) -> str:
    if byte_count < 2**30:
        return f"{byte_count / 2**20:.0f} MiB"
    return f"{byte_count / 2**30:,.1f} GiB"
