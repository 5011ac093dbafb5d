"""The scenario's policy. Importing it applies the fault $STORE_FAULT to the satellites' stores."""

import errno
import os
from itertools import count

from gated_policy import GatedPolicy

from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.tile_store import TileStore

FaultyStorePolicy = GatedPolicy
FAILING_SYNC_INDEX = 3
_fdatasync, _sync_indices = os.fdatasync, count()
_append, _sync_tiles = DirectoryDisk.append, TileStore.sync_tiles


def fail_one_journal_sync(descriptor):
    is_journal = os.readlink(f"/proc/self/fd/{descriptor}").endswith("satellites/3/journal-v1")
    if is_journal and next(_sync_indices) == FAILING_SYNC_INDEX:
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    _fdatasync(descriptor)


def append_bad_bytes(self, name, data):
    _append(self, name, b"damaged" + bytes(data)[7:] if name.endswith(".tiles") else data)


def confirm_any_segment(self, buffer=None):
    files = self._files
    files.sync_segment = lambda *arguments: type(files).sync_segment(files, *arguments) or True
    _sync_tiles(self, buffer)


if os.environ["STORE_FAULT"] == "sync_error":
    os.fdatasync = fail_one_journal_sync
else:
    DirectoryDisk.append, TileStore.sync_tiles = append_bad_bytes, confirm_any_segment
