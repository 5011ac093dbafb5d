import os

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
