"""Decodes a run's history files in parallel, and reads single events again on demand."""

import os
from array import array
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.checksums import ChecksumError
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.event_tables import EventBlock, EventFile, build_block
from orbital_rebalancer.checker.workers import start_grouped_map
from orbital_rebalancer.records.history import (
    EVENT_DECODER,
    HistoryEvent,
    decode_event,
    is_partial_line,
)
from orbital_rebalancer.records.run_files import translate_errors

BLOCK_BYTES = 2**21
BLOCKS_PER_WORKER = 2
BLOCKS_PER_GROUP = 128


class _DecodedBlock(NamedTuple):
    path: Path
    block: EventBlock
    """Its locations are the (offset, length) of each event's line."""
    findings: Findings
    ends_at_hole: bool


def _decode_block(task: tuple[Path, int]) -> _DecodedBlock:
    """Decode the lines that start in the BLOCK_BYTES from an offset."""
    path, first = task
    extents, findings, ends_at_hole = array("q"), Findings(), False

    def decode_lines(file: BinaryIO) -> Iterator[HistoryEvent]:
        nonlocal ends_at_hole
        offset, stop = file.tell(), first + BLOCK_BYTES
        for line in file:
            if offset >= stop:
                return
            if line != b"\n":
                try:
                    yield decode_event(line)
                    extents.append(offset)
                    extents.append(len(line))
                except msgspec.ValidationError as error:
                    findings.add_violation("history-malformed", f"{path.name}: {error}")
                except (msgspec.DecodeError, UnicodeDecodeError, ChecksumError) as error:
                    if (ends_at_hole := b"\0" in line) or is_partial_line(line):
                        findings.counts["partial_line_count"] += 1
                    else:
                        is_parsed = isinstance(error, ChecksumError)
                        problem = "fails its checksum" if is_parsed else "is not valid JSON"
                        message = f"{path.name}: the line at byte {offset} {problem}"
                        findings.add_violation("history-malformed", message)
                    if ends_at_hole:
                        return
            offset += len(line)

    with translate_errors(path), path.open("rb", buffering=2**16) as file:
        if first:
            file.seek(first - 1)
            file.readline()
        block = build_block(decode_lines(file), extents)
    return _DecodedBlock(path, block, findings, ends_at_hole)


def _read_events(path: Path, extents: IntArray) -> Iterator[HistoryEvent]:
    offsets, lengths = extents.T.tolist()
    with translate_errors(path), path.open("rb", buffering=0) as file:
        lines = list(map(partial(os.pread, file.fileno()), lengths, offsets))
    return map(EVENT_DECODER.decode, lines)


def _iterate_blocks(results: Iterable[_DecodedBlock], findings: Findings) -> Iterator[EventBlock]:
    for result in results:
        findings.merge_findings(result.findings)
        yield result.block
        if result.ends_at_hole:
            break  # a power loss left a hole, so the evidence ends here


def _join_blocks(results: Iterable[_DecodedBlock], findings: Findings) -> Iterator[EventFile]:
    for path, file_results in groupby(results, lambda result: result.path):
        blocks = _iterate_blocks(file_results, findings)
        yield EventFile(blocks, partial(_read_events, path))
        for _ in blocks:  # The invalid lines of a rejected file count too.
            pass


@contextmanager
def start_decoding(paths: Iterable[Path], findings: Findings) -> Iterator[Iterator[EventFile]]:
    """Yield the files. Partial lines are skipped, and invalid events reported."""
    tasks = []
    for path in paths:
        with translate_errors(path):
            tasks += [(path, first) for first in range(0, path.stat().st_size, BLOCK_BYTES)]
    worker_count = len(tasks) // BLOCKS_PER_WORKER
    with start_grouped_map(_decode_block, tasks, worker_count, BLOCKS_PER_GROUP) as results:
        yield _join_blocks(results, findings)
