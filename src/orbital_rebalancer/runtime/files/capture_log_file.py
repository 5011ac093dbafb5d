"""A satellite's CaptureLog on the host's disk."""

import contextlib
from collections.abc import Callable
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest

from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.protocol.satellite.capture import CaptureLog, CaptureOutcomes

DIGEST_BYTE_COUNT = 8


class CaptureLogFile(CaptureLog):
    """An absent or corrupt file counts as empty. See Camera.list_unlogged_ids.

    If a write fails, the outcomes stay in memory, and report_error gets the first such error.
    """

    def __init__(self, path: Path, report_error: Callable[[OSError], None]) -> None:
        super().__init__()
        self._path, self._report_error, self._has_failed = path, report_error, False
        with contextlib.suppress(OSError):
            content = path.read_bytes()
            digest, payload = content[:DIGEST_BYTE_COUNT], content[DIGEST_BYTE_COUNT:]
            if digest == xxh3_64_digest(payload):
                self.outcomes = msgspec.msgpack.decode(payload, type=CaptureOutcomes)

    def write_outcomes(self, outcomes: CaptureOutcomes) -> None:
        super().write_outcomes(outcomes)
        payload, directory = msgspec.msgpack.encode(outcomes), self._path.parent
        try:
            is_new = not self._path.exists()
            directory.mkdir(exist_ok=True)
            with replace_file(self._path) as temporary_path:
                temporary_path.write_bytes(xxh3_64_digest(payload) + payload)
            sync_path(directory)
            if is_new:
                sync_path(directory.parent)
        except OSError as error:
            if not self._has_failed:
                self._has_failed = True
                self._report_error(error)
