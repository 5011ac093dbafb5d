"""Takes a scenario's model through everything that a run does with it, before the run starts."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.errors import DivergenceError, InputError
from orbital_rebalancer.base.legacy_readers import is_resuming
from orbital_rebalancer.base.processes.parallel import WorkerExitError, call_in_worker
from orbital_rebalancer.base.processes.worker_monitor import limit_call
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.recipe import Recipe, Stage
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.loader import IMPORT_KEYS
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.client_round import ClientInput
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.components import get_components
from orbital_rebalancer.training.global_random import import_seeded_object
from orbital_rebalancer.training.models.export import read_model, save_model
from orbital_rebalancer.training.models.network import Network
from orbital_rebalancer.training.models.stages import (
    adapt_recipe,
    expand_published_parameters,
    list_stages,
)
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.repeatability import (
    call_twice,
    have_equal_values,
    require_equal_results,
)
from orbital_rebalancer.training.round import apply_update, build_broadcast, compute_update
from orbital_rebalancer.training.server_state import (
    ServerState,
    initialize_state,
)
from orbital_rebalancer.training.trainer import Trainer, build_trainer

SAMPLE_COUNTS = (9, 1)
"""The samples of each satellite in the trial round."""
USER_ALGORITHM_ROUND_COUNT = 3
"""The first round may only measure, and only the round after a step reads the server's state."""
WARM_UP_COUNT = 5
"""Rounds for each recipe. CPython 3.11 specializes a function in its eighth call."""
STAGE_KEYS = {Stage.HEAD: "solve_head", Stage.TIED_UPDATE: "tie_updates"}
"""The keys that turn a stage off, other than grow_kernels."""


def build_validated_trainer(
    scenario: Scenario, dataset: Dataset, is_legacy: bool = False
) -> Trainer:
    """Return the scenario's trainer, once it has passed validate_training."""
    trainer, validation = build_trainer(scenario, dataset.spec, is_legacy), dataset.validation
    _import_plugins(scenario)  # The trial round then inherits them, as a satellite does.
    validate_training(scenario, trainer, dataset.spec, validation.tiles, validation.labels)
    return trainer


def _import_plugins(scenario: Scenario) -> None:
    """A fixed order gives a module that several of them import the same draws in every start."""
    values = get_values(scenario)
    for key in IMPORT_KEYS:
        if is_import_path(values[key]):
            import_seeded_object(values[key], key)


def validate_training(
    scenario: Scenario, trainer: Trainer, spec: TileSpec, tiles: ByteArray, labels: IntArray
) -> None:
    """Run one round of each candidate recipe, an evaluation, an export and a reload.

    Raise InputError if a stage fails. All of it runs in a forked child whose results are
    discarded, so the caller has run no backward pass and can still fork.
    Built-in models with built-in algorithms are not validated.
    """
    if not any(map(is_import_path, (scenario.training.model, scenario.training.algorithm))):
        return
    try:
        run_stages = partial(_run_stages, scenario, trainer, spec, tiles, labels)
        call_in_worker(run_stages, scenario.cluster.stall_timeout_s)
        if is_import_path(scenario.training.algorithm) and not is_resuming():
            _require_stateless_modules(scenario, trainer, tiles, labels)
    except WorkerExitError as error:
        raise InputError(
            f"training.model = {scenario.training.model!r}: in a trial round {error}."
        ) from error


def _run_stages(
    scenario: Scenario, trainer: Trainer, spec: TileSpec, tiles: ByteArray, labels: IntArray
) -> None:
    name = scenario.training.model
    indices = np.random.default_rng(0).integers(len(labels), size=sum(SAMPLE_COUNTS))
    tiles, labels = tiles[indices], labels[indices]
    parameters = trainer.initialize(scenario.seed)
    recipes = list_recipes(scenario, trainer.model.layout)
    for recipe in recipes:
        with _explain_failure(name, f"a trial round of the algorithm {recipe.algorithm!r}"):
            parameters = _run_round(trainer, scenario, recipe, tiles, labels)
    for stage in list_stages(scenario, trainer.model.layout)[:-1]:
        key = STAGE_KEYS.get(stage, "grow_kernels")
        step = f"a trial round of the stage {stage.name.lower()} (training.{key})"
        with _explain_failure(name, step):
            _run_round(trainer, scenario, adapt_recipe(recipes[0], stage), tiles, labels)
    with _explain_failure(name, "a trial export"), tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "model.safetensors"
        save_model(path, trainer.export_tensors(parameters), name, spec)
        with limit_call(f"an evaluation of {name!r}", scenario.cluster.stall_timeout_s):
            expected = trainer.predict_logits(parameters, tiles)
        # The factory is not called again: a model hub's client can fail in a forked process.
        trainer.model.parameters.fill(0)
        trainer.model.import_tensors(read_model(path)[0])
        logits = trainer.model.compute_logits(tiles)
        if not np.allclose(logits, expected, rtol=1e-3, atol=1e-4, equal_nan=True):
            raise ValueError("the reloaded state_dict does not reproduce the model's logits")


