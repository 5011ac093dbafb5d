from contextlib import closing

import pytest
from xxhash import xxh3_128_digest

from orbital_rebalancer.base.packed_map import PackedMap
from orbital_rebalancer.datasets.cache import DIRECTORY_VARIABLE
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Charge
from orbital_rebalancer.records.log_fold import LogFold
from orbital_rebalancer.storage.log_snapshots import SnapshotFile, read_snapshot_file
from orbital_rebalancer.storage.memory_log import MemoryLog

KEYS = [str(index) for index in range(10)]


class KeyList(LogFold):
    def __init__(self):
        self.keys = []

    def add_entry(self, entry, payload):
        self.keys.append(entry.record.key)


def build_log(keys, term=1):
    log = MemoryLog()
    for previous_term in range(term):
        log.acquire_term(previous_term, "leader")
    for index, key in enumerate(keys):
        log.append(term, index, encode(Charge(key=key, time_s=0.0, loads=())))
    return log


@pytest.fixture
def path(tmp_path):
    """A snapshot of six entries, of which the first four were an earlier snapshot."""
    with closing(build_log(KEYS, term=2)) as log:
        for index in 3, 5, 4:
            SnapshotFile(tmp_path / "snapshot", "key", [KeyList()]).extend_snapshot(
                log.read_entries, index
            )
    return tmp_path / "snapshot"


def count_replayed_entries(path, keys=KEYS, term=2, key="key", max_term=None):
    fold, log = KeyList(), build_log(keys, term)
    entries = list(SnapshotFile(path, key, [fold]).restore_folds(log.read_entries, max_term))
    assert fold.add_payloads(entry.payload for entry in entries).keys == keys
    return len(entries)


def test_only_the_tail_is_replayed(path):
    assert count_replayed_entries(path) == 4


@pytest.mark.parametrize(
    "changes",
    [{"key": "other"}, {"keys": KEYS[:5]}, {"keys": KEYS[::-1]}, {"term": 1}, {"max_term": 1}],
    ids=["other code", "shorter log", "other log", "other term", "deposed leader"],
)
def test_foreign_snapshot_is_ignored(path, changes):
    assert count_replayed_entries(path, **changes) == len(changes.get("keys", KEYS))


def test_cut_or_damaged_snapshot_is_ignored(path):
    data = path.read_bytes()
    for position in range(len(data)):
        for damaged in data[:position], data[:position] + b"\xc1" + data[position + 1 :]:
            path.write_bytes(damaged)
            assert count_replayed_entries(path) == (4 if damaged == data else len(KEYS))


class MarkerWriter:
    """Creates a file when it is unpickled."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return self.path.touch, ()


def write_snapshot(path, fold):
    SnapshotFile(path, "key", [fold]).extend_snapshot(build_log(KEYS, term=2).read_entries, 5)


def test_snapshot_of_another_user_is_not_unpickled(tmp_path, monkeypatch):
    path, fold = tmp_path / "snapshot", KeyList()
    fold.writer = MarkerWriter(tmp_path / "marker")
    with monkeypatch.context() as sender:
        sender.setenv(DIRECTORY_VARIABLE, str(tmp_path / "cache of the sender"))
        write_snapshot(path, fold)
    write_snapshot(tmp_path / "own snapshot", KeyList())
    assert count_replayed_entries(path) == len(KEYS)
    assert not fold.writer.path.exists()


def test_snapshot_with_only_the_checksum_of_format_8_is_ignored(path):
    data = read_snapshot_file(path)
    path.write_bytes(xxh3_128_digest(data) + data)
    assert count_replayed_entries(path) == len(KEYS)


def test_snapshot_that_cannot_be_unpickled_is_ignored(tmp_path):
    fold = KeyList()
    fold.writer = MarkerWriter(tmp_path / "absent/marker")
    write_snapshot(tmp_path / "snapshot", fold)
    assert count_replayed_entries(tmp_path / "snapshot") == len(KEYS)


def test_snapshot_of_another_fold_is_ignored(tmp_path):
    write_snapshot(tmp_path / "snapshot", type("OtherList", (KeyList,), {})())
    assert count_replayed_entries(tmp_path / "snapshot") == len(KEYS)


def test_packed_map_equals_a_dict():
    packed, expected = PackedMap(tuple[int, ...]), {}
    for index in range(3000):
        key = [index % 700, str(index % 500), b"%d" % index][index % 3]
        packed[key] = expected[key] = (index,) * (index % 4)
    assert len(packed) == len(expected)
    assert {key: packed.get(key, None) for key in expected} == expected
    assert "absent" not in packed and packed.get("absent", ()) == ()
