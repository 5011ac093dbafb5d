"""The ground's model versions, and the files that make them durable (P2)."""

import threading
from collections.abc import Callable
from contextlib import suppress

import msgspec
import numpy as np
from xxhash import xxh3_128_digest

from orbital_rebalancer.base.arrays import Float32Array, FloatArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.protocol.effects import Effects, LoadTensors, Record, StoreTensors
from orbital_rebalancer.protocol.leading.leader_config import PendingRecalls
from orbital_rebalancer.protocol.leading.model_server import ModelConfig, ModelServer
from orbital_rebalancer.records.arrays import CONTRIBUTION
from orbital_rebalancer.records.history import StateStored
from orbital_rebalancer.records.log import ModelVersion, RoundOutcome
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.state_digest import compute_state_digest
from orbital_rebalancer.records.tensor_files import (
    FROZEN_RANGES_NAME,
    NamedTensors,
    TensorFiles,
    build_file_name,
    convert_tensors_to_update,
    convert_update_to_tensors,
    decode_tensors,
    encode_tensors,
    is_intact,
    list_retained_files,
)
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.models.stages import expand_published_parameters, get_stage_layout
from orbital_rebalancer.training.round import (
    apply_update,
)
from orbital_rebalancer.training.server_state import (
    ServerState,
    initialize_state,
)
from orbital_rebalancer.training.trainer import compute_balanced_accuracy

MAX_CACHED_EVALUATION_COUNT = 256
"""Checkpoints can wait for a station during many rounds."""


