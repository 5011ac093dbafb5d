"""One stateless process per core that runs a large model for all of a host's processes.

The workers stand for a shared accelerator: they compute pure functions of their requests. If one
fails in any way, the caller computes the same result itself (journal/model-workers.md).
"""

import contextlib
import json
import os
import signal
import socket
import struct
from collections.abc import Callable
from functools import partial

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, FloatArray, IntArray
from orbital_rebalancer.base.processes.parallel import get_core_count, map_in_threads
from orbital_rebalancer.base.processes.system_limits import list_memory_limits
from orbital_rebalancer.base.scratch import retain_heap
from orbital_rebalancer.datasets.dataset import LabelledTiles
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.tensor_files import decode_tensors, encode_tensors
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.runtime.processes.activity import allocate_counters, set_parity
from orbital_rebalancer.runtime.processes.children import enter_batch_scheduling
from orbital_rebalancer.training.client_round import (
    ClientInput,
    ClientResult,
    SharedClient,
    UpdateFunction,
)
from orbital_rebalancer.training.codecs.packing import precompute_keys
from orbital_rebalancer.training.models.model import EVALUATION_CHUNK_SIZE, Model
from orbital_rebalancer.training.models.network import Network
from orbital_rebalancer.training.trainer import Trainer

WORKER_BYTES_PER_PARAMETER = 48
"""The model, its gradient, the broadcast and the update while it is encoded."""
WORKER_MEMORY_BYTES = 6 * 2**30
MIN_WORKER_MEMORY_SHARE, MAX_WORKER_MEMORY_SHARE = 0.125, 0.25
"""Of all workers together, and of the memory that the machine or its cgroup allows."""
MAX_INLINE_PARAMETER_COUNT = 2**17
"""A smaller NumPy model trains in its satellite's process, within a time slice."""
UPDATE_VALUES_PER_PARAMETER = 1.05
"""Without Kronecker factors."""
SEND_BUFFER_BYTES = 2**21
IDLE_WAKEUP_INTERVAL_US = 500_000
"""An idle worker runs this often, so that its supervisor does not take it for blocked."""

_LENGTH = struct.Struct("<Q")
_CREDENTIALS = struct.Struct("iII")


class _UpdateRequest(msgspec.Struct, tag=True, array_like=True):
    """Its tensor is the broadcast."""

    recipe: Recipe
    tiles: ByteArray
    labels: IntArray
    rng_state: str
    client_state: bytes
    flip_seed: int | None


class _PredictionRequest(msgspec.Struct, tag=True, array_like=True):
    """For a range of the validation tiles. Its tensor is the parameters."""

    start: int
    stop: int


class _UpdateReply(msgspec.Struct, array_like=True):
    """Its tensor is update.packed."""

    update: PackedUpdate
    checksum: int
    client_state: bytes
    errors: Float32Array
    is_repaired: bool


_REQUEST_DECODER = build_decoder(_UpdateRequest | _PredictionRequest)
_REPLY_DECODER = build_decoder(_UpdateReply)


def _send_message(connection: socket.socket, header: object, tensor: memoryview) -> None:
    data = encode(header)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
    connection.sendall(_LENGTH.pack(len(data)) + data + _LENGTH.pack(tensor.nbytes))
    connection.sendall(tensor)


def _receive_message(connection: socket.socket) -> tuple[bytes, bytes]:
    """Return the encoded header and the tensor. Raise EOFError if the peer has closed."""
    with connection.makefile("rb") as stream:

        def read_bytes(byte_count: int) -> bytes:
            if len(data := stream.read(byte_count)) < byte_count:
                raise EOFError
            return data

        header, tensor = (read_bytes(*_LENGTH.unpack(read_bytes(_LENGTH.size))) for _ in range(2))
    return header, tensor


def count_model_workers(model: Model) -> int:
    """Return the number of workers on this host, which is 0 for a small NumPy model."""
    if model.layout.size <= MAX_INLINE_PARAMETER_COUNT and isinstance(model, Network):
        return 0
    limit_bytes = min(limit.total_count for limit in list_memory_limits())
    budget_bytes = max(WORKER_MEMORY_BYTES, int(MIN_WORKER_MEMORY_SHARE * limit_bytes))
    budget_bytes = min(budget_bytes, int(MAX_WORKER_MEMORY_SHARE * limit_bytes))
    affordable_count = budget_bytes // (WORKER_BYTES_PER_PARAMETER * model.layout.size)
    return max(min(get_core_count(), affordable_count), 1)


