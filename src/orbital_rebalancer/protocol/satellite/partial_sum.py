"""Merging reports and updates up the forest (P3)."""

from collections import defaultdict, deque
from collections.abc import Iterable

import msgspec

from orbital_rebalancer.protocol.messages import NodeReport, ReportMessage, SumChunk
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.codecs.update_pieces import join_update


def withdraw_updates(reports: Iterable[NodeReport]) -> list[NodeReport]:
    """Return reports as they are without the sum of their updates."""
    return [
        msgspec.structs.replace(
            report, sample_count=0, class_mask=b"", checksum=0, is_update_pending=True
        )
        if report.sample_count
        else report
        for report in reports
    ]


class InboundSum:
    """The pieces of one node's partial sum that have arrived and are not yet consumed."""

    def __init__(self) -> None:
        self.pieces: deque[PackedUpdate] = deque()
        self.chunk_count = 0

    def add_chunk(self, chunk: SumChunk) -> None:
        """Ignore a duplicate, and a chunk after a gap."""
        if chunk.index == self.chunk_count:
            self.chunk_count += 1
            if chunk.piece is not None:
                self.pieces.append(chunk.piece)

    def add_last_piece(self, piece: PackedUpdate | None, piece_count: int) -> bool:
        """End the stream, and return whether all piece_count pieces have arrived."""
        if piece is None or (piece_count > 1 and self.chunk_count != piece_count):
            return False
        self.pieces.append(piece)
        return True


class PartialSum:
    """A set of satellites' reports, and the sum of exactly their updates."""

    def __init__(self) -> None:
        self.reports: dict[int, NodeReport] = {}
        self._terms: list[PackedUpdate] = []
        self._streams: dict[tuple[int, int], InboundSum] = defaultdict(InboundSum)
        """By (attempt, source)."""

    @property
    def update_sum(self) -> PackedUpdate | None:
        if len(self._terms) > 1:
            self._terms = [add_updates(self._terms)]
        return self._terms[0] if self._terms else None

    def list_collected(self) -> list[int]:
        """Return the satellites that have nothing more to report."""
        return [key for key, report in self.reports.items() if not report.is_update_pending]

    def add_chunk(self, chunk: SumChunk) -> None:
        self._streams[chunk.tag.attempt, chunk.source].add_chunk(chunk)

    def add_report(self, message: ReportMessage, piece_count: int) -> None:
        """Merge message, with the sum that it ends if none of its chunks is missing."""
        stream = self._streams.pop((message.tag.attempt, message.source), InboundSum())
        if stream.add_last_piece(message.last_piece, piece_count):
            self.merge(message.reports, join_update(stream.pieces))
        else:
            self.merge(withdraw_updates(message.reports), None)

    def merge(self, reports: list[NodeReport], update_sum: PackedUpdate | None) -> None:
        """Add another partial sum, unless it has a satellite that is already collected."""
        incoming = {report.satellite: report for report in reports}
        if all(self.reports[key].is_update_pending for key in incoming if key in self.reports):
            self.reports.update(incoming)
            if update_sum is not None:
                self._terms.append(update_sum)
