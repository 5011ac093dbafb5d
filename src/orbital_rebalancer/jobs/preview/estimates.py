"""The memory and disk that a run needs. journal/grid-runner.md has the measurements."""

import contextlib
import math
import resource
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import psutil

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.datasets.large_arrays import fits_in_memory
from orbital_rebalancer.execution.in_process_loop import MAX_QUEUED_TILE_BYTES
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.jobs.preview.fedbuff_plan import forecast_schedule
from orbital_rebalancer.jobs.preview.forecasts import ForecastJob, load_forecast
from orbital_rebalancer.planning.forecast.tile_load import TileLoad
from orbital_rebalancer.planning.scheduling.standbys import STANDBY_COUNT
from orbital_rebalancer.protocol.ground.record_table import MAX_GROUND_MEMORY_BYTES
from orbital_rebalancer.protocol.satellite.tile_stream import CHUNK_TILE_COUNT
from orbital_rebalancer.records.lease_rules import (
    CHECKPOINT_SHARE,
    MAX_CHECKPOINT_ROUND_COUNT,
)
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.references import REFERENCE_BYTES
from orbital_rebalancer.runtime.hosts.host import must_conserve_memory
from orbital_rebalancer.runtime.processes.model_workers import count_model_workers
from orbital_rebalancer.runtime.processes.satellite_process import MAX_PENDING_TILE_BYTES
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.storage.client_state import FULL_LOG_BYTES
from orbital_rebalancer.storage.tile_store import COMPACTION_EPOCH_COUNT
from orbital_rebalancer.training.algorithms.factors import get_factor_shapes
from orbital_rebalancer.training.client_round import ClientInput, ClientResult
from orbital_rebalancer.training.cost import compute_nominal_ratio, compute_round_cost
from orbital_rebalancer.training.models.network import Network
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.round import build_broadcast, compute_update
from orbital_rebalancer.training.server_state import initialize_state
from orbital_rebalancer.training.validation import SAMPLE_COUNTS
from orbital_rebalancer.transport.links import TILE_WINDOW_BYTES

BASE_MEMORY_BYTES = 130 * 2**20
SATELLITE_MEMORY_BYTES: dict[Engine, int] = {"processes": 8 * 2**20, "in-process": 2**16}
IDLE_SATELLITE_MEMORY_BYTES: dict[Engine, int] = {"processes": 7 * 2**19, "in-process": 2**16}
"""Of a satellite that gets no plan. Both include the kernel's 1.4 MiB for a process."""
IN_PROCESS_MEMORY_BYTES = 80 * 2**20, 180 * 2**20
"""For the planners of the engine and of the forecast, from no satellite to a large fleet."""
IN_PROCESS_WORKER_COUNT = 2
"""With a large model, the in-process engine needs the memory of up to this many model workers."""
SATELLITE_COPIED_BYTES = 9 * 2**19
"""The pages of the launcher's heap that a forked satellite copies in the course of a job."""
COPY_DECAY_ROUND_COUNT = 200
"""After this many rounds, a share of 1/e of those pages is still shared."""
MEMORY_BYTES_PER_ROUND = 24_000
"""In the coordinator, and in the satellites that lead or have led."""
MEMORY_BYTES_PER_SATELLITE_ROUND = 600
MAX_GROWTH_ROUND_COUNT = MAX_CHECKPOINT_ROUND_COUNT / CHECKPOINT_SHARE
"""After this many rounds, the interval between checkpoints no longer grows."""
MEMORY_BYTES_PER_LATER_ROUND = 4000
TORCH_LIBRARY_BYTES = 200 * 2**20
NETWORK_BYTES_PER_PARAMETER = 64
TENSOR_COPY_COUNT = 3
"""Of the broadcast and of an update, per satellite."""
MAX_BUFFERED_TENSOR_COUNT = 150
"""Broadcasts and updates that a host holds at once if its satellites train in order."""
SERVER_BYTES_PER_PARAMETER = 40
SERVER_STATE_COPY_COUNT = 3
REPLICA_STATE_COPY_COUNT = 5
"""On a leading satellite or a standby, which also transfers its state and never trims its heap."""
TRIAL_SAMPLE_COUNT = 64
SENDING_LINK_COUNT = 2
"""The links of a typical satellite whose window of tiles is full at once."""
CHUNK_COPY_COUNT = 8
"""While a satellite reads, encodes, queues, receives and stores chunks of tiles."""
SPOOL_COPY_RATIO = 1.5
"""A relay also encodes its spool for the journal, but not all relays do so at once."""
GROUND_FILE_COPY_COUNT = 3
"""While the ground encodes the tiles of one epoch: the array, and two copies in safetensors."""
GROUND_SAMPLE_COPY_COUNT = 2
GROUND_DISK_COPY_COUNT = 2
"""In tensors/, and in the ground's temporary file."""

