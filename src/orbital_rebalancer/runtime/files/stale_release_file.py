"""Passes BeginEpoch.stale_releases from a launcher to its satellites, also across restarts."""

import contextlib
from pathlib import Path

import msgspec

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.checksums import ChecksumError, append_checksum, strip_checksum
from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.base.ranges import merge_ranges, subtract_ranges


def name_start_cause(host_index: int, start_id: int) -> str:
    """Return the key in BeginEpoch.stale_releases for one start of a host."""
    return f"start-{host_index}-{start_id}"


class StaleReleaseFile:
    """Holds the result of SatelliteConfig.read_stale_releases."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._last_epoch = 0
        self._last_causes: set[str] = set()

    def read_tiles(self) -> dict[int, Ranges]:
        """A corrupt file counts as absent: each start verifies the stores again."""
        with contextlib.suppress(FileNotFoundError, ChecksumError, msgspec.DecodeError):
            content = strip_checksum(self._path.read_bytes())
            return msgspec.json.decode(content, type=dict[int, Ranges])
        return {}

    def add_causes(self, epoch: int, tiles_by_cause: dict[str, Ranges]) -> None:
        """Durably store the tiles of the causes that begin with epoch.

        A cause that persists keeps its first epoch, so that later releases are executed. If this
        host has missed an epoch, any cause may have ended and begun again.
        """
        known_causes = self._last_causes if epoch <= self._last_epoch + 1 else set()
        new_causes = tiles_by_cause.keys() - known_causes
        if tiles := [bounds for cause in new_causes for bounds in tiles_by_cause[cause]]:
            stored = self.read_tiles()
            tiles = merge_ranges(tiles + stored.get(epoch, []))
            others = {
                key: remainder
                for key, ranges in stored.items()
                if (remainder := ranges if key > epoch else subtract_ranges(ranges, tiles))
            }
            with replace_file(self._path) as temporary_path:
                content = msgspec.json.encode(others | {epoch: tiles})
                temporary_path.write_bytes(append_checksum(content))
            sync_path(self._path.parent)
        self._last_epoch, self._last_causes = epoch, set(tiles_by_cause)
