"""JPEG files beside Pillow's reader: plain ones, deep samples, and GDAL's mask."""

import re
import struct
import zlib

import numpy as np
from PIL import Image

from orbital_rebalancer.base.arrays import BoolArray, ByteArray
from orbital_rebalancer.datasets.source_image import SourceImage, check_image_shape

JPEG_SIGNATURE = b"\xff\xd8\xff"
_END_MARKER = b"\xff\xd9"
_MARKER_PATTERN = re.compile(rb"\xff([^\0\x01\xd0-\xd9\xff])")
"""The markers that a segment's length follows."""
_FRAME_MARKERS = frozenset(range(0xC0, 0xD0)) - {0xC4, 0xC8, 0xCC}
_ZLIB_HEADER = b"\x78"
_BASELINE_FRAME, _START_OF_SCAN = 0xFFC0, 0xFFDA
_PLAIN_MARKERS = frozenset((0xFFE0, 0xFFDB, 0xFFC4, 0xFFDD))
"""JFIF, the quantization and Huffman tables, and the restart interval."""


def decode_plain_jpeg(content: bytes) -> ByteArray | None:
    """Return the pixels of an intact baseline color file without metadata, or else None.

    This calls Pillow's decoder without Image.open, which takes as long for a small image.
    """
    offset, frames = 2, []
    try:
        while (segment := struct.unpack_from(">HH", content, offset))[0] != _START_OF_SCAN:
            if segment[0] == _BASELINE_FRAME:
                frames.append(struct.unpack_from(">BHHB", content, offset + 4))
            elif segment[0] not in _PLAIN_MARKERS:
                return None
            offset += 2 + segment[1]
        ((precision, height, width, band_count),) = frames
        if (precision, band_count) != (8, 3):
            return None
        check_image_shape((height, width, 1), 1)
        return np.asarray(Image.frombytes("RGB", (width, height), content, "jpeg", "RGB", ""))
    except (struct.error, ValueError):  # The general reader names the defect.
        return None


def find_precision_offset(content: bytes) -> int:
    """Return the offset of the byte that holds the bits per sample."""
    offset = 2
    while match := _MARKER_PATTERN.search(content, offset):
        if match[1][0] in _FRAME_MARKERS and match.end() + 2 < len(content):
            return match.end() + 2
        offset = match.end() + int.from_bytes(content[match.end() : match.end() + 2])
    raise ValueError("truncated or corrupt: the JPEG file has no frame header")


def decode_deep_jpeg(content: bytes, shape: tuple[int, int, int]) -> SourceImage:
    """Decode a JPEG file of shape (rows, columns, bands) whose samples do not have 8 bits."""
    import imagecodecs

    offset = find_precision_offset(content)
    check_image_shape(shape, 2)
    if shape[2] not in (1, 3):
        raise ValueError(f"a {content[offset]}-bit JPEG has {shape[2]} bands; expected 1 or 3")
    if content.find(_END_MARKER, offset) < 0:  # The decoder would pad the image.
        raise ValueError("truncated: the JPEG file has no end marker")
    return SourceImage(np.atleast_3d(imagecodecs.jpeg8_decode(content)), bit_depth=content[offset])


def read_jpeg_mask(content: bytes, height: int, width: int) -> BoolArray | None:
    """Return the no-data pixels, if GDAL has appended a compressed bit mask and its offset."""
    offset = int.from_bytes(content[-4:], "little")
    if offset < 2 or not content.startswith(_END_MARKER + _ZLIB_HEADER, offset - 2):
        return None
    decompressor = zlib.decompressobj()
    # The rows are not padded, but GDAL sizes its buffer as if they were.
    packed = decompressor.decompress(content[offset:-4], height * -(-width // 8) + 1)
    if 8 * len(packed) < height * width or not decompressor.eof:
        raise ValueError(f"its mask is truncated, or does not have {width} x {height} pixels")
    bits = np.unpackbits(np.frombuffer(packed, np.uint8), count=height * width, bitorder="little")
    return np.asarray(bits.reshape(height, width, 1) == 0)