DISK_BLOCK_BYTES = 4096
WRITE_AHEAD_LOG_BYTES = 8 * 2**20
"""SQLite's, which is deleted when the run ends."""
BASE_DISK_BYTES = 2 * 2**20 + WRITE_AHEAD_LOG_BYTES
WIPE_FAULT_KINDS = ("wipe_disk", "wipe_live_disk")
STORED_STATE_COUNT = 3
"""Optimizer states on disk while a round commits."""
ALGORITHMS_WITHOUT_FACTORS = ("fedavg", "fedavgm", "fedprox", "fedadam", "scaffold")
RECORD_BYTES_PER_SATELLITE_ROUND = 1400
"""History and log."""
JOURNAL_BYTES_PER_SATELLITE_ROUND = 900
EARLY_CHECKPOINT_COUNT = 250
"""A leader in orbit sends at most this many more than one per MAX_CHECKPOINT_ROUND_COUNT."""
RECORD_BYTES_PER_MOVED_TILE = 30
ROUND_COUNT_MARGIN = 1.4
MIN_ROUND_COUNT_MARGIN = 1.1
"""For a run that ends at its horizon, where only the duration of a round is uncertain."""
PLATEAU_ROUND_COUNT = 600
"""Of a run whose target is unreachable, whatever the forecast."""
MOVED_TILE_MARGIN = 1.25
LARGE_FLEET_SATELLITE_COUNT = 200
LARGE_FLEET_EPOCH_COUNT = 16
"""A workload's forecast schedules only this many epochs of such a fleet. Further ones refine the
mission time, which no estimate uses (journal/planning-time.md)."""
FEDBUFF_EPOCH_COUNT = 1000
FEDBUFF_PLANS_PER_UPDATE = 4
"""A session stores about as much as this many parts of a synchronous round."""


class Workload(NamedTuple):
    """What the disk and memory use of a run depend on."""

    round_count: float
    moved_tile_count: float
    algorithms: tuple[str, ...] = ()
    """Empty for all candidates."""
    idle_satellite_count: int = 0
    is_led_from_orbit: bool = False
    tile_load: TileLoad = TileLoad()
    plan_count: float | None = None
    """Summed over the satellites. None if each one that is not idle gets a plan in every round."""

    @property
    def ground_tile_count(self) -> float:
        """A job that trains on the ground moves tiles nowhere else."""
        return self.moved_tile_count if self.tile_load.max_ground_count else 0


def bound_workload(inputs: Inputs) -> Workload:
    """Return a workload that few runs exceed. If it fits, no forecast is needed."""
    tile_count = int(inputs.label_counts.sum())
    ground_count = tile_count if inputs.scenario.ground.tiles_per_s else 0
    return Workload(2000, tile_count, tile_load=TileLoad(ground_count, ground_count, ground_count))


