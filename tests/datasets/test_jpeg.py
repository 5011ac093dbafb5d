"""The short path for plain JPEG files returns what Pillow's reader returns, or nothing."""

import io

import numpy as np
import pytest
from PIL import Image

from orbital_rebalancer.datasets.jpeg import decode_plain_jpeg

PIXELS = np.random.default_rng(0).integers(256, size=(21, 30, 3), dtype=np.uint8)


def encode_jpeg(mode="RGB", **options):
    Image.fromarray(PIXELS).convert(mode).save(buffer := io.BytesIO(), "JPEG", **options)
    return buffer.getvalue()


@pytest.mark.parametrize("subsampling", [0, 1, 2])
def test_plain_files_have_the_pixels_of_pillow(subsampling):
    content = encode_jpeg(subsampling=subsampling)
    assert np.array_equal(decode_plain_jpeg(content), Image.open(io.BytesIO(content)))


def test_other_files_are_left_to_the_general_reader():
    exif = Image.Exif()
    exif[274] = 6
    for content in (encode_jpeg("L"), encode_jpeg("CMYK"), encode_jpeg(exif=exif)):
        assert decode_plain_jpeg(content) is None


def test_a_damaged_file_is_accepted_only_if_pillow_reads_the_same_pixels():
    content, accepted_count = encode_jpeg(optimize=True), 0
    for offset in range(3, len(content)):
        flipped = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        for damaged in (content[:offset], flipped):
            if (pixels := decode_plain_jpeg(damaged)) is not None:
                accepted_count += 1
                assert np.array_equal(pixels, Image.open(io.BytesIO(damaged)))
    assert 0 < accepted_count < len(content)
