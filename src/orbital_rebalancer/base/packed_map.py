"""A mapping for a few entries per round, which a dict would hold in five times the memory."""

import struct
from typing import Any, Generic, TypeVar

import msgspec
from xxhash import xxh3_128_digest

_Value = TypeVar("_Value")
Key = str | bytes | int | tuple[int, ...]
_KEY_BYTES = 12
_LOCATION = struct.Struct("<II")
_ROW_BYTES = _KEY_BYTES + _LOCATION.size


class PackedMap(Generic[_Value]):
    """Holds a hash of each key and its value as MessagePack, so it cannot list keys."""

    def __init__(self, value_type: Any) -> None:
        self._value_type, self._values = value_type, bytearray()
        self._buckets: dict[int, bytearray] = {}
        """By the first byte of a key's hash, rows of its last bytes and the value's location."""

    def __len__(self) -> int:
        return sum(map(len, self._buckets.values())) // _ROW_BYTES

    def __contains__(self, key: Key) -> bool:
        return self._find_row(key)[2] >= 0

    def __setitem__(self, key: Key, value: _Value) -> None:
        digest, bucket, position = self._find_row(key)
        data = msgspec.msgpack.encode(value)
        position = len(bucket) if position < 0 else position
        row = digest + _LOCATION.pack(len(self._values), len(data))
        bucket[position : position + _ROW_BYTES] = row
        self._values += data

    def get(self, key: Key, default: _Value) -> _Value:
        _, bucket, position = self._find_row(key)
        if position < 0:
            return default
        offset, byte_count = _LOCATION.unpack_from(bucket, position + _KEY_BYTES)
        data = self._values[offset : offset + byte_count]
        value: _Value = msgspec.msgpack.decode(data, type=self._value_type)
        return value

    def _find_row(self, key: Key) -> tuple[bytes, bytearray, int]:
        """Return the stored part of the hash, its bucket, and the position there or -1."""
        digest = xxh3_128_digest(msgspec.msgpack.encode(key))
        bucket, digest = self._buckets.setdefault(digest[0], bytearray()), digest[-_KEY_BYTES:]
        return digest, bucket, bucket.find(digest)