@enter_stage("Forecasting the run")
def forecast_workload(inputs: Inputs) -> Workload:
    """Forecast the run. Raise InfeasibleError if it cannot start."""
    profile = inputs.profile
    is_large = inputs.world.satellite_count >= LARGE_FLEET_SATELLITE_COUNT
    options = {"max_epoch_count": LARGE_FLEET_EPOCH_COUNT} if is_large else {}

    def compute_workload() -> Workload:  # in a worker, so that the launcher's heap stays small
        if inputs.scenario.training.is_asynchronous:
            schedule = forecast_schedule(inputs, FEDBUFF_EPOCH_COUNT)
            moved_count = MOVED_TILE_MARGIN * schedule.moved_tile_count
            session_count = max(schedule.update_count, schedule.epoch_count)
            plan_count = FEDBUFF_PLANS_PER_UPDATE * session_count
            if moved_count:  # A plan that moves tiles may go to the whole fleet.
                plan_count = max(plan_count, inputs.world.satellite_count * schedule.step_count)
            return Workload(schedule.step_count, moved_count, plan_count=plan_count)
        job = ForecastJob(
            inputs.scenario, inputs.world, inputs.label_counts, inputs.class_names, profile
        )
        forecast = load_forecast(job, **options)
        training = inputs.scenario.training
        horizon_ratio = training.horizon_s / max(forecast.mission_time_s, 1.0)
        margin = min(ROUND_COUNT_MARGIN, MIN_ROUND_COUNT_MARGIN * max(horizon_ratio, 1.0))
        round_count = margin * forecast.round_count
        if (
            not forecast.reaches_target
            and training.stop_on_plateau
            and not training.has_fixed_duration
        ):
            round_count = min(round_count, bound_workload(inputs).round_count)
        if profile.unreachable_reason:
            round_count = max(round_count, PLATEAU_ROUND_COUNT)
        moved_count = MOVED_TILE_MARGIN * forecast.moved_tile_count
        if forecast.tile_load.max_ground_count:  # The ground gets each tile once.
            moved_count = min(margin * forecast.moved_tile_count, int(inputs.label_counts.sum()))
        idle_count = 0 if profile.unreachable_reason else forecast.idle_satellite_count
        is_led_from_orbit = forecast.aggregator == "orbit"
        return Workload(
            round_count,
            moved_count,
            forecast.algorithms,
            idle_count,
            is_led_from_orbit,
            forecast.tile_load,
        )

    return call_in_worker(compute_workload)


def estimate_base_disk_bytes(inputs: Inputs) -> int:
    """Return the part of estimate_disk_bytes that no workload changes: the stored images."""
    dataset = inputs.dataset
    arrays = dataset.training_images, dataset.validation.tiles, dataset.test.tiles
    return BASE_DISK_BYTES + sum(array.nbytes for array in arrays)


def estimate_host_disk_bytes(inputs: Inputs, workload: Workload) -> int:
    """Return the part of estimate_disk_bytes that every host needs in full."""
    round_count = version_count = workload.round_count + 2
    if workload.is_led_from_orbit:  # Only the checkpoints become model versions.
        checkpoint_count = EARLY_CHECKPOINT_COUNT + round_count / MAX_CHECKPOINT_ROUND_COUNT
        version_count = min(round_count, checkpoint_count)
    ground_bytes = workload.ground_tile_count * inputs.dataset.spec.record_byte_count
    byte_count = (
        version_count * 4 * inputs.trainer.parameter_count + GROUND_DISK_COPY_COUNT * ground_bytes
    )
    return estimate_base_disk_bytes(inputs) + math.ceil(byte_count)


