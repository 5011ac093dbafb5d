import fcntl
import hashlib
import json
import shutil
import sqlite3
from contextlib import closing
from typing import get_args

import pytest
from msgspec.structs import replace
from support.paths import REPOSITORY_ROOT
from support.recording import get_codes, split_hosts

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.checker.tiles import inventory
from orbital_rebalancer.checker.tiles.stores import StoreFormat
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import AnyEvent, read_events
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import open_log
from orbital_rebalancer.records.store import TilesRemoved
from orbital_rebalancer.results.history_facts import collect_inventories
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.results.log_summary import summarize_log
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter
from orbital_rebalancer.scenario.loader import format_scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.journal import Journal
from orbital_rebalancer.storage.sqlite_log import SqliteLog

pytestmark = pytest.mark.processes


@pytest.fixture
def directory(recorded_directory, tmp_path):
    return RunDirectory(shutil.copytree(recorded_directory, tmp_path / "run #1"))


def get_history_path(directory):
    (path,) = directory.history.glob("*.jsonl")
    return path


def test_real_runs_pass_and_stay_unchanged(recorded_directory, faulty_directory):
    for path in (recorded_directory, faulty_directory):
        files = sorted(path.rglob("*"))
        result = check_run(path)
        assert (result.violations, result.unverified_count) == ([], 0)
        assert result.event_count == len(list(read_events(get_history_path(RunDirectory(path)))))
        assert result.counts["verified_tile_count"] + result.counts["missing_tile_count"] == 6400
        assert sorted(path.rglob("*")) == files


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
def test_workers_find_a_deleted_store(directory, monkeypatch):
    monkeypatch.setattr(inventory, "BYTES_PER_WORKER", 2**19)
    shutil.rmtree(directory.get_satellite_directory(11))
    (violation,) = check_run(directory.root).violations
    assert (violation.promise, violation.code) == ("P1", "final-store-incomplete")
    assert "satellite 11 " in violation.message


def test_deleted_journal_fails_although_the_tiles_are_intact(directory):
    (directory.get_satellite_directory(12) / "journal-v1").unlink()
    result = check_run(directory.root)
    assert get_codes(result) == {"final-store-incomplete"}
    assert result.counts["missing_tile_count"] == 0


def test_observed_entries_must_be_in_the_log(directory, tmp_path):
    with open_log(directory) as (entries, _):
        rows = [
            {"index": index, "term": term, "sha256": hashlib.sha256(payload).hexdigest()}
            for index, term, payload in entries
        ]

    def check_rows(*rows):
        (path := tmp_path / "observed.jsonl").write_text("\n".join(map(json.dumps, rows)))
        return check_run(directory.root, path)

    result = check_rows({"term": 1, "leader_id": "0-0"}, *rows)
    assert (result.violations, result.counts["observed_entry_count"]) == ([], len(rows))
    for change in ({"index": len(rows)}, {"term": 2}, {"sha256": rows[0]["sha256"]}):
        assert get_codes(check_rows(rows[-1] | change)) == {"appended-entry-lost"}
    for bad_rows in ([], [{"index": 0}], [{"index": "first"}]):
        with pytest.raises(InputError, match=r"observed\.jsonl"):
            check_rows(*bad_rows)


def write_two_histories(directory, run):
    get_history_path(directory).unlink()
    split_hosts(run)
    for host_index, events in enumerate(run.files):
        with closing(HistoryWriter(directory.history / f"host-{host_index}-1.jsonl")) as writer:
            for event in events:
                writer.record(event)


@pytest.mark.parametrize(
    ("host_count", "standby_count", "is_finished", "index", "is_violation"),
    [
        (2, 2, False, 10**6, False),
        (2, 2, False, 0, True),
        (2, 2, True, 10**6, True),
        (2, 0, False, 10**6, True),
        (1, 2, False, 10**6, True),
    ],
)
def test_entries_after_the_copy_of_a_stopped_host_are_unverified(
    directory, run, tmp_path, host_count, standby_count, is_finished, index, is_violation
):
    if host_count > 1:
        write_two_histories(directory, run)
    scenario = read_stored_scenario(directory.scenario)
    cluster = replace(scenario.cluster, etcd_endpoints=("alpha:1",), standby_count=standby_count)
    directory.scenario.write_text(format_scenario(replace(scenario, cluster=cluster)))
    directory.summary.unlink(missing_ok=True)
    if is_finished:
        directory.summary.write_text("{}")
    row = {"index": index, "term": 1, "sha256": ""}
    (path := tmp_path / "observed.jsonl").write_text(json.dumps(row))
    result = check_run(directory.root, path)
    assert ("appended-entry-lost" in get_codes(result)) == is_violation
    assert result.promises["P2"] == ("violated" if is_violation else "incomplete")


def test_deleted_history_fails(directory):
    shutil.rmtree(directory.history)
    assert "history-incomplete" in get_codes(check_run(directory.root))


@pytest.mark.parametrize("kept_share", [0, 0.5, 0.9999])
def test_truncated_history_fails(directory, kept_share):
    path = get_history_path(directory)
    path.write_bytes(path.read_bytes()[: int(path.stat().st_size * kept_share)])
    assert "history-incomplete" in get_codes(check_run(directory.root))


