"""The CommitLog contract on every back end, then what is specific to etcd's."""

import random
import sqlite3
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import grpc
import pytest
from support.etcd import SECRET, read_payloads, require_etcd

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage import commit_log, etcd_log
from orbital_rebalancer.storage.commit_log import FencedError, LogCorruptError, LogUnavailableError
from orbital_rebalancer.storage.etcd_client import EtcdClient, rpc
from orbital_rebalancer.storage.etcd_log import CHUNK_BYTES, SINGLE_REQUEST_BYTES, EtcdLog
from orbital_rebalancer.storage.memory_log import MemoryLog
from orbital_rebalancer.storage.sqlite_log import SqliteLog, copy_log
from orbital_rebalancer.transport.credentials import derive_credentials

LARGE_PAYLOAD = random.Random(0).randbytes(5 * CHUNK_BYTES + 1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    require_etcd()
    with run_local_etcd(tmp_path_factory.mktemp("etcd"), SECRET) as cluster:
        yield cluster


@pytest.fixture
def open_etcd_log(cluster):
    """Opens another client of one log on each call."""
    prefix = uuid.uuid4().hex
    with ExitStack() as stack:
        yield lambda suffix="": stack.enter_context(
            closing(EtcdLog(cluster.endpoints, prefix + suffix, cluster.credentials))
        )


@pytest.fixture(params=["memory", "sqlite", "etcd"])
def open_log(request, tmp_path):
    memory_log = MemoryLog()
    with ExitStack() as stack:
        if request.param == "memory":
            yield lambda: memory_log
        elif request.param == "sqlite":
            yield lambda: stack.enter_context(closing(SqliteLog(tmp_path / "log.sqlite")))
        else:
            yield request.getfixturevalue("open_etcd_log")


@pytest.mark.processes
def test_new_log_is_empty(open_log):
    log = open_log()
    assert log.get_leadership() == (0, "")
    assert (log.get_length(), read_payloads(log), log.read_terms()) == (0, [], [])
    with pytest.raises(FencedError):
        log.append(1, 0, b"no term was acquired")


@pytest.mark.processes
def test_acquire_term_is_an_idempotent_compare_and_swap(open_log):
    first, second = open_log(), open_log()
    assert first.acquire_term(0, "first") == 1
    assert first.acquire_term(0, "first") == 1
    assert second.acquire_term(0, "second") is None
    assert second.acquire_term(2, "second") is None
    assert second.acquire_term(1, "second") == 2
    assert first.acquire_term(0, "first") is None
    assert first.get_leadership() == (2, "second")


@pytest.mark.processes
def test_entries_and_terms_are_read_back(open_log):
    log = open_log()
    log.acquire_term(0, "a")
    log.append(1, 0, b"zero")
    log.acquire_term(1, "b")
    log.acquire_term(2, "c")
    log.append(3, 1, b"one")
    log.acquire_term(3, "d")
    reader = open_log()
    assert list(reader.read_entries()) == [(0, 1, b"zero"), (1, 3, b"one")]
    assert list(reader.read_entries(1)) == [(1, 3, b"one")]
    assert list(reader.read_entries(2)) == list(reader.read_entries(9)) == []
    assert reader.read_terms() == [(1, "a", 0), (2, "b", 1), (3, "c", 1), (4, "d", 2)]


@pytest.mark.processes
@pytest.mark.parametrize(
    "byte_count", [0, SINGLE_REQUEST_BYTES, SINGLE_REQUEST_BYTES + 1, 20_000_000]
)
def test_payload_sizes_beyond_request_and_response_limits(open_log, byte_count):
    log, payload = open_log(), random.Random(1).randbytes(byte_count)
    log.append(log.acquire_term(0, "a"), 0, payload)
    assert read_payloads(open_log()) == [payload]


@pytest.mark.processes
def test_payload_above_the_limit_is_refused(open_log, monkeypatch):
    monkeypatch.setattr(commit_log, "MAX_PAYLOAD_BYTES", 3)
    log = open_log()
    with pytest.raises(ValueError, match="4 bytes; the limit is 3"):
        log.append(log.acquire_term(0, "a"), 0, b"four")


@pytest.mark.processes
@pytest.mark.parametrize("payload", [b"small", LARGE_PAYLOAD], ids=["small", "large"])
def test_append_requires_the_current_term_and_the_next_index(open_log, payload):
    log = open_log()
    log.append(log.acquire_term(0, "a"), 0, b"kept")
    open_log().acquire_term(1, "b")
    for term, index in [(1, 1), (3, 1), (2, 0), (2, 2), (1, 0)]:
        with pytest.raises(FencedError, match="the log is at term 2, length 1"):
            log.append(term, index, payload)
    assert read_payloads(log) == [b"kept"]


@pytest.mark.processes
@pytest.mark.parametrize("payload", [b"small", LARGE_PAYLOAD], ids=["small", "large"])
def test_repeated_append_succeeds_only_for_its_own_term(open_log, payload):
    log = open_log()
    log.append(log.acquire_term(0, "a"), 0, payload)
    log.append(1, 0, payload)
    log.acquire_term(1, "b")
    log.append(1, 0, payload)
    with pytest.raises(FencedError):
        log.append(2, 0, payload)
    assert read_payloads(log) == [payload]


@pytest.mark.processes
def test_competing_leaders_agree_on_the_acknowledged_entries(open_log):
    def append_concurrently(leader_id, log):
        acknowledged = []
        while len(acknowledged) < 5:
            if term := log.acquire_term(log.get_leadership().term, leader_id):
                entry = (log.get_length(), term, f"{leader_id} {len(acknowledged)}".encode())
                try:
                    log.append(term, entry[0], entry[2])
                except FencedError:
                    continue
                acknowledged.append(entry)
        return acknowledged

    with ThreadPoolExecutor() as pool:
        results = list(pool.map(append_concurrently, "abc", [open_log() for _ in range(3)]))
    log = open_log()
    assert list(log.read_entries()) == sorted(entry for result in results for entry in result)
    leader_ids = {record.term: record.leader_id for record in log.read_terms()}
    assert all(e.payload.decode()[0] == leader_ids[e.term] for e in log.read_entries())


@pytest.mark.processes
def test_copy_log_is_incremental_and_refuses_another_log(open_log, tmp_path):
    log, path = open_log(), tmp_path / "copy.sqlite"
    log.append(log.acquire_term(0, "a"), 0, b"zero")
    copy_log(log, path)
    log.append(log.acquire_term(1, "b"), 1, b"one")
    copy_log(log, path)
    with pytest.raises(LogCorruptError, match="not a prefix"):
        copy_log(MemoryLog(), path)
    with closing(sqlite3.connect(path)) as connection:
        entries = connection.execute("SELECT entry_index, term, payload FROM entries").fetchall()
        terms = connection.execute("SELECT term, leader_id, first_index FROM terms").fetchall()
    assert entries == [(0, 1, b"zero"), (1, 2, b"one")]
    assert terms == [(1, "a", 0), (2, "b", 1)]


def list_chunks(log):
    return list(log._scan_range(etcd_log._build_prefix_request(log._root + b"chunks/", 8)))


def intercept_final_transaction(monkeypatch, log, action):
    """Run `action` once, after the chunks of an append and before its final transaction."""
    call_concurrently = log._client.call_concurrently

    def intercept(method, requests):
        if method == "Txn" and len(requests) == 1:
            monkeypatch.undo()
            action()
        return call_concurrently(method, requests)

    monkeypatch.setattr(log._client, "call_concurrently", intercept)


@pytest.mark.processes
def test_etcd_leader_fenced_between_chunks_and_manifest(open_etcd_log, monkeypatch):
    old, new = open_etcd_log(), open_etcd_log()
    old.acquire_term(0, "old")

    def take_over():
        assert (len(list_chunks(new)), read_payloads(new)) == (6, [])
        new.append(new.acquire_term(1, "new"), 0, LARGE_PAYLOAD[1:])

    intercept_final_transaction(monkeypatch, old, take_over)
    for _ in range(2):
        with pytest.raises(FencedError):
            old.append(1, 0, LARGE_PAYLOAD)
    assert read_payloads(new) == [LARGE_PAYLOAD[1:]]
    assert len(list_chunks(new)) == 5


@pytest.mark.processes
def test_etcd_interrupted_append_does_not_store_its_chunks_twice(open_etcd_log, monkeypatch):
    log = open_etcd_log()
    log.acquire_term(0, "a")

    def fail():
        raise LogUnavailableError

    intercept_final_transaction(monkeypatch, log, fail)
    with pytest.raises(LogUnavailableError):
        log.append(1, 0, LARGE_PAYLOAD)
    log.append(1, 0, LARGE_PAYLOAD)
    assert read_payloads(log) == [LARGE_PAYLOAD]
    assert [chunk.version for chunk in list_chunks(log)] == [1] * 6


@pytest.mark.processes
def test_etcd_lost_responses_are_resolved_by_the_retry(open_etcd_log, monkeypatch):
    class ResponseLostError(grpc.RpcError):
        def code(self):
            return grpc.StatusCode.DEADLINE_EXCEEDED

        def details(self):
            return "response lost"

    log, methods = open_etcd_log(), []
    send_requests = log._client._send_requests

    def lose_alternate_responses(method, *arguments):
        responses = send_requests(method, *arguments)
        methods.append(method)
        if len(methods) % 2:
            raise ResponseLostError
        return responses

    monkeypatch.setattr(log._client, "_send_requests", lose_alternate_responses)
    assert log.acquire_term(0, "a") == 1
    log.append(1, 0, b"small")
    log.append(1, 1, LARGE_PAYLOAD)
    assert len(methods) == 8
    assert read_payloads(log) == [b"small", LARGE_PAYLOAD]


@pytest.mark.processes
def test_etcd_paged_read_survives_compaction_and_deletion_of_another_log(
    open_etcd_log, monkeypatch
):
    monkeypatch.setattr(etcd_log, "_MANIFEST_PAGE_SIZE", 2)
    log, parent = open_etcd_log("/nested"), open_etcd_log()
    log.acquire_term(0, "a")
    for index in range(5):
        log.append(1, index, b"%d" % index)
    entries = log.read_entries()
    assert next(entries).payload == b"0"
    parent.append(parent.acquire_term(0, "a"), 0, b"deleted")
    parent.delete_log()
    parent.delete_log()
    assert [entry.payload for entry in entries] == [b"1", b"2", b"3", b"4"]
    assert (parent.get_leadership(), list_chunks(parent)) == ((0, ""), [])


@pytest.mark.processes
@pytest.mark.parametrize(("kind", "message"), [(b"chunks", "checksum"), (b"entries", "missing")])
def test_etcd_missing_keys_are_detected(open_etcd_log, kind, message):
    log = open_etcd_log()
    log.append(log.acquire_term(0, "a"), 0, b"payload")
    request = rpc.DeleteRangeRequest(key=log._build_key(kind, 0), range_end=log._build_key(kind, 1))
    log._client.call("DeleteRange", request)
    with pytest.raises(LogCorruptError, match=message):
        read_payloads(log)


@pytest.mark.processes
def test_etcd_oversized_request_is_not_retried(cluster):
    client = EtcdClient(cluster.endpoints, cluster.credentials, timeout_s=30)
    with closing(client), pytest.raises(LogUnavailableError, match=r"^etcd at .*too large"):
        client.call("Put", rpc.PutRequest(key=b"oversized", value=bytes(3 * 2**19 + 1)))


@pytest.mark.processes
def test_etcd_refuses_clients_without_the_secret(cluster, tmp_path):
    other = derive_credentials("not the secret of the cluster", tmp_path)
    trusting = type(other)(cluster.credentials.ca_path, other.certificate_path, other.key_path)
    addresses = [endpoint.removeprefix("https://") for endpoint in cluster.endpoints]
    for credentials in (None, other, trusting):
        log = EtcdLog(addresses, "refused", credentials, timeout_s=0.3)
        with closing(log), pytest.raises(LogUnavailableError, match="no answer within"):
            log.get_length()


@pytest.mark.parametrize(
    "endpoints", [[], ["localhost"], ["localhost:x"], ["https://localhost:1"], ["a.invalid:1"]]
)
def test_etcd_bad_or_unprotected_endpoints_are_refused(endpoints, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))  # This user has started no etcd.
    with pytest.raises(InputError, match="etcd endpoint"):
        EtcdLog(endpoints, "unused")