def estimate_disk_bytes(inputs: Inputs, workload: Workload) -> int:
    """Return the peak size of the run directory, with the initial tiles."""
    record_byte_count = inputs.dataset.spec.record_byte_count
    active_count = inputs.world.satellite_count - workload.idle_satellite_count
    round_count = workload.round_count + 2
    if workload.plan_count is not None:
        round_count = workload.plan_count / active_count + 2
    stored_count = workload.moved_tile_count - workload.ground_tile_count
    satellite_byte_count = (
        round_count * RECORD_BYTES_PER_SATELLITE_ROUND
        + min(round_count, 2 * COMPACTION_EPOCH_COUNT) * JOURNAL_BYTES_PER_SATELLITE_ROUND
    )
    recipes = _list_used_recipes(inputs, workload)
    state_bytes = max(_measure_client_state_bytes(inputs, recipe) for recipe in recipes)
    full_log_bytes = state_bytes * math.ceil(FULL_LOG_BYTES / max(state_bytes, 1))
    satellite_byte_count += min(round_count * state_bytes, 2 * full_log_bytes)
    state_count = STORED_STATE_COUNT + max(_count_replicas(inputs) - 1, 0)  # parcels to standbys
    byte_count = (
        estimate_host_disk_bytes(inputs, workload)
        + _estimate_own_tile_bytes(inputs, active_count * round_count)
        + _count_restored_tiles(inputs) * record_byte_count
        + (stored_count + workload.tile_load.total_spooled_count) * record_byte_count
        + workload.moved_tile_count * RECORD_BYTES_PER_MOVED_TILE
        + active_count * satellite_byte_count
        + state_count * max(_count_state_bytes(inputs, recipe) for recipe in recipes)
    )
    return math.ceil(byte_count)


def _count_restored_tiles(inputs: Inputs) -> int:
    """Count the initial tiles that scheduled wipes turn from references into whole records."""
    scenario, tile_counts = inputs.scenario, inputs.label_counts.sum(axis=1)
    if not scenario.ground.archive or inputs.dataset.captures:
        return 0
    wipes = [
        fault
        for fault in inputs.faults
        if fault.kind in WIPE_FAULT_KINDS and fault.time_s < scenario.training.horizon_s
    ]
    satellites = sorted({target for fault in wipes for target in fault.targets})
    role_count = sum(
        1 if role == "leader" else STANDBY_COUNT for fault in wipes for role in fault.roles
    )
    return int(
        min(tile_counts[satellites].sum() + role_count * tile_counts.max(), tile_counts.sum())
    )


def _estimate_own_tile_bytes(inputs: Inputs, plan_count: float) -> float:
    """A satellite stores its new captures in one file for each of the fleet's plan_count plans."""
    if not (captures := inputs.dataset.captures):
        return int(inputs.label_counts.sum()) * REFERENCE_BYTES
    tile_count = int(np.count_nonzero(captures.times_s <= inputs.scenario.training.horizon_s))
    block_bytes = min(tile_count, plan_count) * DISK_BLOCK_BYTES
    return max(tile_count * inputs.dataset.spec.record_byte_count + block_bytes / 2, block_bytes)


def estimate_memory_bytes(
    inputs: Inputs, workload: Workload, host_count: int = 1, engine: Engine = "processes"
) -> int:
    """Return the peak memory of the run's processes."""
    active_count = inputs.world.satellite_count - workload.idle_satellite_count
    initial_bytes = max(
        _estimate_recipe_memory_bytes(inputs, recipe, host_count, engine, active_count)
        for recipe in _list_used_recipes(inputs, workload)
    )
    initial_bytes += workload.idle_satellite_count * IDLE_SATELLITE_MEMORY_BYTES[engine]
    initial_bytes += estimate_host_memory_bytes(inputs, workload)
    if engine == "processes":  # A standby coordinator holds no state until it leads.
        initial_bytes += inputs.scenario.cluster.standby_count * SATELLITE_MEMORY_BYTES[engine]
    transit_bytes = _estimate_transit_bytes(inputs, workload, engine, active_count)
    growth_bytes = _estimate_growth_bytes(active_count, workload, engine)
    return initial_bytes + transit_bytes + growth_bytes


