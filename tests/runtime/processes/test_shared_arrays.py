import numpy as np

from orbital_rebalancer.runtime.processes.shared_arrays import share_array

DATA = np.arange(10_000).astype(np.uint8)


def test_equal_arrays_map_one_file(tmp_path):
    first = share_array(tmp_path, "name", [DATA])
    inode = (tmp_path / "name").stat().st_ino
    second = share_array(tmp_path, "name", [DATA[:7], DATA[7:]])
    assert [path.stat().st_ino for path in tmp_path.iterdir()] == [inode]
    for shared in (first, second):
        assert np.array_equal(shared, DATA)
        assert not shared.flags.writeable


def test_every_caller_keeps_the_bytes_that_it_received(tmp_path):
    arrays = [DATA, np.append(DATA[:-1], np.uint8(0)), DATA[:100], DATA[:0], DATA]
    np.testing.assert_equal([share_array(tmp_path, "name", [data]) for data in arrays], arrays)


def test_unwritable_directory_leaves_the_array_private(tmp_path):
    assert np.array_equal(share_array(tmp_path / "absent" / "directory", "name", [DATA]), DATA)