class VersionStore(ModelServer):
    """Replaying the log reads no tensor. recover_state then loads the newest state alone."""

    REPLAYED_ATTRIBUTES = "_versions", "_last_recipe", "exchange_files"
    """Those that follow from the log, and so belong in a snapshot of it."""

    def __init__(
        self,
        config: ModelConfig,
        evaluate: Callable[[Float32Array], FloatArray],
        start_evaluation: Callable[[Float32Array], PendingRecalls] | None = None,
    ) -> None:
        """See LeaderConfig for both functions."""
        super().__init__(config)
        self._evaluate, self._start_evaluation = evaluate, start_evaluation
        self._recalls: dict[bytes, FloatArray] = {}
        """By the hash of the evaluated parameters, oldest first."""
        self._model_lock = threading.Lock()
        """evaluate and export load their parameters into one model."""
        self._versions: list[TensorFiles] = []
        self._last_recipe: Recipe | None = None
        self.report_files: list[str] = []
        """The results of store_report that the log still needs."""
        self.list_ground_files: Callable[[], list[str]] = list
        """CommittedState.list_ground_files of the last commit."""
        self.exchange_files: list[str] = []
        """ExchangeState.list_files of the last commit."""

    def add_initial_version(self, files: TensorFiles) -> None:
        self._versions = [files]

    def add_version(self, model: ModelVersion, recipe: Recipe | None) -> None:
        """Take note of a committed version. A checkpoint has no recipe."""
        previous = self._versions[-2:]
        if len(previous) == 2:  # frees the tensors of an entry of format version 1
            self._versions[-2] = TensorFiles(previous[0].model)
        self._versions.append(model.files)
        self._last_recipe = recipe

    def store_initial_state(self) -> Effects[TensorFiles]:
        """Make version 0 durable, and return its files."""
        self.state = initialize_state(self._config.initialize())
        return (yield from self._store_version(0, {}))

    def apply_round(
        self, recipe: Recipe, update_sum: PackedUpdate, contributions: RecordArray
    ) -> Effects[ModelVersion]:
        """Advance state and make it durable. The caller commits the result, or ends its term."""
        outcome = yield from self.take_step(recipe, update_sum, contributions)
        tensors = convert_update_to_tensors(update_sum)
        if frozen := get_stage_layout(self._layout, recipe.stage).frozen:
            tensors[FROZEN_RANGES_NAME] = np.array([(part.offset, part.size) for part in frozen])
        data = encode_tensors(tensors)
        files = {build_file_name(len(self._versions), "update", data): data}
        return (yield from self._evaluate_version(outcome, files))

    def store_report(self, fragments: list[bytes]) -> Effects[str]:
        """Make a bundle durable without writing it into the log, and return its file's name."""
        arrays = (np.frombuffer(fragment, np.uint8) for fragment in fragments)
        data = encode_tensors({str(index): array for index, array in enumerate(arrays)})
        name = build_file_name(len(self._versions), "report", data)
        yield StoreTensors({name: data}, self._list_retained_files())
        return name

    def load_report(self, name: str) -> Effects[list[bytes]]:
        """Return the fragments of store_report, or none if no host has an intact copy."""
        data = yield LoadTensors(name)
        arrays = {} if data is None else decode_tensors(data)
        return [arrays[str(index)].tobytes() for index in range(len(arrays))]

    def store_ground_files(
        self, tiles: NamedTensors, buffer: NamedTensors
    ) -> Effects[tuple[str, str]]:
        """Make the content of GroundFiles durable, and return its names. tiles may be empty."""
        data, version, tiles_name = encode_tensors(buffer), len(self._versions), ""
        files = {(buffer_name := build_file_name(version, "buffer", data)): data}
        if tiles:
            data = encode_tensors(tiles)
            files[tiles_name := build_file_name(version, "tiles", data)] = data
        yield StoreTensors(files, self._list_retained_files())
        return tiles_name, buffer_name

    def replace_file(self, name: str, data: bytes) -> Effects[None]:
        """Make a retained file durable again."""
        yield StoreTensors({name: data}, self._list_retained_files())

    def _list_retained_files(self) -> list[str]:
        others = self.report_files + self.list_ground_files() + self.exchange_files
        return list_retained_files(self._versions) + others

    def store_checkpoint(
        self, checkpoint: bytes, round_count: int, loss: float | None
    ) -> Effects[ModelVersion]:
        """The same for a model that was trained in orbit, exactly as it arrived."""
        self.restart_from_checkpoint(checkpoint, round_count)
        outcome = RoundOutcome(
            update_checksum=0, contributions=np.zeros(0, CONTRIBUTION), loss=loss
        )
        return (yield from self._evaluate_version(outcome, {}))

    def prepare_evaluation(self, checkpoint: bytes) -> None:
        """Fill the cache for a checkpoint that may arrive. Another thread may call this."""
        # If the evaluation fails, it is repeated once the checkpoint has arrived.
        with self._model_lock, suppress(Exception):
            state = self._decode_checkpoint(checkpoint)
            parameters = expand_published_parameters(self._layout, state)
            if len(self._recalls) == MAX_CACHED_EVALUATION_COUNT:
                del self._recalls[next(iter(self._recalls))]
            self._recalls[xxh3_128_digest(parameters.data)] = self._evaluate(parameters)

    def _start_recalls(self) -> PendingRecalls:
        parameters = expand_published_parameters(self._layout, self.state)
        with self._model_lock:
            recalls = self._recalls.pop(xxh3_128_digest(parameters.data), None)
            if recalls is None and self._start_evaluation is not None:
                return self._start_evaluation(parameters)
            recalls = self._evaluate(parameters) if recalls is None else recalls
        return lambda: recalls

    def _evaluate_version(
        self, outcome: RoundOutcome, update_file: dict[str, bytes]
    ) -> Effects[ModelVersion]:
        version, await_recalls = len(self._versions), self._start_recalls()
        files = yield from self._store_version(version, update_file)
        with self._model_lock:
            recalls = await_recalls()
        return ModelVersion(
            version=version,
            files=files,
            recalls=recalls,
            accuracy=compute_balanced_accuracy(recalls),
            **msgspec.structs.asdict(outcome),
        )

    def recover_state(self) -> Effects[None]:
        """Load the newest version's state, and rewrite its files if they are lost."""
        files = self._versions[-1]
        stored_state = yield from self._load_state(files)
        self.state = stored_state or (yield from self._recompute_state())
        if not stored_state and not is_intact(files.state, encode_tensors(self.state)):
            raise InputError(
                f"tensors/{files.state} is missing or damaged on every reachable host, and the "
                "files of the previous version do not reproduce it. The run cannot continue "
                f"from version {len(self._versions) - 1} until a copy of that file is restored."
            )
        if files.model and not (stored_state and (yield LoadTensors(files.model))):
            yield from self._store_version(len(self._versions) - 1, {})

    def complete_storage(self) -> Effects[None]:
        """Before the job ends: rewrite the newest files, and wait for every reachable host."""
        files = self._encode_version(len(self._versions) - 1) if self._versions[-1].model else {}
        yield StoreTensors(files, self._list_retained_files(), is_final=True)

    def _load_state(self, files: TensorFiles) -> Effects[ServerState]:
        """Return an empty state if the file is lost."""
        if files.inline_state is not None:
            return files.inline_state
        data = yield LoadTensors(files.state)
        return {} if data is None else decode_tensors(data)

    def _recompute_state(self) -> Effects[ServerState]:
        """Repeat the last server step. Return an empty state if an input of it is lost."""
        if self._last_recipe is None:
            return initialize_state(self._config.initialize()) if len(self._versions) == 1 else {}
        previous = yield from self._load_state(self._versions[-2])
        data = yield LoadTensors(self._versions[-1].update)
        if not previous or data is None:
            return {}
        update_sum = convert_tensors_to_update(decode_tensors(data))
        return apply_update(self._layout, previous, self._last_recipe, update_sum).state

    def _encode_version(self, version: int) -> dict[str, bytes]:
        logged_name = self._versions[version].model if version < len(self._versions) else None
        parameters = expand_published_parameters(self._layout, self.state)
        with self._model_lock:
            model = self._config.export(parameters, logged_name)
        state = encode_tensors(self.state)
        return {
            build_file_name(version, "model", model): model,
            build_file_name(version, "state", state): state,
        }

    def _store_version(self, version: int, update_file: dict[str, bytes]) -> Effects[TensorFiles]:
        files = self._encode_version(version)
        model_name, state_name = files
        yield Record(StateStored(state_name, compute_state_digest(self.state)))
        yield StoreTensors(files | update_file, self._list_retained_files())
        return TensorFiles(model_name, state_name, next(iter(update_file), ""))
