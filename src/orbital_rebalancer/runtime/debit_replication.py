"""On several hosts, copies each LoadDebited event to etcd, so that it outlives its host.

A satellite sends it to the coordinator before its next reply, and to the receiver of a parcel
before that parcel. The reports belong to the harness, and cross no simulated link.
"""

from collections.abc import Callable

import msgspec

from orbital_rebalancer.protocol.messages import CallMessage, Message
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.history import LoadDebited

REPEATED_DEBIT_COUNT = 4
"""A satellite sends its newest debits again, since a coordinator may have failed with them."""


class DebitReport(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """LoadDebited events, each as a line of the history."""

    lines: list[bytes]


FRAME_DECODER: msgspec.msgpack.Decoder[Message | CallMessage | DebitReport] = build_decoder(
    Message | CallMessage | DebitReport
)


class DebitReporter:
    """Inserts a satellite's DebitReport frames before its other frames."""

    def __init__(self, satellite_count: int, queue_frame: Callable[[int, bytes], None]) -> None:
        self._satellite_count, self._queue_frame = satellite_count, queue_frame
        self._coordinator_lines: list[bytes] = []
        self._unsent_lines: list[bytes] = []
        """The satellite's own debits since its last frame."""

    def add_debit(self, event: LoadDebited) -> None:
        self._unsent_lines.append(line := msgspec.json.encode(event))
        self._coordinator_lines.append(line)

    def add_report(self, report: DebitReport) -> None:
        """Forward a peer's debits, because its host may fail before its own reply arrives."""
        self._coordinator_lines += report.lines

    def queue_frame(self, endpoint: int, frame: bytes) -> None:
        lines, self._unsent_lines = self._unsent_lines, []
        if endpoint >= self._satellite_count:
            lines = self._coordinator_lines
            self._coordinator_lines = lines[-REPEATED_DEBIT_COUNT:]
        if lines:
            self._queue_frame(endpoint, encode(DebitReport(lines)))
        self._queue_frame(endpoint, frame)
