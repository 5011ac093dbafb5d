"""The leader's model and optimizer state, and the files that make them durable (P2)."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, FloatArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.protocol.effects import Effects, LoadTensors, Record, StoreTensors
from orbital_rebalancer.protocol.messages import RoundHeader
from orbital_rebalancer.protocol.model_evidence import describe_broadcast
from orbital_rebalancer.records.arrays import CHUNK_COUNT
from orbital_rebalancer.records.history import StateStored, Stepped
from orbital_rebalancer.records.log import ModelVersion, RoundSpec
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.state_digest import compute_state_digest
from orbital_rebalancer.records.tensor_files import (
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
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import compute_nominal_ratio, compute_round_cost
from orbital_rebalancer.training.layout import ParameterLayout
from orbital_rebalancer.training.packing import compute_checksum
from orbital_rebalancer.training.round import (
    RoundResult,
    apply_update,
    build_broadcast,
    count_exact_values,
    get_components,
)
from orbital_rebalancer.training.server_state import (
    ServerState,
    get_published_parameters,
    initialize_state,
)

MAX_PIECE_COUNT = 32


@dataclass(frozen=True)
class ModelConfig:
    """The model's part of the leader's configuration."""

    layout: ParameterLayout
    initialize: Callable[[], Float32Array]
    """Returns the parameters of version 0."""
    export: Callable[[Float32Array], bytes]
    """Returns the model file of parameters."""
    piece_byte_count: int = 2**18
    """The real size of the messages that a larger tensor is cut into, up to MAX_PIECE_COUNT."""


def verify_sum(checksum: int, term_count: int, contributions: RecordArray) -> None:
    """Raise AssertionError unless a sum with checksum and term_count is that of contributions."""
    if (checksum, term_count) != (int(contributions["checksum"].sum()), len(contributions)):
        raise AssertionError("update_sum is not the sum of the reported contributions")


class ModelServer:
    """Replaying the log reads no tensor. recover_state then loads the newest state alone."""

    def __init__(self, config: ModelConfig, evaluate: Callable[[Float32Array], FloatArray]) -> None:
        self._config = config
        self._layout = config.layout
        self._evaluate = evaluate
        self._broadcast: tuple[Schedule, ByteArray] | None = None
        self._versions: list[TensorFiles] = []
        self._last_recipe: Recipe | None = None
        self.state: ServerState = {}

    def add_initial_version(self, files: TensorFiles) -> None:
        self._versions = [files]

    def add_version(self, model: ModelVersion, recipe: Recipe) -> None:
        """Take note of a committed version."""
        previous = self._versions[-2:]
        if len(previous) == 2:  # frees the tensors of an entry of format version 1
            self._versions[-2] = TensorFiles(previous[0].model)
        self._versions.append(model.files)
        self._last_recipe = recipe

    def build_broadcast(self, schedule: Schedule) -> ByteArray:
        """Return what the trainers of schedule receive. The last result is cached."""
        if self._broadcast is None or self._broadcast[0] is not schedule:
            recipe, counts = schedule.get_recipe(), schedule.sample_counts
            self._broadcast = schedule, build_broadcast(self._layout, self.state, recipe, counts)
        return self._broadcast[1]

    def publish_broadcast(self, schedule: Schedule) -> Effects[ByteArray]:
        """Record what the broadcast of schedule decodes to, and return it for sending."""
        broadcast = self.build_broadcast(schedule)
        yield Record(describe_broadcast(self._layout, self.state, schedule.get_recipe(), broadcast))
        return broadcast

    def describe_round(self, schedule: Schedule, scenario: Scenario) -> RoundSpec | None:
        """Return the RoundSpec of schedule, or None if it has no training."""
        if len(schedule.training) == 0:
            return None
        layout, broadcast = self._layout, self.build_broadcast(schedule)
        codec = get_components(layout, schedule.get_recipe()).update_codec
        cost = compute_round_cost(schedule.get_recipe(), layout, scenario)
        nominal_flops = cost.server_s * scenario.ground.flops
        return RoundSpec(
            broadcast_hash=xxh3_64_intdigest(broadcast.data),
            broadcast_byte_count=len(broadcast),
            exact_count=count_exact_values(layout, schedule.get_recipe()),
            value_count=codec.value_count,
            sample_cost=cost.sample_cost,
            fixed_sample_cost=cost.fixed_sample_cost,
            server_flops=nominal_flops / compute_nominal_ratio(layout, scenario),
        )

    def build_round_header(self, schedule: Schedule, scenario: Scenario) -> RoundHeader:
        """Return the header of the epoch that schedule begins."""
        if len(schedule.training) == 0:
            return RoundHeader()
        recipe, ratio = schedule.get_recipe(), compute_nominal_ratio(self._layout, scenario)
        cost = compute_round_cost(recipe, self._layout, scenario)
        broadcast_piece_count, sum_piece_count = (
            min(math.ceil(bits / 8 / ratio / self._config.piece_byte_count), MAX_PIECE_COUNT)
            for bits in (cost.broadcast_bits, cost.update_bits)
        )
        chunks_per_piece = math.ceil(CHUNK_COUNT / broadcast_piece_count)
        return RoundHeader(recipe, schedule.stripe_bounds, chunks_per_piece, sum_piece_count, ratio)

    def store_initial_state(self) -> Effects[TensorFiles]:
        """Make version 0 durable, and return its files."""
        self.state = initialize_state(self._config.initialize())
        return (yield from self._store_version(0, {}))

    def take_step(
        self, recipe: Recipe, update_sum: PackedUpdate, checksum: int
    ) -> Effects[RoundResult]:
        """Advance state, and record the step. checksum is the round's update_checksum."""
        before = compute_state_digest(self.state)
        result = apply_update(self._layout, self.state, recipe, update_sum)
        self.state = result.state
        yield Record(Stepped(checksum, before, compute_state_digest(self.state)))
        return result

    def apply_round(
        self, recipe: Recipe, update_sum: PackedUpdate, contributions: RecordArray
    ) -> Effects[ModelVersion]:
        """Advance state and make it durable. The caller commits the result, or ends its term."""
        checksum, version = compute_checksum(update_sum), len(self._versions)
        verify_sum(checksum, update_sum.term_count, contributions)
        result = yield from self.take_step(recipe, update_sum, checksum)
        recalls = self._evaluate(result.parameters)
        data = encode_tensors(convert_update_to_tensors(update_sum))
        files = {build_file_name(version, "update", data): data}
        return ModelVersion(
            version=version,
            files=(yield from self._store_version(version, files)),
            update_checksum=checksum,
            contributions=contributions,
            recalls=recalls,
            accuracy=float(recalls.mean()),
            loss=result.loss,
            is_recovery=result.is_recovery,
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
        yield StoreTensors(files, list_retained_files(self._versions), is_final=True)

    def _load_state(self, files: TensorFiles) -> Effects[ServerState]:
        """Return an empty state if the file is lost."""
        if files.inline_state is not None:
            return files.inline_state
        data = yield LoadTensors(files.state)
        return {} if data is None else decode_tensors(data)

    def _recompute_state(self) -> Effects[ServerState]:
        """Repeat the last server step. Return an empty state if an input of it is lost."""
        if self._last_recipe is None:
            return initialize_state(self._config.initialize())
        previous = yield from self._load_state(self._versions[-2])
        data = yield LoadTensors(self._versions[-1].update)
        if not previous or data is None:
            return {}
        update_sum = convert_tensors_to_update(decode_tensors(data))
        return apply_update(self._layout, previous, self._last_recipe, update_sum).state

    def _encode_version(self, version: int) -> dict[str, bytes]:
        model = self._config.export(get_published_parameters(self.state))
        state = encode_tensors(self.state)
        return {
            build_file_name(version, "model", model): model,
            build_file_name(version, "state", state): state,
        }

    def _store_version(self, version: int, update_file: dict[str, bytes]) -> Effects[TensorFiles]:
        files = self._encode_version(version)
        model_name, state_name = files
        yield Record(StateStored(state_name, compute_state_digest(self.state)))
        yield StoreTensors(files | update_file, list_retained_files(self._versions))
        return TensorFiles(model_name, state_name, next(iter(update_file), ""))
