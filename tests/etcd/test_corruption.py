"""A real three-member etcd in which one member is corrupt or down."""

import itertools
import re
import shutil
import signal
from contextlib import closing

import grpc
import psutil
import pytest
from support.commands import run_command
from support.etcd import (
    SECRET,
    count_log_entries,
    get_member_id,
    read_payloads,
    require_etcd,
    wait_until,
)
from support.processes import send_signals, stop_processes

from orbital_rebalancer.etcd.content import compute_digests, find_damage, is_database_crash
from orbital_rebalancer.etcd.restart import MemberStatus, is_own_copy_corrupt
from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.commit_log import FencedError, LogCorruptError
from orbital_rebalancer.storage.etcd_client import open_channel, rpc, stubs
from orbital_rebalancer.storage.etcd_log import EtcdLog, free_space

PAYLOADS = [b"payload-%03d" % index for index in range(120)]
LEADER_ID = "the-first-leader"
CHECKSUMMED, UNCHECKSUMMED = PAYLOADS[10], LEADER_ID.encode()


@pytest.fixture
def cluster(tmp_path):
    require_etcd()
    with run_local_etcd(tmp_path / "etcd", SECRET) as cluster, open_log(cluster) as log:
        log.acquire_term(0, LEADER_ID)
        for index, payload in enumerate(PAYLOADS):
            log.append(1, index, payload)
        for endpoint in cluster.endpoints:  # Every member applies the entries, and writes them.
            with open_channel(endpoint, cluster.credentials) as channel:
                stubs.KVStub(channel).Range(rpc.RangeRequest(key=b"/"), 30)
                stubs.MaintenanceStub(channel).Defragment(rpc.DefragmentRequest(), 30)
        yield cluster


def open_log(cluster, indices=(0, 1, 2)):
    endpoints = [cluster.endpoints[index] for index in indices]
    return closing(EtcdLog(endpoints, "run", cluster.credentials))


def get_database_path(cluster, index):
    return cluster.config.get_member_directory(index) / "data/member/snap/db"


def flip_bit(cluster, index, value, mask=1):
    """Change the file in place, so that a running etcd reads the change through its mapping."""
    with get_database_path(cluster, index).open("r+b") as file:
        content = file.read()
        offsets = [i for i in range(len(content)) if content.startswith(value, i)]
        assert offsets
        for offset in offsets:
            file.seek(offset)
            file.write(bytes([value[0] ^ mask]))


def flip_bit_in_two_members(cluster, value, mask=1):
    """No supervisor sees one flip without the other, so neither member is replaced."""
    supervisors = [psutil.Process(process.pid) for process in cluster.supervisors.values()]
    stop_processes(supervisors)
    try:
        for index in (0, 1):
            flip_bit(cluster, index, value, mask)
    finally:
        send_signals(supervisors, signal.SIGCONT)


def move_raft_leader(cluster, index):
    request = rpc.MoveLeaderRequest(targetID=get_member_id(cluster, index))

    def is_leader(member_index):
        with open_channel(cluster.endpoints[member_index], cluster.credentials) as channel:
            status = stubs.MaintenanceStub(channel).Status(rpc.StatusRequest(), 30)
        return status.leader == status.header.member_id

    (leader,) = wait_until(lambda: list(filter(is_leader, range(3))))
    with open_channel(cluster.endpoints[leader], cluster.credentials) as channel:
        stubs.MaintenanceStub(channel).MoveLeader(request, 30)


def assert_all_members_become_intact(cluster):
    def have_equal_databases():
        digests = compute_digests(cluster.config, range(3))
        return len(digests) == 3 and len(set(digests.values())) == 1

    wait_until(lambda: have_equal_databases() and cluster.is_ready(), 180)
    for index in range(3):
        with open_log(cluster, [index]) as log:
            assert read_payloads(log) == PAYLOADS
            assert log.get_leadership() == (1, LEADER_ID)


@pytest.mark.processes
@pytest.mark.parametrize("value", [CHECKSUMMED, UNCHECKSUMMED], ids=["entry", "head"])
def test_restarted_member_does_not_copy_a_corrupt_raft_leader(cluster, value):
    move_raft_leader(cluster, 2)
    cluster.kill_member(0)
    flip_bit(cluster, 2, value)
    cluster.start_member(0)
    assert_all_members_become_intact(cluster)


@pytest.mark.processes
def test_corrupt_member_is_replaced_after_a_whole_cluster_restart(cluster):
    for index in range(3):
        cluster.kill_member(index)
    flip_bit(cluster, 2, CHECKSUMMED)
    for index in range(3):
        cluster.start_member(index)
    assert_all_members_become_intact(cluster)


