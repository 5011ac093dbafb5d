"""Compresses log entries for the links, to a size that the wall clock cannot change.

An entry's wall-clock statistics, and the hash that covers earlier ones, differ between two runs of
one seed. They stay uncompressed, because a bundle's size determines mission times.
"""

import re
import zlib

import msgspec

COMPRESSION_LEVEL = 1
_VARIABLE_FIELD = re.compile(rb"previous_hash\xc4\x20(.{32})|wall_s\xcb(.{8})", re.DOTALL)
_DECODER = msgspec.msgpack.Decoder(tuple[bytes, dict[int, bytes]])


def compress_entry(payload: bytes) -> bytes:
    masked, values = bytearray(payload), {}
    for match in _VARIABLE_FIELD.finditer(payload):
        value = values[match.end()] = match[1] or match[2]
        masked[match.end() - len(value) : match.end()] = bytes(len(value))
    return msgspec.msgpack.encode((zlib.compress(masked, COMPRESSION_LEVEL), values))


def decompress_entry(data: bytes) -> bytes:
    compressed, values = _DECODER.decode(data)
    payload = bytearray(zlib.decompress(compressed))
    for stop, value in values.items():
        payload[stop - len(value) : stop] = value
    return bytes(payload)