def _require_stateless_modules(
    scenario: Scenario, trainer: Trainer, tiles: ByteArray, labels: IntArray
) -> None:
    """Raise InputError if a round's result depends on which round its process began with.

    A value that a module keeps from its first call never changes within one process. So each of
    two rounds follows itself in one new process, and the other round in another. Neither is the
    job's first round, which may only measure, and clips its update to a fixed range.
    """
    layout, timeout_s = trainer.model.layout, scenario.cluster.stall_timeout_s
    recipe = list_recipes(scenario, layout)[0]
    name, shape = f"a trial round of {recipe.algorithm!r}", (3, sum(SAMPLE_COUNTS))
    samples = np.random.default_rng(0).integers(len(labels), size=shape)

    def run_round(state: ServerState, indices: IntArray) -> tuple[object, ServerState]:
        with _explain_failure(scenario.training.model, name), limit_call(name, timeout_s):
            total = _compute_update_sum(trainer, state, recipe, tiles[indices], labels[indices])
            return total, apply_update(layout, state, recipe, total).state
        return None, state  # The round has diverged.

    def list_later_rounds() -> list[tuple[ServerState, IntArray]]:
        states = [initialize_state(trainer.initialize(scenario.seed))]
        for indices in samples[:-1]:
            states.append(run_round(states[-1], indices)[1])
        return list(zip(states, samples, strict=True))[1:]

    def run_rounds(*rounds: tuple[ServerState, IntArray]) -> tuple[object, object]:
        return [run_round(*item) for item in rounds][-1]

    later_rounds = call_in_worker(list_later_rounds, timeout_s)
    for last in later_rounds:
        first_result, second_result = (
            call_in_worker(partial(run_rounds, first, last), timeout_s) for first in later_rounds
        )
        if not have_equal_values(first_result, second_result):
            components = get_components(layout, recipe)
            require_equal_results(first_result[0], second_result[0], components.client)
            require_equal_results(first_result[1], second_result[1], components.server)


def warm_up_training(scenario: Scenario, trainer: Trainer, dataset: Dataset, world: World) -> None:
    """Run a satellite's side of each candidate recipe, if model and algorithm are built in.

    Processes that are forked afterwards share the codecs, the caches and the specialized bytecode
    (journal/satellite-memory.md).
    """
    if not isinstance(trainer.model, Network) or is_import_path(scenario.training.algorithm):
        return
    state = initialize_state(trainer.initialize(scenario.seed))
    indices = np.arange(sum(SAMPLE_COUNTS)) % len(dataset.validation.labels)
    tiles, labels = dataset.validation.tiles[indices], dataset.validation.labels[indices]
    recipes = list_recipes(scenario, trainer.model.layout, world)
    stages = list_stages(scenario, trainer.model.layout)[:-1]
    recipes += [adapt_recipe(recipes[0], stage) for stage in stages]
    for recipe in WARM_UP_COUNT * recipes:
        with suppress(DivergenceError):
            _compute_update_sum(trainer, state, recipe, tiles, labels)


def _compute_update_sum(
    trainer: Trainer,
    state: ServerState,
    recipe: Recipe,
    tiles: ByteArray,
    labels: IntArray,
    prepare_call: Callable[[], None] = lambda: None,
) -> PackedUpdate:
    layout = trainer.model.layout
    samples = np.split(np.arange(len(labels)), np.cumsum(SAMPLE_COUNTS[:-1]))
    counts = [np.bincount(labels[sample], minlength=layout.class_count) for sample in samples]
    broadcast = build_broadcast(layout, state, recipe, np.array(counts))
    rng = np.random.default_rng(0)
    inputs = (ClientInput(tiles[sample], labels[sample], rng, {}) for sample in samples)
    updates = []
    for item in inputs:
        prepare_call()
        updates.append(compute_update(trainer.model, recipe, broadcast, item).update)
    return add_updates(updates)


def _run_round(
    trainer: Trainer, scenario: Scenario, recipe: Recipe, tiles: ByteArray, labels: IntArray
) -> Float32Array:
    layout, state = trainer.model.layout, initialize_state(trainer.initialize(scenario.seed))
    timeout_s, is_custom = scenario.cluster.stall_timeout_s, is_import_path(recipe.algorithm)
    is_repeated = is_custom and not is_resuming()
    with limit_call(f"the constructors of {recipe.algorithm!r}", timeout_s):
        components = get_components(layout, recipe)

    def compute_sum(state: ServerState, prepare_call: Callable[[], None]) -> PackedUpdate:
        with limit_call(f"local training with {recipe.algorithm!r}", timeout_s):
            return _compute_update_sum(trainer, state, recipe, tiles, labels, prepare_call)

    def take_step(state: ServerState, update_sum: PackedUpdate) -> ServerState:
        name = f"the server's step of {recipe.algorithm!r}"
        with limit_call(name, timeout_s) if is_custom else nullcontext():
            return apply_update(layout, state, recipe, update_sum).state

    rounds = []
    for round_index in range(USER_ALGORITHM_ROUND_COUNT if is_custom else 1):
        train = partial(compute_sum, state, lambda: None)
        # TorchScript's rounding may change during the first round.
        update_sum = (
            call_twice(train, components.client) if is_repeated and round_index else train()
        )
        step = partial(take_step, state, update_sum)
        next_state = call_twice(step, components.server) if is_repeated else step()
        rounds.append((state, update_sum, next_state))
        state = next_state
    # A running maximum looks like a cache to call_twice, so new objects repeat each call.
    for previous_state, update_sum, next_state in rounds[1:] if is_repeated else ():
        new_sum = compute_sum(previous_state, get_components.cache_clear)
        require_equal_results(update_sum, new_sum, components.client)
        require_equal_results(next_state, take_step(previous_state, update_sum), components.server)
    return expand_published_parameters(layout, state)


@contextmanager
def _explain_failure(model_name: str, stage: str) -> Iterator[None]:
    try:
        yield
    except InputError:
        raise
    except DivergenceError:
        pass  # So few samples do not show whether the run will diverge.
    except Exception as error:
        raise InputError(
            f"training.model = {model_name!r}: {stage} raised {type(error).__name__}: {error}"
        ) from error
