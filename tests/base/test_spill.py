"""A SpillBuffer bounds the memory of its blocks, and frees the disk space of released ones."""

import os

import pytest

from orbital_rebalancer.base.spill import SpillBuffer

BLOCK_BYTES = 100_000


def build_data(index):
    return bytes([index]) * BLOCK_BYTES


def test_blocks_beyond_the_limit_leave_the_memory(tmp_path):
    buffer = SpillBuffer(tmp_path, 2 * BLOCK_BYTES)
    blocks = [buffer.add_block(build_data(index)) for index in range(10)]
    assert (buffer.memory_byte_count, list(tmp_path.iterdir())) == (2 * BLOCK_BYTES, [])
    del blocks[::2]
    assert [block.read_all() for block in blocks] == list(map(build_data, range(1, 10, 2)))
    assert [bytes(block.read_range(5, 2)) for block in blocks[:2]] == [b"\1\1", b"\3\3"]
    assert os.fstat(buffer._file.fileno()).st_blocks * 512 < 5 * BLOCK_BYTES
    blocks.clear()
    assert (buffer.memory_byte_count, buffer._file) == (0, None)


def test_block_stays_in_memory_if_the_disk_refuses_it(tmp_path):
    assert SpillBuffer(tmp_path / "absent").add_block(b"tiles").read_all() == b"tiles"


@pytest.mark.parametrize(
    "damage", [lambda fd: os.pwrite(fd, b"x", 9), lambda fd: os.truncate(fd, 9)]
)
def test_damaged_block_is_not_returned(tmp_path, damage):
    buffer = SpillBuffer(tmp_path)
    block = buffer.add_block(build_data(1))
    damage(buffer._file.fileno())
    with pytest.raises(OSError, match="a temporary file of tiles is damaged"):
        block.read_all()
