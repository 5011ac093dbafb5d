"""A compaction must not make the databases of healthy etcd members appear to differ."""

import pytest
from support.etcd import SECRET, require_etcd, wait_until

from orbital_rebalancer.etcd import content
from orbital_rebalancer.etcd.content import compute_digests
from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.etcd_client import open_channel, rpc, stubs

pytestmark = pytest.mark.processes

SNAPSHOT_ENTRY_COUNT = 120
"""More than etcd's snapshot-count, so that a rejoining member receives the database."""
TRANSACTION_KEY_COUNT = 128


@pytest.fixture
def cluster(tmp_path):
    require_etcd()
    with run_local_etcd(tmp_path / "etcd", SECRET) as cluster:
        yield cluster


@pytest.fixture
def store(cluster):
    with open_channel(cluster.endpoints[1], cluster.credentials) as channel:
        yield stubs.KVStub(channel)


def write_key(store):
    return store.Put(rpc.PutRequest(key=b"key", value=b"value"), 30).header.revision


def compact_history(store, revision, is_physical=True):
    store.Compact(rpc.CompactionRequest(revision=revision, physical=is_physical), 30)


@pytest.mark.parametrize("has_keys", [True, False], ids=["used", "unused"])
def test_member_rejoins_after_a_compaction_of_the_current_revision(cluster, store, capfd, has_keys):
    """etcd 3.5 caches a hash at each compaction, which a member that gets a snapshot lacks."""
    revision = 1
    for _ in range(SNAPSHOT_ENTRY_COUNT if has_keys else 0):
        revision = write_key(store)
    compact_history(store, revision)
    for _ in range(SNAPSHOT_ENTRY_COUNT):  # Raft entries that leave the revision as it is
        store.DeleteRange(rpc.DeleteRangeRequest(key=b"absent"), 30)
    cluster.kill_member(0)
    cluster.start_member(0)

    def is_member_ready():
        assert "corrupt" not in capfd.readouterr().err
        return cluster.is_ready()

    wait_until(is_member_ready, 180)
    digests = compute_digests(cluster.config, range(3))
    assert (len(digests), len(set(digests.values()))) == (3, 1)


def test_compactions_between_the_members_hashes_are_no_difference(cluster, store, monkeypatch):
    """Each finished job compacts etcd, so a grid can do that during every attempt."""
    hash_member, call_count = content._hash_member, 0

    def hash_and_compact(channel, revision):
        nonlocal call_count
        digest, call_count = hash_member(channel, revision), call_count + 1
        if call_count % 3 == 1:
            compact_history(store, revision - 1)
            write_key(store)
        return digest

    write_key(store)
    write_key(store)
    monkeypatch.setattr(content, "_hash_member", hash_and_compact)
    assert len(set(compute_digests(cluster.config, range(3)).values())) <= 1


def test_unfinished_compaction_of_an_empty_store_is_no_difference(cluster, store):
    """Without a live key, etcd also hashes the revisions that it has yet to delete."""
    for index in range(200):
        keys = (b"%d/%d" % (index, offset) for offset in range(TRANSACTION_KEY_COUNT))
        puts = [rpc.RequestOp(request_put=rpc.PutRequest(key=key)) for key in keys]
        store.Txn(rpc.TxnRequest(success=puts), 30)
    response = store.DeleteRange(rpc.DeleteRangeRequest(key=b"\0", range_end=b"\0"), 30)
    compact_history(store, response.header.revision, is_physical=False)
    digests = compute_digests(cluster.config, range(3))
    assert (len(digests), len(set(digests.values()))) == (3, 1)
