"""A satellite's part of the reduction: it adds and forwards each piece once all terms have it.

A sum that has started cannot lose a term. If a child's stream breaks off after this satellite's
hop was due to start, no sum arrives from here, and the reports say that their updates are pending.
"""

from collections.abc import Iterator

import msgspec

from orbital_rebalancer.protocol.effects import Send
from orbital_rebalancer.protocol.messages import (
    EncodedReports,
    NodeReport,
    ReportMessage,
    RoundHeader,
    SumChunk,
    Tag,
)
from orbital_rebalancer.protocol.plan_parts import Hop
from orbital_rebalancer.protocol.satellite.partial_sum import InboundSum, withdraw_updates
from orbital_rebalancer.records.arrays import CHUNK_COUNT, NO_CARRIER, TOO_SLOW, HopKind
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.log import MissedHop
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.codecs.update_pieces import slice_update

MESSAGE_HEADER_BYTES = 256
MAX_DEAD_LINK_COUNT = 6
"""A report has room for this many. A satellite with more names none, and timeouts reveal them."""


def truncate_reports(reports: list[NodeReport], byte_count: float) -> list[NodeReport]:
    """Shorten the longest lists of ranges until reports encode to at most byte_count.

    Tiles without a receipt are not handed off, and a later report names the other lost tiles.
    """
    limit = max(
        (
            len(rows)
            for item in reports
            for rows in (item.lost, item.receipts, item.reclaimed, item.unlisted_copies)
        ),
        default=0,
    )
    while limit > 1 and len(encode(reports)) > byte_count:
        limit //= 2
        reports = [
            msgspec.structs.replace(
                report,
                lost=report.lost[:limit],
                receipts=report.receipts[:limit],
                reclaimed=report.reclaimed[:limit],
                unlisted_copies=report.unlisted_copies[:limit],
                has_more_losses=report.has_more_losses
                or max(map(len, (report.lost, report.reclaimed, report.unlisted_copies))) > limit,
            )
            for report in reports
        ]
    return reports


