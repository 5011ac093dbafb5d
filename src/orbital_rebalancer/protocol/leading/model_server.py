"""The model and optimizer state: its broadcast, its step and its checkpoints."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, RecordArray
from orbital_rebalancer.protocol.effects import Effects, Record
from orbital_rebalancer.protocol.leading.model_evidence import describe_broadcast, describe_encoding
from orbital_rebalancer.protocol.messages import RoundHeader
from orbital_rebalancer.records.arrays import CHUNK_COUNT
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Stepped
from orbital_rebalancer.records.log import RoundOutcome, RoundSpec
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.state_digest import compute_state_digest
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.codecs.checkpoint import (
    CHECKPOINT_BITS,
    decode_checkpoint,
    encode_checkpoint,
    find_checkpoint_stage,
)
from orbital_rebalancer.training.codecs.packing import compute_checksum
from orbital_rebalancer.training.cost import (
    compute_nominal_ratio,
    compute_round_cost,
    count_server_flops,
    count_trainer_work,
)
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.stages import (
    get_stage_layout,
    get_state_stage,
    label_state,
    project_parameters,
)
from orbital_rebalancer.training.round import (
    RoundResult,
    apply_update,
    build_broadcast,
    count_exact_values,
    get_components,
)
from orbital_rebalancer.training.server_state import (
    ServerState,
    build_scalars,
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
    export: Callable[[Float32Array, str | None], bytes]
    """Returns the model file of parameters, given its logged name if it is committed."""
    median_tiles_per_s: float
    piece_byte_count: int = 2**18
    """The real size of the messages that a larger tensor is cut into, up to MAX_PIECE_COUNT."""


def verify_sum(checksum: int, term_count: int, contributions: RecordArray) -> None:
    """Raise AssertionError unless a sum with checksum and term_count is that of contributions."""
    if (checksum, term_count) != (int(contributions["checksum"].sum()), len(contributions)):
        raise AssertionError("update_sum is not the sum of the reported contributions")


class ModelServer:
    """The server's state on the ground, on a leading satellite or on a standby."""

    def __init__(self, config: ModelConfig) -> None:
        self._config = config
        self._layout = config.layout
        self._broadcast: tuple[Schedule, ByteArray] | None = None
        self.prepared_step: tuple[ServerState, Recipe, int, RoundResult] | None = None
        self.state: ServerState = {}

    def build_broadcast(self, schedule: Schedule) -> ByteArray:
        """Return what the trainers of schedule receive. The last result is cached."""
        if self._broadcast is None or self._broadcast[0] is not schedule:
            recipe, counts = schedule.get_recipe(), schedule.get_trainer_counts()
            self._broadcast = schedule, build_broadcast(self._layout, self.state, recipe, counts)
        return self._broadcast[1]

    def publish_broadcast(self, schedule: Schedule) -> Effects[ByteArray]:
        """Record what the broadcast of schedule decodes to, and return it for sending."""
        broadcast = self.build_broadcast(schedule)
        yield Record(describe_broadcast(self._layout, self.state, schedule.get_recipe(), broadcast))
        return broadcast

    def describe_round(self, schedule: Schedule, scenario: Scenario) -> RoundSpec | None:
        """Return the RoundSpec of schedule, or None if it has no training."""
        if not (schedule.has_round or (schedule.exchange and schedule.recipe)):
            return None
        layout, broadcast = self._layout, self.build_broadcast(schedule)
        codec = get_components(layout, schedule.get_recipe()).update_codec
        cost = compute_round_cost(
            schedule.get_recipe(), layout, scenario, self._config.median_tiles_per_s
        )
        return RoundSpec(
            broadcast_hash=xxh3_64_intdigest(broadcast.data),
            broadcast_byte_count=len(broadcast),
            exact_count=count_exact_values(layout, schedule.get_recipe()),
            value_count=codec.value_count,
            sample_cost=cost.sample_cost,
            fixed_sample_cost=cost.fixed_sample_cost,
            server_flops=count_server_flops(schedule.get_recipe(), layout),
            trainer_work=count_trainer_work(schedule.get_recipe(), layout),
        )

    def build_round_header(self, schedule: Schedule, scenario: Scenario) -> RoundHeader:
        """Return the header of the epoch that schedule begins."""
        if len(schedule.training) == 0:
            return RoundHeader()
        recipe, ratio = schedule.get_recipe(), compute_nominal_ratio(self._layout, scenario)
        cost = compute_round_cost(recipe, self._layout, scenario, self._config.median_tiles_per_s)
        broadcast_piece_count, sum_piece_count = (
            min(math.ceil(bits / 8 / ratio / self._config.piece_byte_count), MAX_PIECE_COUNT)
            for bits in (cost.broadcast_bits, cost.update_bits)
        )
        chunks_per_piece = math.ceil(CHUNK_COUNT / broadcast_piece_count)
        return RoundHeader(
            encode(recipe), schedule.stripe_bounds, chunks_per_piece, sum_piece_count, ratio
        )

    def prepare_step(self, recipe: Recipe, update_sum: PackedUpdate) -> ServerState:
        """Cache a take_step with the same state and arguments, and return its next state."""
        result = apply_update(self._layout, self.state, recipe, update_sum)
        self.prepared_step = self.state, recipe, compute_checksum(update_sum), result
        return result.state

    def take_step(
        self, recipe: Recipe, update_sum: PackedUpdate, contributions: RecordArray
    ) -> Effects[RoundOutcome]:
        """Advance state, and record the step."""
        checksum, before = compute_checksum(update_sum), compute_state_digest(self.state)
        verify_sum(checksum, update_sum.term_count, contributions)
        prepared, self.prepared_step = self.prepared_step, None
        if prepared and prepared[0] is self.state and prepared[1:3] == (recipe, checksum):
            result = prepared[3]
        else:
            result = apply_update(self._layout, self.state, recipe, update_sum)
        self.state = result.state
        yield Record(Stepped(checksum, before, compute_state_digest(self.state)))
        return RoundOutcome(
            update_checksum=checksum,
            contributions=contributions,
            loss=result.loss,
            is_recovery=result.is_recovery,
        )

    def encode_checkpoint(self) -> bytes:
        layout = get_stage_layout(self._layout, get_state_stage(self.state))
        parameters = get_published_parameters(self.state)
        return encode_checkpoint(layout, parameters, CHECKPOINT_BITS).tobytes()

    def publish_checkpoint(self, checkpoint: bytes) -> Effects[None]:
        """Record what checkpoint, which is about to be sent, decodes to."""
        data, digest = np.frombuffer(checkpoint, np.uint8), compute_state_digest(self.state)
        decoded = self._decode_checkpoint(checkpoint)
        layout = get_stage_layout(self._layout, get_state_stage(decoded))
        models = get_published_parameters(self.state), decoded["parameters"]
        yield Record(
            describe_encoding(layout, data, CHECKPOINT_BITS, digest.published_hash, *models)
        )

    def _decode_checkpoint(
        self, checkpoint: bytes, initial: Float32Array | None = None
    ) -> ServerState:
        """initial supplies the frozen weights. The default is this node's own version 0."""
        initial = self._config.initialize() if initial is None else initial
        stage = find_checkpoint_stage(self._layout, len(checkpoint), CHECKPOINT_BITS)
        layout, data = get_stage_layout(self._layout, stage), np.frombuffer(checkpoint, np.uint8)
        initial = project_parameters(self._layout, stage, initial)
        parameters = decode_checkpoint(layout, data, CHECKPOINT_BITS, initial)
        return label_state(initialize_state(parameters), stage)

    def publish_weights(self, round_count: int) -> Effects[bytes]:
        """Return the model for a lease's holder. It may have the initial one already."""
        if self._layout.needs_uplink:
            return get_published_parameters(self.state).tobytes()
        checkpoint, segments = b"", self._layout.list_uplinked_segments(round_count)
        if round_count:
            yield from self.publish_checkpoint(checkpoint := self.encode_checkpoint())
        if not segments:
            return checkpoint
        initial = self._config.initialize()
        return b"".join([*(segment.read(initial).tobytes() for segment in segments), checkpoint])

    def restart_from_weights(self, weights: bytes, round_count: int) -> None:
        """Start with an empty optimizer from the result of publish_weights."""
        if self._layout.needs_uplink:
            parameters = np.frombuffer(weights, np.float32).copy()
            self._restart_optimizer(initialize_state(parameters), round_count)
            return
        initial, offset = self._config.initialize(), 0
        for segment in self._layout.list_uplinked_segments(round_count):
            segment.write(initial, np.frombuffer(weights, np.float32, segment.size, offset))
            offset += segment.size * initial.itemsize
        if round_count:
            self._restart_optimizer(self._decode_checkpoint(weights[offset:], initial), round_count)
        else:
            self._restart_optimizer(initialize_state(initial), 0)

    def restart_from_checkpoint(self, checkpoint: bytes, round_count: int) -> None:
        self._restart_optimizer(self._decode_checkpoint(checkpoint), round_count)

    def inherit_schedule(self, round_count: int, sample_count: int) -> None:
        """After a restart, let the step size and the average continue from the job's rounds."""
        if round_count:
            self.state |= build_scalars(mean_sample_count=sample_count / round_count)

    def _restart_optimizer(self, state: ServerState, round_count: int) -> None:
        self.state = state
        if round_count:
            self.state |= build_scalars(round_count=round_count)