@pytest.mark.processes
def test_last_intact_database_is_kept_beside_two_corrupt_ones(cluster, capfd, tmp_path):
    cluster.kill_member(0)
    for index in (1, 2):
        flip_bit(cluster, index, CHECKSUMMED)
    capfd.readouterr()
    cluster.start_member(0)
    wait_until(lambda: "keeping its data" in capfd.readouterr().err or cluster.is_ready())
    assert CHECKSUMMED in get_database_path(cluster, 0).read_bytes()
    (secret_path := tmp_path / "secret").write_text(SECRET)
    run_command(
        "free-etcd", ",".join(cluster.endpoints), "--delete=run", "--secret-file", secret_path
    )
    cluster.wait_until_ready(180)
    assert count_log_entries(cluster.endpoints[:1], cluster.credentials) == {}


@pytest.mark.processes
def test_client_reads_an_entry_from_another_member(cluster):
    flip_bit_in_two_members(cluster, CHECKSUMMED)
    with open_log(cluster, [0, 1]) as log, pytest.raises(LogCorruptError, match="checksum"):
        read_payloads(log)
    with open_log(cluster) as log:
        assert read_payloads(log) == PAYLOADS


@pytest.mark.processes
def test_client_reads_a_malformed_head_from_another_member(cluster):
    flip_bit_in_two_members(cluster, UNCHECKSUMMED, mask=0x80)  # invalid UTF-8
    with open_log(cluster, [0, 1]) as log, pytest.raises(LogCorruptError, match="malformed"):
        log.get_length()
    assert "malformed" in find_damage(cluster.config, 0)  # Each supervisor may call it at any time.
    with open_log(cluster) as log:
        assert (log.get_length(), log.get_leadership()) == (len(PAYLOADS), (1, LEADER_ID))
    with open_log(cluster) as log:  # Each new client begins with member 0.
        assert log.acquire_term(0, "a-late-candidate") is None
    with open_log(cluster) as log, pytest.raises(FencedError):
        log.append(1, 0, b"another-payload")


@pytest.mark.processes
def test_new_cluster_keeps_a_database_without_a_write_ahead_log(cluster):
    for index in range(3):
        cluster.kill_member(index)
    for index in range(3):
        shutil.rmtree(cluster.config.get_member_directory(index) / "data/member/wal")
        cluster.start_member(index)
    cluster.wait_until_ready()
    (path,) = cluster.config.get_member_directory(0).glob("unreadable-data-*/member/snap/db")
    assert CHECKSUMMED in path.read_bytes()


def test_only_the_corrupt_member_stops_and_only_beside_a_quorum():
    for corrupt, stopped, has_checksum in itertools.product(range(3), [None, 0, 1, 2], [0, 1]):
        statuses = [MemberStatus(i, i != stopped, position=(2, 9)) for i in range(3)]
        digests = {i: b"%d" % (i == corrupt) for i in range(3) if i != stopped}
        damaged = [corrupt] * has_checksum
        for index in digests:
            peers = statuses[:index] + statuses[index + 1 :]
            expected = index == corrupt and (stopped is None or bool(has_checksum))
            assert is_own_copy_corrupt(index, digests, damaged, peers) == expected
    empty_peers = [MemberStatus(1, True), MemberStatus(2, False)]
    assert not is_own_copy_corrupt(0, {0: b"a", 1: b"b"}, [0], empty_peers)
    assert not is_own_copy_corrupt(0, {0: b"a", 1: b"a", 2: b"b"}, [0, 1], [])
    assert not is_own_copy_corrupt(2, {0: b"a", 1: b"a", 2: b"b"}, [0, 1], [])


@pytest.mark.processes
@pytest.mark.parametrize("stopped_indices", [[0], [0, 1, 2]], ids=["one_restarts", "all_restart"])
def test_member_that_crashes_on_its_database_is_replaced(cluster, stopped_indices):
    move_raft_leader(cluster, 2)
    for index in stopped_indices:
        cluster.kill_member(index)
    # The length prefix of a stored value: etcd exits when it cannot decode one.
    flip_bit(cluster, 2, bytes([len(CHECKSUMMED)]) + CHECKSUMMED, mask=0x40)
    for index in stopped_indices:
        cluster.start_member(index)
    assert_all_members_become_intact(cluster)


@pytest.mark.processes
def test_superseded_revision_is_compared_too(cluster):
    """No read returns it, but a member that copied it would crash when it indexes its database."""
    move_raft_leader(cluster, 2)
    cluster.kill_member(0)
    stored_value = b"*\x0277"  # field 5 of an earlier revision of head/length
    flip_bit(cluster, 2, stored_value, mask=0x04)
    cluster.start_member(0)
    assert_all_members_become_intact(cluster)
    assert all(stored_value in get_database_path(cluster, i).read_bytes() for i in range(3))