def estimate_host_memory_bytes(inputs: Inputs, workload: Workload) -> int:
    """Return the part of estimate_memory_bytes that every host needs in full, as any may lead."""
    byte_count, record_byte_count = BASE_MEMORY_BYTES, inputs.dataset.spec.record_byte_count
    if fits_in_memory(image_bytes := inputs.dataset.training_images.nbytes):
        byte_count += 2 * image_bytes  # Otherwise the kernel evicts the mapped pages.
    ground_count = math.ceil(workload.ground_tile_count)
    sample_count = min(ground_count, inputs.scenario.training.sample_limit)
    copied_count = (
        GROUND_FILE_COPY_COUNT * workload.tile_load.max_ground_count
        + GROUND_SAMPLE_COPY_COUNT * sample_count
    )
    byte_count += min(ground_count * record_byte_count, MAX_GROUND_MEMORY_BYTES)
    return byte_count + copied_count * record_byte_count


def _estimate_transit_bytes(
    inputs: Inputs, workload: Workload, engine: Engine, active_count: int
) -> int:
    """Return the memory of the tiles that satellites move (journal/bugs/memory-of-tiles.md)."""
    record_byte_count = inputs.dataset.spec.record_byte_count
    chunk_bytes = CHUNK_COPY_COUNT * CHUNK_TILE_COUNT * record_byte_count
    max_bytes = MAX_QUEUED_TILE_BYTES + chunk_bytes
    if engine == "processes":
        queued_bytes = MAX_PENDING_TILE_BYTES + SENDING_LINK_COUNT * TILE_WINDOW_BYTES
        max_bytes = active_count * (queued_bytes + chunk_bytes)
    spool_bytes = SPOOL_COPY_RATIO * workload.tile_load.max_spooled_count * record_byte_count
    return math.ceil(min(workload.moved_tile_count * record_byte_count, max_bytes) + spool_bytes)


def _estimate_growth_bytes(satellite_count: int, workload: Workload, engine: Engine) -> int:
    """Return what the rounds add to the memory (journal/bugs/memory-of-long-jobs.md)."""
    round_count, plans_per_round = workload.round_count, float(satellite_count)
    if workload.plan_count is not None:
        plans_per_round = min(plans_per_round, workload.plan_count / max(round_count, 1))
    process_count = satellite_count if engine == "processes" else 1
    copied_bytes = SATELLITE_COPIED_BYTES * (1 - math.exp(-round_count / COPY_DECAY_ROUND_COUNT))
    round_bytes = MEMORY_BYTES_PER_ROUND + plans_per_round * MEMORY_BYTES_PER_SATELLITE_ROUND
    early_count = min(round_count, MAX_GROWTH_ROUND_COUNT)
    later_bytes = (round_count - early_count) * MEMORY_BYTES_PER_LATER_ROUND
    return math.ceil(process_count * copied_bytes + early_count * round_bytes + later_bytes)


def _list_used_recipes(inputs: Inputs, workload: Workload) -> list[Recipe]:
    recipes = list(list_recipes(inputs.scenario, inputs.trainer.model.layout, inputs.world))
    return [recipe for recipe in recipes if recipe.algorithm in workload.algorithms] or recipes