class ModelWorkers:
    """Created before the forks. The listener's backlog is the queue of requests."""

    def __init__(self, trainer: Trainer, validation: LabelledTiles, worker_count: int) -> None:
        self._trainer, self._validation = trainer, validation
        self.worker_count = worker_count
        precompute_keys(round(UPDATE_VALUES_PER_PARAMETER * trainer.parameter_count))
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind("")  # the kernel assigns an abstract address
        self.listener.listen(socket.SOMAXCONN)
        timeout = struct.pack("ll", 0, IDLE_WAKEUP_INTERVAL_US)
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)
        self._address = self.listener.getsockname()
        self.transitions = allocate_counters(worker_count)
        """Per worker. Odd while it serves a request."""
        self._polled_transitions = self.transitions.tolist()
        self._client = SharedClient()

    def poll_activity(self) -> bool:
        """Return whether a worker has served a request at any time since the previous call."""
        previous, self._polled_transitions = self._polled_transitions, self.transitions.tolist()
        return previous != self._polled_transitions or any(count % 2 for count in previous)

    def compute_update(
        self,
        compute_locally: UpdateFunction,
        model: Model,
        recipe: Recipe,
        broadcast: ByteArray,
        inputs: ClientInput,
    ) -> ClientResult:
        """Return the result of client_round.compute_update, which compute_locally wraps."""
        tiles, labels, rng, client_state, flip_seed = inputs
        rng_state = json.dumps(rng.bit_generator.state)
        encoded_state = encode_tensors(client_state)
        request = _UpdateRequest(recipe, tiles, labels, rng_state, encoded_state, flip_seed)
        if (message := self._start_request(request, broadcast.data)()) is None:
            return compute_locally(model, recipe, broadcast, inputs)
        reply = _REPLY_DECODER.decode(message[0])
        update = msgspec.structs.replace(reply.update, packed=np.frombuffer(message[1], np.uint8))
        return ClientResult(
            update,
            reply.checksum,
            decode_tensors(reply.client_state),
            reply.errors,
            reply.is_repaired,
        )

    def evaluate(self, parameters: Float32Array) -> FloatArray:
        """Return the result of Trainer.evaluate on the validation tiles."""
        return self.start_evaluation(parameters)()

    def start_evaluation(self, parameters: Float32Array) -> Callable[[], FloatArray]:
        """Send the requests of evaluate, and return a function that awaits its result."""
        tiles, labels = self._validation.tiles, self._validation.labels
        size = EVALUATION_CHUNK_SIZE * -(-len(tiles) // (EVALUATION_CHUNK_SIZE * self.worker_count))
        starts = range(0, len(tiles), size)
        replies = map_in_threads(
            partial(self._start_request, tensor=parameters.data),
            [_PredictionRequest(start, start + size) for start in starts],
            parameters.nbytes // SEND_BUFFER_BYTES,
        )

        def await_recalls() -> FloatArray:
            predictions = [
                self._predict_classes(parameters, start, start + size)
                if (message := await_reply()) is None
                else np.frombuffer(message[1], np.int64)
                for start, await_reply in zip(starts, replies, strict=True)
            ]
            return self._trainer.compute_recalls(np.concatenate(predictions), labels)

        return await_recalls

    def _predict_classes(self, parameters: Float32Array, start: int, stop: int) -> IntArray:
        logits = self._trainer.predict_logits(parameters, self._validation.tiles[start:stop])
        return np.asarray(logits.argmax(axis=1), np.int64)

    def _start_request(
        self, request: object, tensor: memoryview
    ) -> Callable[[], tuple[bytes, bytes] | None]:
        """Return a function that awaits the reply, or returns None if the worker has failed."""
        connection = socket.socket(socket.AF_UNIX)
        try:
            connection.connect(self._address)
            _send_message(connection, request, tensor)
        except OSError:
            connection.close()
            return lambda: None

        def await_reply() -> tuple[bytes, bytes] | None:
            with connection, contextlib.suppress(OSError, EOFError):
                return _receive_message(connection)
            return None

        return await_reply

    def serve_forever(self, index: int, peer_timeout_s: float, cpu_timeout_s: float) -> None:
        """The main function of a worker. A request that takes cpu_timeout_s ends the process."""
        enter_batch_scheduling()
        retain_heap()
        while True:
            set_parity(self.transitions, index, False)
            try:
                connection, _ = self.listener.accept()
            except BlockingIOError:
                continue
            set_parity(self.transitions, index, True)
            signal.setitimer(signal.ITIMER_PROF, cpu_timeout_s)
            connection.settimeout(peer_timeout_s)
            # The caller repeats a request that fails, and so raises any exception itself.
            with connection, contextlib.suppress(Exception):
                self._serve_request(connection)
            signal.setitimer(signal.ITIMER_PROF, 0)

    def _serve_request(self, connection: socket.socket) -> None:
        credentials = connection.getsockopt(
            socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size
        )
        if _CREDENTIALS.unpack(credentials)[1] != os.geteuid():
            return
        header, tensor = _receive_message(connection)
        request = _REQUEST_DECODER.decode(header)
        if isinstance(request, _PredictionRequest):
            parameters = np.frombuffer(tensor, np.float32)
            predictions = self._predict_classes(parameters, request.start, request.stop)
            _send_message(connection, None, predictions.data)
            return
        rng = np.random.default_rng(0)
        rng.bit_generator.state = json.loads(request.rng_state)
        state = decode_tensors(request.client_state)
        inputs = ClientInput(request.tiles, request.labels, rng, state, request.flip_seed)
        update, checksum, client_state, errors, is_repaired = self._client.compute_update(
            self._trainer.model, request.recipe, np.frombuffer(tensor, np.uint8), inputs
        )
        unpacked = msgspec.structs.replace(update, packed=update.packed[:0])
        reply = _UpdateReply(unpacked, checksum, encode_tensors(client_state), errors, is_repaired)
        _send_message(connection, reply, update.packed.data)
