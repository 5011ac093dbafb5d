"""Mappings that hold their values encoded, in a fifth of the memory of Python objects."""

import struct
from collections.abc import Iterable, Iterator, MutableMapping
from typing import Any, Generic, TypeVar

import msgspec
from xxhash import xxh3_128_digest

_Value = TypeVar("_Value")
Key = str | bytes | int | tuple[int, ...]
_KEY_BYTES = 12
_LOCATION = struct.Struct("<II")
_ROW_BYTES = _KEY_BYTES + _LOCATION.size


class PackedDict(MutableMapping[int, _Value]):
    """For large values. Each lookup returns a new copy."""

    def __init__(self, value_type: Any, items: Iterable[tuple[int, _Value]] = ()) -> None:
        self._decode, self._values = msgspec.json.Decoder(value_type).decode, dict[int, bytes]()
        self.update(items)

    def __getitem__(self, key: int) -> _Value:
        value: _Value = self._decode(self._values[key])
        return value

    def __setitem__(self, key: int, value: _Value) -> None:
        self._values[key] = msgspec.json.encode(value)

    def __delitem__(self, key: int) -> None:
        del self._values[key]

    def __contains__(self, key: object) -> bool:
        return key in self._values

    def __iter__(self) -> Iterator[int]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)


class PackedMap(Generic[_Value]):
    """For many small values. It holds only a hash of each key, so it cannot list them."""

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
