"""The format version in which each history file was written."""

from contextlib import suppress
from pathlib import Path

import msgspec

from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.history import EVENT_DECODER, HostStarted


def read_history_format(path: Path) -> int:
    """Return FORMAT_VERSION if the first event is absent or damaged."""
    with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError), path.open("rb") as file:
        event = EVENT_DECODER.decode(next(filter(bytes.strip, file), b""))
        if isinstance(event, HostStarted):
            return event.format_version
    return FORMAT_VERSION
