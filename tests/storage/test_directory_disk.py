import contextlib
import os

import pytest

from orbital_rebalancer.storage.disk import DirectoryDisk


def test_short_reads_and_writes_are_continued(tmp_path, monkeypatch):
    disk, preadv, write = DirectoryDisk(tmp_path), os.preadv, os.write
    disk.open_directory()
    buffer = memoryview(bytearray(20))
    with monkeypatch.context() as patch:
        patch.setattr(os, "preadv", lambda file, parts, start: preadv(file, [parts[0][:3]], start))
        patch.setattr(os, "write", lambda file, data: write(file, data[:3]))
        disk.append("segment", b"0123456789")
        assert buffer[: disk.read_into("segment", 2, buffer)] == b"23456789"
        assert disk.read_file("segment") == b"0123456789"
    assert not disk.is_replaced()
    disk.close()


def test_errors_are_reported_except_those_of_scheduled_faults(tmp_path):
    names, directory = [], tmp_path / "satellites" / "0"
    with contextlib.closing(DirectoryDisk(directory, lambda name, _: names.append(name))) as disk:
        disk.open_directory()
        (path := directory / "journal-v1").mkdir()
        with pytest.raises(IsADirectoryError):
            disk.append(path.name, b"1")
        path.rmdir()
        directory.rmdir()
        with pytest.raises(FileNotFoundError):
            disk.append(path.name, b"1")
        disk.is_full = True
        with pytest.raises(OSError, match="No space"):
            disk.append(path.name, b"1")
    assert names == [path.name]
