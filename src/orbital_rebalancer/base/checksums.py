"""Checksums of small files. Up to format version 8 these had none, so one is optional when read.

That hides no damage: a file whose checksum is no longer recognized either fails to decode, or
still has its content.
"""

import json
import zlib
from typing import Any

_MAGIC = b"\xc1crc"
"""Neither JSON nor MessagePack has a value that starts with this byte."""
_CRC_BYTES = 4
_JSON_KEY = "checksum"


class ChecksumError(ValueError):
    def __init__(self) -> None:
        super().__init__("its checksum does not match")


def append_checksum(payload: bytes) -> bytes:
    return payload + _MAGIC + zlib.crc32(payload).to_bytes(_CRC_BYTES, "little")


def strip_checksum(content: bytes) -> bytes:
    """Return the payload of append_checksum. Raise ChecksumError if it is damaged."""
    if not content[:-_CRC_BYTES].endswith(_MAGIC):
        return content
    if append_checksum(payload := content[: -len(_MAGIC) - _CRC_BYTES]) != content:
        raise ChecksumError
    return payload


def add_json_checksum(members: dict[str, Any]) -> dict[str, Any]:
    """Return a JSON object with a further member that covers the values of all others."""
    covered = {key: value for key, value in members.items() if key != _JSON_KEY}
    return covered | {_JSON_KEY: f"{zlib.crc32(json.dumps(covered, sort_keys=True).encode()):08x}"}


def verify_json_checksum(content: bytes) -> None:
    """Raise ValueError unless content is an intact JSON object."""
    if not isinstance(members := json.loads(content), dict):
        raise ValueError("expected a JSON object")
    if _JSON_KEY in members and members[_JSON_KEY] != add_json_checksum(members)[_JSON_KEY]:
        raise ChecksumError