class SumRelay:
    def __init__(
        self,
        tag: Tag,
        header: RoundHeader,
        hop: Hop,
        child_hops: list[Hop],
        has_faults: bool = True,
    ) -> None:
        """Only a scheduled fault has a mission time, and so can strike within a single piece.

        Unless has_faults, a sum of one piece therefore travels in the report without any SumChunk.
        """
        self._is_chunked = has_faults or header.sum_piece_count > 1
        self._tag, self._header, self._hop = tag, header, hop
        self.children = {child_hop.source: child_hop for child_hop in child_hops}
        """The children whose reports are awaited."""
        self._streams = {child.source: InboundSum() for child in child_hops if child.has_model}
        """The children that are, or may become, terms of the sum."""
        self._reports: list[EncodedReports] = []
        self._chunk_count = self._tensor_byte_count = 0
        self._is_broken = False
        self._missed_hops: set[MissedHop] = set()

    def add_chunk(self, chunk: SumChunk) -> None:
        if chunk.source in self.children and chunk.source in self._streams:
            self._streams[chunk.source].add_chunk(chunk)

    def add_report(self, message: ReportMessage) -> None:
        if message.source not in self.children:
            return
        self._missed_hops.update(message.missed_hops)
        stream = self._streams.get(message.source)
        if stream and stream.add_last_piece(message.last_piece, self._header.sum_piece_count):
            del self.children[message.source]
            self._reports.append(message.encoded_reports)
        else:
            self._drop_sum(message.source)
            self._reports.append(EncodedReports.from_reports(withdraw_updates(message.reports)))

    def add_missed_hop(self, kind: HopKind, source: int) -> None:
        """Name source in the report, because its hop of kind has timed out."""
        self._missed_hops.add((kind, source, self._hop.source))

    def add_dead_links(self, peers: list[int]) -> None:
        """Name the peers from which this satellite senses no carrier."""
        if len(peers) <= MAX_DEAD_LINK_COUNT:
            self._missed_hops.update((NO_CARRIER, peer, self._hop.source) for peer in peers)

    def add_slow_links(self, peers: list[int]) -> None:
        """Name the peers whose link is too slow for one of this satellite's hops."""
        if len(peers) <= MAX_DEAD_LINK_COUNT:
            self._missed_hops.update((TOO_SLOW, peer, self._hop.source) for peer in peers)

    def remove_child(self, child: int) -> None:
        """Stop waiting for child, and name it in the report."""
        if child in self.children:
            self.add_missed_hop(HopKind.REDUCE, child)
            self._drop_sum(child)

    def _drop_sum(self, child: int) -> None:
        if child in self._streams and self._is_streaming(child):
            self._is_broken, self._streams = True, {}
        del self.children[child]
        self._streams.pop(child, None)

    def build_chunk_sends(self, update: PackedUpdate | None) -> Iterator[Send]:
        """Send what can be added so far. update is this satellite's own term."""
        if not (self._is_chunked and (update or self._streams or self._is_broken)):
            return
        if not all(self._is_streaming(child) for child in self._streams if child in self.children):
            return
        # A broken sum has started in mission time, even if the break came first in wall-clock time.
        stop_index = 1 if self._is_broken else self._header.sum_piece_count
        while (index := self._chunk_count) < stop_index:
            if index and not all(stream.pieces for stream in self._streams.values()):
                return
            piece = self._add_next_pieces(update) if index else None
            start_s, end_s, bits = self._hop.slice_interval(
                *map(self._get_share, (index, index + 1))
            )
            self._chunk_count += 1
            chunk = SumChunk(self._tag, self._hop.source, end_s, index, piece)
            yield Send(self._hop.target, chunk, HopKind.REDUCE, start_s, bits, self._hop.contact)

    def build_report_send(self, report: NodeReport | None, update: PackedUpdate | None) -> Send:
        """End the stream. Call this after build_chunk_sends, once no child is awaited."""
        hop, piece = self._hop, None
        own_reports = [EncodedReports(1, encode(report))] if report else []
        reports = EncodedReports.concatenate(self._reports + own_reports)
        has_sum = self._chunk_count if self._is_chunked else update or self._streams
        if has_sum and not self._is_broken:
            assert hop.has_model, "a partial sum needs a hop with has_model"
            piece = self._add_next_pieces(update)
        else:
            reports = EncodedReports.from_reports(withdraw_updates(reports.decode_reports()))
        missed_hops = tuple(sorted(self._missed_hops))
        byte_count = hop.bits / 8 - self._header.nominal_ratio * self._tensor_byte_count
        if byte_count > 0:  # a hop of format version 1 reserves nothing beside its tensor
            byte_count -= MESSAGE_HEADER_BYTES + len(encode(missed_hops))
            if len(reports.data) > byte_count:
                truncated = truncate_reports(reports.decode_reports(), byte_count)
                reports = EncodedReports.from_reports(truncated)
        start_s, end_s, bits = hop.slice_interval(self._get_share(self._chunk_count), 1)
        message = ReportMessage(self._tag, hop.source, end_s, reports, piece, missed_hops)
        return Send(hop.target, message, HopKind.REDUCE, start_s, bits, hop.contact)

    def _is_streaming(self, child: int) -> bool:
        """Whether the sum of child, which is awaited, has started and is forwarded on arrival."""
        is_overlapping = self.children[child].end_s > self._hop.start_s
        return is_overlapping and self._streams[child].chunk_count > 0

    def _get_share(self, chunk_count: int) -> float:
        """Return the share of the hop that the first chunk_count chunks take."""
        if chunk_count <= 1:
            return chunk_count / CHUNK_COUNT
        return (chunk_count - 1) / self._header.sum_piece_count

    def _add_next_pieces(self, update: PackedUpdate | None) -> PackedUpdate:
        terms = [stream.pieces.popleft() for stream in self._streams.values()]
        if update is not None:
            index = max(self._chunk_count - 1, 0)
            terms.append(slice_update(update, index, self._header.sum_piece_count))
        piece = add_updates(terms)
        self._tensor_byte_count += piece.nbytes
        return piece
