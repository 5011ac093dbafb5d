"""Trimming a real etcd. The start simulator adds kills, old disks and the commands."""

import uuid
from collections import Counter
from contextlib import ExitStack, closing

import pytest
from support.etcd import SECRET, read_payloads, require_etcd
from support.orbit_jobs import wrap_function

from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage import log_archive
from orbital_rebalancer.storage.commit_log import LogCorruptError, LogTrimmedError
from orbital_rebalancer.storage.etcd_client import EtcdClient
from orbital_rebalancer.storage.etcd_log import SINGLE_REQUEST_BYTES, EtcdLog
from orbital_rebalancer.storage.log_archive import (
    archive_entries,
    exchange_entries,
    is_archive_current,
)
from orbital_rebalancer.storage.sqlite_log import SqliteLog, copy_log

pytestmark = pytest.mark.processes

TERM_LENGTH = 10
PAYLOADS = [b"entry %d" % index for index in range(4 * TERM_LENGTH)]
PAYLOADS[5] = bytes(SINGLE_REQUEST_BYTES + 1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    require_etcd()
    with run_local_etcd(tmp_path_factory.mktemp("etcd"), SECRET) as cluster:
        yield cluster


@pytest.fixture
def hosts(cluster, tmp_path):
    """The clients of three hosts, of a log with four terms."""
    arguments = cluster.endpoints, uuid.uuid4().hex, cluster.credentials
    with ExitStack() as stack:
        paths = (tmp_path / str(index) / "entries.sqlite" for index in range(3))
        logs = [stack.enter_context(closing(EtcdLog(*arguments, archive_path=p))) for p in paths]
        for index, payload in enumerate(PAYLOADS):
            if index % TERM_LENGTH == 0:
                term = logs[0].acquire_term(index // TERM_LENGTH, f"leader {index}")
            logs[0].append(term, index, payload)
        yield logs


def archive_on_hosts(hosts, indices, *lengths):
    for length in lengths:
        for index in indices:
            archive_entries(hosts[index], index, len(hosts), length)


def test_entries_leave_only_once_every_host_has_them(hosts):
    terms = hosts[0].read_terms()
    archive_on_hosts(hosts, [0, 1], 25, 35)
    assert hosts[0].count_stored_entries() == len(PAYLOADS)
    archive_on_hosts(hosts, [2], 15)
    archive_on_hosts(hosts, [0], 40)
    assert hosts[0].get_trimmed_length() == 14
    archive_on_hosts(hosts, [2, 1], 35, 40)
    assert hosts[0].count_stored_entries() == len([0, 10, 20, 30]) + 6
    for log in hosts:
        log.verify_stored_entries()
        assert (read_payloads(log), log.read_terms()) == (PAYLOADS, terms)
        assert log.read_entry(5).payload == PAYLOADS[5]


def test_empty_host_fetches_bounded_batches_from_any_other(hosts, monkeypatch):
    monkeypatch.setattr(log_archive, "MAX_BATCH_ENTRY_COUNT", 8)
    archive_on_hosts(hosts, range(3), 35, 40)
    stored_count = hosts[0].count_stored_entries()
    hosts[0].archive_path.unlink()
    with pytest.raises(LogTrimmedError, match="entry 1 has left etcd"):
        read_payloads(hosts[0])
    for step in range(8):
        exchange_entries(hosts[0], 0)
        exchange_entries(hosts[1 + step % 2], 1 + step % 2)
        assert hosts[0].count_stored_entries() <= stored_count + 8
    assert is_archive_current(hosts[0])
    assert read_payloads(hosts[0]) == PAYLOADS
    assert hosts[0].count_stored_entries() == stored_count


def test_empty_host_fetches_many_entries_with_each_request(hosts, monkeypatch):
    payloads = PAYLOADS + [b"%d" % index for index in range(len(PAYLOADS), 400)]
    for index in range(len(PAYLOADS), len(payloads)):
        hosts[0].append(4, index, payloads[index])
    archive_on_hosts(hosts, range(3), 395, 400)
    hosts[0].archive_path.unlink()
    request_counts = Counter()

    @wrap_function(monkeypatch, EtcdClient, "call_concurrently")
    def call_concurrently(original, client, method, requests):
        request_counts[method] += len(requests)
        return original(client, method, requests)

    for index in 0, 1, 0, 0:
        exchange_entries(hosts[index], index)
    assert is_archive_current(hosts[0])
    assert max(request_counts["Range"], request_counts["Txn"]) < len(payloads) / 4
    assert read_payloads(hosts[0]) == payloads


def test_archive_of_another_history_is_neither_extended_nor_served(hosts):
    archive_on_hosts(hosts, range(3), 35, 40)
    for log, length in (hosts[0], 3), (hosts[1], 38):
        log.archive_path.unlink()
        with closing(SqliteLog(log.archive_path)) as archive:
            archive.acquire_term(0, "leader 0")
            for index in range(length):
                archive.append(1, index, b"other")
    exchange_entries(hosts[0], 0)
    with pytest.raises(LogCorruptError, match="not a prefix"):
        exchange_entries(hosts[1], 1)
    exchange_entries(hosts[2], 2)
    with pytest.raises(LogCorruptError, match="not a prefix"):
        exchange_entries(hosts[0], 0)


@pytest.mark.parametrize("damaged_bytes", [b"entry 12", b"SQLite format"])
def test_damaged_archive_is_set_aside_and_fetched_again(hosts, damaged_bytes):
    archive_on_hosts(hosts, range(3), 35, 40)
    path = hosts[0].archive_path
    path.write_bytes(path.read_bytes().replace(damaged_bytes, damaged_bytes.upper()))
    with pytest.raises(LogTrimmedError, match="fetch its archive again"):
        read_payloads(hosts[0])
    for index in 0, 1, 0, 0:
        exchange_entries(hosts[index], index)
    assert is_archive_current(hosts[0])
    assert read_payloads(hosts[0]) == PAYLOADS
    assert len(list(path.parents[1].glob("0-damaged-*/entries.sqlite"))) == 1


def damage_entry(log, index):
    content, payload = log.archive_path.read_bytes(), PAYLOADS[index]
    assert payload in content
    log.archive_path.write_bytes(content.replace(payload, payload.upper()))


def exchange_until_current(hosts, indices):
    for _ in range(8):
        for index in indices:
            exchange_entries(hosts[index], index)
    assert [read_payloads(hosts[index]) for index in indices] == [PAYLOADS] * len(indices)


@pytest.mark.parametrize("damaged_index", [12, 34], ids=["old", "last"])
def test_compaction_finds_a_damaged_entry_and_trimming_goes_on(hosts, damaged_index):
    archive_on_hosts(hosts, range(3), 25, 35)
    damage_entry(hosts[0], damaged_index)
    with pytest.raises(LogTrimmedError, match="fetch its archive again"):
        archive_on_hosts(hosts, [0], 38, 39, 40)
    exchange_until_current(hosts, range(3))
    archive_on_hosts(hosts, range(3), 40, 40)
    assert hosts[0].get_trimmed_length() == 39


def test_damage_to_different_entries_on_all_hosts_loses_none(hosts):
    archive_on_hosts(hosts, range(3), 35, 40)
    for log, index in zip(hosts, (13, 12, 22), strict=True):
        damage_entry(log, index)
        with pytest.raises(LogTrimmedError):
            read_payloads(log)
    exchange_until_current(hosts, range(3))


def test_host_zero_fills_its_archive_from_its_mirror(hosts, tmp_path):
    archive_on_hosts(hosts, range(3), 35, 40)
    copy_log(hosts[0], tmp_path / "commit-log.sqlite")
    hosts[0].archive_path.unlink()
    exchange_until_current(hosts, [0])


def test_mirror_of_another_history_fills_no_archive(hosts, tmp_path):
    archive_on_hosts(hosts, range(3), 35, 40)
    with closing(SqliteLog(tmp_path / "commit-log.sqlite")) as mirror:
        mirror.acquire_term(0, "leader 0")
        for index in range(len(PAYLOADS)):
            mirror.append(1, index, b"other")
    hosts[0].archive_path.unlink()
    exchange_entries(hosts[0], 0)
    assert hosts[0].get_archive_length() == 0


def test_restored_log_stays_trimmed(hosts, tmp_path):
    archive_on_hosts(hosts, range(3), 25, 35)
    copy_log(hosts[0], tmp_path / "mirror")
    assert hosts[0].archive_log(b"record", len(PAYLOADS))
    with closing(SqliteLog(tmp_path / "mirror")) as mirror:
        hosts[0].restore_log(mirror, b"record")
        assert hosts[1].read_terms() == mirror.read_terms()
    assert hosts[0].count_stored_entries() == 4 + 6
    assert read_payloads(hosts[1]) == PAYLOADS


def test_archive_stays_valid_if_a_restored_log_lacks_a_term_without_entries(hosts, tmp_path):
    copy_log(hosts[0], tmp_path / "mirror")
    hosts[1].acquire_term(4, "a standby that the mirror has missed")
    archive_on_hosts(hosts, [1], len(PAYLOADS))
    assert hosts[0].archive_log(b"record", len(PAYLOADS))
    with closing(SqliteLog(tmp_path / "mirror")) as mirror:
        hosts[0].restore_log(mirror, b"record")
    hosts[0].append(hosts[0].acquire_term(4, "the next leader"), len(PAYLOADS), b"next")
    archive_on_hosts(hosts, [1], len(PAYLOADS) + 1)
    assert hosts[1].get_archive_length() == len(PAYLOADS) + 1


def test_client_without_an_archive_copies_the_log_in_bounded_batches(
    cluster, hosts, tmp_path, monkeypatch
):
    monkeypatch.setattr(log_archive, "MAX_BATCH_ENTRY_COUNT", 8)
    archive_on_hosts(hosts, range(3), 35, 40)
    stored_counts = [hosts[0].count_stored_entries()]

    @wrap_function(monkeypatch, EtcdLog, "write_stored_metadata")
    def serve_request(original, log, *arguments):
        original(log, *arguments)
        if log.archive_path is None:
            exchange_entries(hosts[1], 1)
            stored_counts.append(hosts[0].count_stored_entries())

    with closing(EtcdLog(cluster.endpoints, hosts[0].log_id, cluster.credentials)) as client:
        copy_log(client, tmp_path / "copy.sqlite")
    with closing(SqliteLog(tmp_path / "copy.sqlite")) as copy:
        assert (read_payloads(copy), copy.read_terms()) == (PAYLOADS, hosts[0].read_terms())
    assert stored_counts[0] < max(stored_counts) <= stored_counts[0] + 8


def test_client_without_an_archive_gives_up_if_no_host_is_running(cluster, hosts, monkeypatch):
    archive_on_hosts(hosts, range(3), 35, 40)
    with closing(EtcdLog(cluster.endpoints, hosts[0].log_id, cluster.credentials)) as client:
        monkeypatch.setattr(client, "_timeout_s", 0.1)  # Requests to etcd keep their timeout.
        with pytest.raises(LogTrimmedError, match=r"entry 1 .* no host has put it back"):
            read_payloads(client)
        client.verify_stored_entries()
