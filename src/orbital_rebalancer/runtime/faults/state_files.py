"""The small files in which the fault injector keeps its state. Each ends with a checksum."""

from pathlib import Path
from typing import TypeVar

import msgspec

from orbital_rebalancer.base.checksums import append_checksum, strip_checksum
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.records.codec import build_decoder, encode

_State = TypeVar("_State")


def write_durably(path: Path, value: object) -> None:
    """What `resume` reads is durable, or a power loss would repeat or skip a disk fault."""
    publish_file(path, [append_checksum(encode(value))])
    sync_path(path.parent)


def read_state_file(path: Path, state_type: type[_State]) -> _State | None:
    """Return None if path is absent. Raise InputError if it is damaged."""
    try:
        state: _State = build_decoder(state_type).decode(strip_checksum(path.read_bytes()))
    except FileNotFoundError:
        return None
    except (ValueError, msgspec.DecodeError) as error:
        raise InputError(
            f"{path} is damaged: {error}. The scheduled faults cannot continue without it, so "
            "repeat the run in a new directory."
        ) from error
    return state
