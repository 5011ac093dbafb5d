"""The memory and disk that a run needs, and what this machine has."""

import contextlib
import shutil
from pathlib import Path

import msgspec
import psutil

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.cache import get_cache_directory
from orbital_rebalancer.datasets.provisioning import estimate_provisioning_bytes
from orbital_rebalancer.planning.deferred import DeferredPlanner
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.runs.inputs import Inputs, load_inputs
from orbital_rebalancer.runs.outputs import find_existing_ancestor, require_empty_directory
from orbital_rebalancer.runtime.trainer_slots import (
    TRAINER_BYTES_PER_PARAMETER,
    count_trainer_slots,
)
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import compute_nominal_ratio, compute_round_cost
from orbital_rebalancer.training.network import Network
from orbital_rebalancer.training.recipes import list_recipes

# Fitted to the peak summed PSS of runs with 16, 60 and 600 satellites (journal/grid-runner.md),
# with room for kernels that interleave the satellites' training (journal/satellite-memory.md).
BASE_MEMORY_BYTES = 150 * 2**20
SATELLITE_MEMORY_BYTES = 8 * 2**20
TORCH_SATELLITE_BYTES = 12 * 2**20  # this and the next two: journal/tensor-streams.md
TENSOR_COPY_COUNT = 3  # of the broadcast and of an update, per satellite
SERVER_BYTES_PER_PARAMETER = 80
OPTIMIZER_DISK_BYTES_PER_PARAMETER = 64  # three states and two sums
BASE_DISK_BYTES = 50 * 2**20
SATELLITE_DISK_BYTES = 2**20  # state and history
STORED_MODEL_COUNT = 200
MOVED_SHARES = {"none": 0.0, "free": 0.0, "full": 1.0, "full-first": 1.0}
DEFAULT_MOVED_SHARE = 0.25
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


class Resources(msgspec.Struct, frozen=True):
    memory_bytes: int
    disk_bytes: int


def _count_tensor_bytes(inputs: Inputs) -> int:
    """Return the real size of a broadcast and an update, with the job's largest recipe."""
    scenario, layout = inputs.scenario, inputs.trainer.model.layout
    costs = [compute_round_cost(item, layout, scenario) for item in list_recipes(scenario, layout)]
    bits = max(cost.broadcast_bits + cost.update_bits for cost in costs)
    return round(bits / 8 / compute_nominal_ratio(layout, scenario))


def estimate_resources(inputs: Inputs) -> Resources:
    """Return the summed PSS of the run's processes, and its disk use with the initial tiles."""
    scenario, spec = inputs.scenario, inputs.dataset.spec
    satellite_count = inputs.world.satellite_count
    parameter_count = inputs.trainer.parameter_count
    satellite_bytes = SATELLITE_MEMORY_BYTES + TENSOR_COPY_COUNT * _count_tensor_bytes(inputs)
    if not isinstance(inputs.trainer.model, Network):
        satellite_bytes += TORCH_SATELLITE_BYTES
    trainer_count = min(count_trainer_slots(parameter_count) or satellite_count, satellite_count)
    tile_bytes = estimate_provisioning_bytes(spec, inputs.label_counts)
    moved_share = MOVED_SHARES.get(scenario.planner.policy, DEFAULT_MOVED_SHARE)
    return Resources(
        memory_bytes=BASE_MEMORY_BYTES
        + 2 * inputs.dataset.training_images.nbytes
        + satellite_count * satellite_bytes
        + (trainer_count * TRAINER_BYTES_PER_PARAMETER + SERVER_BYTES_PER_PARAMETER)
        * parameter_count,
        disk_bytes=BASE_DISK_BYTES
        + round(tile_bytes * (1 + moved_share))
        + satellite_count * SATELLITE_DISK_BYTES
        + (STORED_MODEL_COUNT * 4 + OPTIMIZER_DISK_BYTES_PER_PARAMETER) * parameter_count,
    )


def measure_available_resources(output_directory: Path) -> Resources:
    """Return the free memory, and the disk space for output_directory.

    A tile cache on the same file system counts as space: a run links to its files or evicts them.
    """
    memory_bytes = psutil.virtual_memory().available
    with contextlib.suppress(OSError, ValueError):  # no cgroup v2, or its limit is "max"
        limit_bytes = int((CGROUP_DIRECTORY / "memory.max").read_text())
        usage = dict(map(str.split, (CGROUP_DIRECTORY / "memory.stat").read_text().splitlines()))
        memory_bytes = min(memory_bytes, limit_bytes - int(usage["anon"]))
    directory = find_existing_ancestor(output_directory)
    disk_bytes, device = shutil.disk_usage(directory).free, directory.stat().st_dev
    with contextlib.suppress(FileNotFoundError):  # another run is evicting
        for path in get_cache_directory().glob("entries/*/*.tiles"):
            stat = path.stat()
            disk_bytes += stat.st_size if stat.st_dev == device else 0
    return Resources(memory_bytes, disk_bytes)


def describe_shortfall(required: Resources, available: Resources) -> str | None:
    """Return which resource is too small, or None if both suffice."""
    if required.memory_bytes > available.memory_bytes:
        return (
            f"too little memory: the run needs about {format_bytes(required.memory_bytes)} and "
            f"{format_bytes(available.memory_bytes)} is available. Use fewer satellites, or "
            "several hosts with `launch`."
        )
    if required.disk_bytes > available.disk_bytes:
        return (
            f"too little disk space: the run needs about {format_bytes(required.disk_bytes)} and "
            f"{format_bytes(available.disk_bytes)} is available. Lower data.tiles_per_satellite "
            "or data.tile_size, or choose another output directory."
        )
    return None


def require_resources(required: Resources, available: Resources) -> None:
    if shortfall := describe_shortfall(required, available):
        raise InputError(shortfall)


def require_host_resources(inputs: Inputs, output_directory: Path, host_count: int) -> None:
    """Raise InputError unless this machine can hold one of host_count equal shares of the run."""
    total = estimate_resources(inputs)
    share = Resources(
        BASE_MEMORY_BYTES + (total.memory_bytes - BASE_MEMORY_BYTES) // host_count,
        BASE_DISK_BYTES + (total.disk_bytes - BASE_DISK_BYTES) // host_count,
    )
    require_resources(share, measure_available_resources(output_directory))


def prepare_run(scenario: Scenario, output_directory: Path | None) -> Inputs:
    """Load the inputs. Raise InputError if the run cannot start in output_directory."""
    if output_directory is not None:
        require_empty_directory(output_directory)
    available = measure_available_resources(output_directory or Path.cwd())
    constellation = scenario.constellation
    if not (constellation.elements or constellation.contacts):  # Refuse before computing orbits.
        satellite_count = constellation.planes * constellation.satellites_per_plane
        require_resources(Resources(satellite_count * SATELLITE_MEMORY_BYTES, 0), available)
    inputs = load_inputs(scenario)
    require_resources(estimate_resources(inputs), available)
    # A bad policy or predictor is refused before the output directory is created.
    DeferredPlanner(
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