def test_partial_line_is_skipped_and_invalid_event_is_not(directory):
    path = get_history_path(directory)
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join([*lines[:9], '{"event":"Sent","sou\n', *lines[9:]]))
    assert check_run(directory.root).violations == []
    path.write_text("".join([*lines[:9], '{"event":"Sent"}\n', *lines[9:]]))
    assert get_codes(check_run(directory.root)) == {"history-malformed"}


def test_killed_run_passes(directory):
    path = get_history_path(directory)
    path.write_text(path.read_text().rpartition('{"event":"Appended"')[0])
    directory.summary.unlink()
    with closing(sqlite3.connect(directory.commit_log, isolation_level=None)) as connection:
        connection.execute(
            "DELETE FROM entries WHERE entry_index = (SELECT COUNT(*) - 1 FROM entries)"
        )
        assert check_run(directory.root).violations == []  # reads the open WAL


def test_undecodable_entry_fails(directory):
    with closing(sqlite3.connect(directory.commit_log, isolation_level=None)) as connection:
        connection.execute("UPDATE entries SET payload = x'00' WHERE entry_index = 1")
    assert "log-malformed" in get_codes(check_run(directory.root))


@pytest.mark.parametrize("key", ["mission_time_s", "moved_bits", "round_count", "reached_target"])
def test_edited_summary_fails(directory, key):
    summary = json.loads(directory.summary.read_text())
    directory.summary.write_text(json.dumps(summary | {key: summary[key] * 1.001 or True}))
    (violation,) = check_run(directory.root).violations
    assert violation.code == "summary-mismatch"
    assert key in violation.message


def test_replaced_model_file_fails(directory):
    shutil.copy(min(directory.models.iterdir()), directory.root / "model.safetensors")
    assert get_codes(check_run(directory.root)) == {"summary-mismatch"}


@pytest.mark.parametrize("name", ["scenario", "world", "contacts", "commit_log"])
def test_absent_file_is_bad_input(directory, name):
    path = getattr(directory, name)
    path.unlink()
    with pytest.raises(InputError, match=path.name):
        check_run(directory.root)


def test_live_run_is_refused(directory):
    with (directory.root / "run.lock").open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with pytest.raises(InputError, match="running launcher"):
            check_run(directory.root)


@pytest.mark.parametrize(
    ("change", "verdict"),
    [
        (None, "passed"),
        ("journal", "incomplete"),
        ("damage", "incomplete"),
        ("removal", "violated"),
    ],
)
def test_inventory_stands_in_for_another_hosts_stores(directory, run, change, verdict):
    write_two_histories(directory, run)
    if change == "journal":  # the checksums still identify every tile
        (directory.get_satellite_directory(12) / "journal-v1").unlink()
    elif change == "damage":
        for path in directory.get_satellite_directory(12).iterdir():
            path.unlink()
    elif change == "removal":  # by the store itself, which leaves no evidence of damage
        with closing(DirectoryDisk(directory.get_satellite_directory(12))) as disk:
            disk.open_directory()
            journal = Journal(disk)
            journal.recover()
            journal.append(TilesRemoved([(0, 2**40)]), must_sync=True)
    genesis = run.records[0]
    last_plan = [record for record in run.records if isinstance(record, Plan)][-1]
    inventory.write_inventory(
        directory,
        1,
        range(8, 16),
        genesis,
        StoreFormat(genesis.record_byte_count, True),
        last_plan,
    )
    with closing(SqliteLog(directory.commit_log)) as log:
        payload = encode(collect_inventories(directory, genesis.node_names, last_plan))
        log.append(log.get_leadership().term, log.get_length(), payload)
    for satellite in range(8, 16):
        shutil.rmtree(directory.get_satellite_directory(satellite))
    summary = json.loads(directory.summary.read_text())
    current_summary = summarize_log(LogReader(directory)).build_summary()  # with that inventory
    keys = "missing_tile_counts", "lost_tile_count", "recoverable_tile_count"
    keys += ("unscheduled_fault_count",)
    summary |= {key: current_summary[key] for key in keys}
    directory.summary.write_text(json.dumps(summary))
    result = check_run(directory.root)
    assert get_codes(result) == ({"final-store-incomplete"} if change == "removal" else set())
    assert result.verdict == verdict
    assert result.unverified == ({"final-store-incomplete": 1} if change == "journal" else {})


def test_manual_covers_the_outputs_and_its_example_runs(recorded_directory, capsys):
    paths = [REPOSITORY_ROOT / "docs" / "reference" / name for name in ("results.md", "records.md")]
    manual = "".join(path.read_text() for path in paths)
    names = list(json.loads((recorded_directory / "summary.json").read_text()))
    for table in ("rounds.csv", "transfers.csv"):
        names += (recorded_directory / table).read_text().splitlines()[0].split(",")
    for event_type in get_args(AnyEvent):
        names += [event_type.__name__, *event_type.__struct_fields__]
    assert [name for name in names if f"`{name}`" not in manual] == []
    example = manual.partition("```python")[2].partition("```")[0]
    exec(example.replace("RUN_DIRECTORY", str(recorded_directory)), {})
    assert len(capsys.readouterr().out.splitlines()) > 3
