"""A size-bounded directory of derived data, shared by concurrent runs.

Each entry is a directory that is read, written and evicted only under its lock. A run keeps hard
links or in-memory copies, never paths into the cache, so eviction cannot affect it.
"""

import errno
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import platformdirs
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.errors import InputError, ResourceError
from orbital_rebalancer.base.file_lock import UNSUPPORTED_LOCK_ERRNOS, lock_file
from orbital_rebalancer.base.files import publish_file

DIRECTORY_VARIABLE = "ORBITAL_REBALANCER_CACHE"
LIMIT_VARIABLE = "ORBITAL_REBALANCER_CACHE_GB"
MAX_DEFAULT_LIMIT_BYTES = 20 * 10**9
FREE_SPACE_MARGIN_BYTES = 200 * 10**6
_ENTRY_PATTERN = "entries/" + "[0-9a-f]" * 32
_Record = TypeVar("_Record")


def get_cache_directory() -> Path:
    if configured := os.environ.get(DIRECTORY_VARIABLE):
        return Path(configured).absolute()
    with suppress(RuntimeError):  # Older versions of platformdirs return a path with "~" instead.
        if (directory := platformdirs.user_cache_path("orbital-rebalancer")).is_absolute():
            return directory
    raise ResourceError(
        f"this user has no home directory for the cache. Set {DIRECTORY_VARIABLE} to a directory."
    )


def get_limit_bytes() -> int:
    """Return the configured size limit, or a quarter of the file system up to 20 GB."""
    text = os.environ.get(LIMIT_VARIABLE)
    if not text:
        return min(MAX_DEFAULT_LIMIT_BYTES, shutil.disk_usage(get_cache_directory()).total // 4)
    try:
        return int(float(text) * 1e9)
    except (ValueError, OverflowError) as error:
        raise InputError(f"{LIMIT_VARIABLE}: {text!r} is not a number of gigabytes") from error


def _get_lock_path(key: str) -> Path:
    # Deleting a lock file races with its waiters, so keys share a bounded set of permanent files.
    return get_cache_directory() / "locks" / key[:3]


@contextmanager
def lock_entry(key: str) -> Iterator[Path]:
    """Lock the entry of a 32-digit hexadecimal key, mark it as used and yield its directory."""
    entry = get_cache_directory() / "entries" / key
    try:
        with lock_file(_get_lock_path(key)):
            entry.mkdir(parents=True, exist_ok=True)
            for temporary_path in entry.glob("*.tmp"):
                temporary_path.unlink(missing_ok=True)
            os.utime(entry)
            yield entry
    except OSError as error:
        if error.errno not in (
            errno.ENOSPC, errno.EDQUOT, errno.EACCES, errno.EROFS, errno.ENOTDIR,
            *UNSUPPORTED_LOCK_ERRNOS,
        ):  # fmt: skip
            raise
        raise ResourceError(
            f"cannot write {error.filename or entry}: {error.strerror}. "
            f"{DIRECTORY_VARIABLE} sets the cache directory"
        ) from error


def write_record(path: Path, value: object) -> None:
    """Write value as JSON, after a line with its hash."""
    content = msgspec.json.encode(value)
    publish_file(path, [xxh3_128_hexdigest(content).encode(), b"\n", content])


def read_record(path: Path, record_type: type[_Record]) -> _Record | None:
    """Return what write_record wrote, or None if the file is absent or damaged."""
    with suppress(FileNotFoundError, msgspec.DecodeError):
        digest, _, content = path.read_bytes().partition(b"\n")
        if digest == xxh3_128_hexdigest(content).encode():
            return msgspec.json.decode(content, type=record_type)
    return None


def reserve_space(entry: Path, byte_count: int) -> None:
    """Evict least recently used entries until byte_count more bytes fit, or raise InputError.

    The locked entry is admitted even if it alone exceeds the size limit.
    """
    usages = sorted(_scan_entries())
    excess_bytes = sum(size for _, _, size, _ in usages) + byte_count - get_limit_bytes()
    check_free_space(
        entry, byte_count, sum(unlinked for _, path, _, unlinked in usages if path != entry)
    )
    for _, path, size, _ in usages:
        has_space = shutil.disk_usage(entry).free >= byte_count + FREE_SPACE_MARGIN_BYTES
        if excess_bytes <= 0 and has_space:
            return
        if path != entry:
            with suppress(BlockingIOError), lock_file(_get_lock_path(path.name), is_blocking=False):
                shutil.rmtree(path, ignore_errors=True)
                excess_bytes -= size
    check_free_space(entry, byte_count)


def check_free_space(directory: Path, byte_count: int, evictable_bytes: int = 0) -> None:
    """Raise InputError unless byte_count bytes fit on the file system of directory."""
    available_bytes = shutil.disk_usage(directory).free + evictable_bytes
    required_bytes = byte_count + FREE_SPACE_MARGIN_BYTES
    if available_bytes < required_bytes:
        raise ResourceError(
            f"too little disk space in {directory}: the data needs {required_bytes / 1e9:.2f} GB "
            f"and {available_bytes / 1e9:.2f} GB is available"
        )


def _scan_entries() -> Iterator[tuple[int, Path, int, int]]:
    """Yield each entry's time of last use, path, bytes, and bytes that no run links to."""
    for path in get_cache_directory().glob(_ENTRY_PATTERN):
        with suppress(FileNotFoundError):  # another process is evicting or writing it
            stats = [file.stat() for file in path.iterdir()]
            unlinked_bytes = sum(stat.st_size for stat in stats if stat.st_nlink == 1)
            yield path.stat().st_mtime_ns, path, sum(stat.st_size for stat in stats), unlinked_bytes