@pytest.mark.processes
def test_members_compare_equal_after_a_compaction_at_the_current_revision(cluster):
    with closing(EtcdLog(cluster.endpoints, "other", cluster.credentials)) as log:
        log.acquire_term(0, "a")
        log.delete_log()
    old_id = get_member_id(cluster, 0)
    cluster.kill_member(0)
    cluster.start_member(0)
    assert_all_members_become_intact(cluster)
    assert get_member_id(cluster, 0) != old_id


@pytest.mark.processes
def test_space_is_freed_while_one_member_is_down(cluster):
    cluster.kill_member(2)
    free_space(cluster.endpoints, cluster.credentials)
    assert count_log_entries(cluster.endpoints, cluster.credentials) == {"run": len(PAYLOADS)}


def kill_all_members(cluster):
    for index in range(3):
        cluster.kill_member(index)


def start_all_members(cluster):
    for index in range(3):
        cluster.start_member(index)


def wait_for_output(capfd, predicate):
    parts = []
    wait_until(lambda: parts.append(capfd.readouterr().err) or predicate("".join(parts)), 180)
    return "".join(parts)


@pytest.mark.processes
@pytest.mark.parametrize("is_deleted", [False, True], ids=["empty", "deleted"])
def test_member_without_a_database_is_replaced(cluster, is_deleted):
    kill_all_members(cluster)
    get_database_path(cluster, 2).write_bytes(b"")
    if is_deleted:
        get_database_path(cluster, 2).unlink()
    start_all_members(cluster)
    assert_all_members_become_intact(cluster)


@pytest.mark.processes
@pytest.mark.parametrize("is_deleted", [False, True], ids=["empty", "deleted"])
def test_member_without_its_snapshots_is_replaced(cluster, is_deleted):
    with closing(EtcdLog(cluster.endpoints, "other", cluster.credentials)) as log:
        log.acquire_term(0, "a")
        cluster.kill_member(2)
        cluster.start_member(2)  # It rejoins, so its write-ahead log begins at a snapshot.
        assert_all_members_become_intact(cluster)
        move_raft_leader(cluster, 2)
        for index in (0, 1):
            cluster.kill_member(index)
        with (  # Only member 2 stores this entry, so the restart rule chooses its log.
            open_channel(cluster.endpoints[2], cluster.credentials) as channel,
            pytest.raises(grpc.RpcError),
        ):
            stubs.KVStub(channel).Put(rpc.PutRequest(key=b"/uncommitted"), 0.5)
    cluster.kill_member(2)
    paths = list(get_database_path(cluster, 2).parent.glob("*.snap"))
    assert paths
    for path in paths:
        path.write_bytes(b"")
        if is_deleted:
            path.unlink()
    start_all_members(cluster)
    assert_all_members_become_intact(cluster)


@pytest.mark.processes
def test_members_try_their_databases_again_after_transient_crashes(cluster, capfd):
    kill_all_members(cluster)
    paths = [get_database_path(cluster, index) for index in range(3)]
    for path in paths:
        path.rename(path.with_name("saved"))
        path.mkdir()  # etcd cannot open it
    capfd.readouterr()
    start_all_members(cluster)
    wait_for_output(capfd, lambda text: text.count("etcd stopped") >= 9)  # 3 per member
    kill_all_members(cluster)
    for path in paths:
        path.rmdir()
        path.with_name("saved").rename(path)
    start_all_members(cluster)
    assert_all_members_become_intact(cluster)


@pytest.mark.processes
def test_three_members_that_are_marked_corrupt_keep_their_data(cluster, capfd):
    kill_all_members(cluster)
    markers = [cluster.config.get_member_directory(index) / "learner" for index in range(3)]
    for marker in markers:
        marker.touch()
    capfd.readouterr()
    start_all_members(cluster)
    decision = r"member 0: (.*) \(member 1: stopped.*member 2: stopped"
    output = wait_for_output(capfd, lambda text: re.search(decision, text))
    assert re.search(decision, output)[1] == "waiting for its peers"
    for marker in markers:
        marker.unlink()
    assert_all_members_become_intact(cluster)


@pytest.mark.parametrize("error", [b"file too large", b"operation not permitted"])
def test_refused_write_is_not_a_database_crash(error):
    stack = b"go.etcd.io/etcd/mvcc/backend.newBackend"
    assert is_database_crash(b"invalid database " + stack)
    assert not is_database_crash(error + stack)