def _estimate_recipe_memory_bytes(
    inputs: Inputs, recipe: Recipe, host_count: int, engine: Engine, active_count: int
) -> int:
    satellite_count, parameter_count = inputs.world.satellite_count, inputs.trainer.parameter_count
    shared_bytes = TORCH_LIBRARY_BYTES * (not isinstance(inputs.trainer.model, Network))
    replica_count = _count_replicas(inputs)
    shared_bytes += (1 + replica_count) * SERVER_BYTES_PER_PARAMETER * parameter_count
    state_count = SERVER_STATE_COPY_COUNT + replica_count * REPLICA_STATE_COPY_COUNT
    shared_bytes += state_count * _count_state_bytes(inputs, recipe)
    tensor_bytes = _count_tensor_bytes(inputs, recipe)
    worker_count = count_model_workers(inputs.trainer.model)
    if engine == "in-process":
        training_bytes = TENSOR_COPY_COUNT * tensor_bytes
        fleet_sizes = 0, LARGE_FLEET_SATELLITE_COUNT
        shared_bytes += int(np.interp(satellite_count, fleet_sizes, IN_PROCESS_MEMORY_BYTES))
        shared_bytes += NETWORK_BYTES_PER_PARAMETER * parameter_count
        if worker_count:
            shared_bytes += IN_PROCESS_WORKER_COUNT * call_in_worker(
                partial(_measure_worker, inputs, recipe)
            )
    elif worker_count:
        shared_bytes += worker_count * call_in_worker(partial(_measure_worker, inputs, recipe))
        training_bytes = tensor_bytes
        if must_conserve_memory(satellite_count // host_count, parameter_count, has_workers=True):
            buffered_count = min(host_count * MAX_BUFFERED_TENSOR_COUNT, satellite_count)
            training_bytes = tensor_bytes * buffered_count // satellite_count
    else:
        training_bytes = (
            TENSOR_COPY_COUNT * tensor_bytes + NETWORK_BYTES_PER_PARAMETER * parameter_count
        )
    return shared_bytes + active_count * (SATELLITE_MEMORY_BYTES[engine] + training_bytes)


def _count_replicas(inputs: Inputs) -> int:
    """Return how many satellites may hold the server's state at once."""
    if inputs.scenario.training.aggregator == "ground":
        return 0
    return min(1 + STANDBY_COUNT, inputs.world.satellite_count)


def _count_state_bytes(inputs: Inputs, recipe: Recipe) -> int:
    """Return the size of the server state: a few vectors, and the factors with their eigenbases."""
    layout = inputs.trainer.model.layout
    if recipe.algorithm in ALGORITHMS_WITHOUT_FACTORS:
        return 4 * 3 * layout.size
    factor_count = sum(map(math.prod, get_factor_shapes(layout, recipe).values()))
    return 4 * (5 * layout.size + 3 * factor_count)


def _count_tensor_bytes(inputs: Inputs, recipe: Recipe) -> int:
    """Return the real size of a broadcast and an update."""
    scenario, layout = inputs.scenario, inputs.trainer.model.layout
    cost = compute_round_cost(recipe, layout, scenario, inputs.world.median_tiles_per_s)
    return round(
        (cost.broadcast_bits + cost.update_bits) / 8 / compute_nominal_ratio(layout, scenario)
    )


def _measure_client_state_bytes(inputs: Inputs, recipe: Recipe) -> int:
    """Return the size of the task.state that a satellite keeps after a round."""
    if recipe.algorithm != "scaffold" and not is_import_path(recipe.algorithm):
        return 0

    def measure_state() -> int:
        with contextlib.suppress(DivergenceError):
            state = _prepare_trial_update(inputs, recipe, SAMPLE_COUNTS[0])().client_state
            return sum(tensor.nbytes for tensor in state.values())
        return 0

    return call_in_worker(measure_state)


def _prepare_trial_update(
    inputs: Inputs, recipe: Recipe, sample_count: int
) -> Callable[[], ClientResult]:
    model, validation = inputs.trainer.model, inputs.dataset.validation
    rng = np.random.default_rng(0)
    indices = rng.integers(len(validation.labels), size=sample_count)
    tiles, labels = validation.tiles[indices], validation.labels[indices]
    counts = np.bincount(labels, minlength=model.layout.class_count)[np.newaxis]
    broadcast = call_in_worker(
        lambda: build_broadcast(
            model.layout, initialize_state(inputs.trainer.initialize(0)), recipe, counts
        )
    )
    return partial(compute_update, model, recipe, broadcast, ClientInput(tiles, labels, rng, {}))


def _measure_worker(inputs: Inputs, recipe: Recipe) -> int:
    """Return the peak memory of one update in a forked process. A model worker keeps that much."""
    sample_count = max(inputs.scenario.training.batch_size or 0, TRIAL_SAMPLE_COUNT)
    run_update = _prepare_trial_update(inputs, recipe, sample_count)
    initial_bytes = psutil.Process().memory_info().rss
    with contextlib.suppress(DivergenceError):
        run_update()
    return max(1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - initial_bytes, 0)
