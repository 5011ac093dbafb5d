import os
import subprocess
import sys

import pytest
from support.orbit_jobs import wrap_function

from orbital_rebalancer.records.tensor_files import build_file_name
from orbital_rebalancer.storage.tensor_store import TensorStore

STOP_BEFORE_SYNC = """
import os, pathlib, signal, sys
from orbital_rebalancer.storage.tensor_store import TensorStore
os.fsync = lambda descriptor: signal.raise_signal(signal.SIGSTOP)
TensorStore(pathlib.Path()).write_files({sys.argv[1]: b"content"})
"""


def test_damaged_file_reads_as_absent(tmp_path):
    store, name = TensorStore(tmp_path / "tensors"), build_file_name(1, "state", b"content")
    assert store.read_file(name) is None
    store.write_files({name: b"content"})
    assert store.read_file(name) == b"content"
    store.write_files({name: b"damaged"})
    assert store.read_file(name) is None


def test_content_is_synced_before_its_name(tmp_path, monkeypatch):
    store, name = TensorStore(tmp_path / "tensors"), build_file_name(1, "state", b"content")
    syncs = []

    def record_sync(descriptor):
        syncs.append((os.fstat(descriptor).st_ino, name in store.list_files()))

    monkeypatch.setattr(os, "fsync", record_sync)
    store.write_files({name: b"content"})
    expected = [(tmp_path, False), (store.get_path(name), False), (store.directory, True)]
    assert syncs == [(path.stat().st_ino, is_named) for path, is_named in expected]


def test_name_cannot_leave_the_directory(tmp_path):
    with pytest.raises(ValueError, match="not the name of a tensor file"):
        TensorStore(tmp_path).get_path("../run.json")


def test_removal_lists_a_bounded_number_of_files_on_average(tmp_path, monkeypatch):
    store, models, listed_counts = TensorStore(tmp_path), [], []
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)

    @wrap_function(monkeypatch, os, "listdir")
    def list_directory(original, path):
        listed_counts.append(len(names := original(path)))
        return names

    for version in range(400):
        model, state = (build_file_name(version, kind, b"") for kind in ("model", "state"))
        store.write_files({model: b"", state: b""})
        if version == 300:
            TensorStore(tmp_path).write_files({build_file_name(version, "state", b"a"): b"a"})
        store.remove_obsolete_files([state, *(models := [model, *models])])
    assert sum(listed_counts) < 400 * 64
    assert set(store.list_files()) == {state, *models}


def test_uncommitted_files_are_removed_but_not_those_of_later_versions(tmp_path):
    store = TensorStore(tmp_path)
    committed, uncommitted = (build_file_name(2, "state", data) for data in (b"a", b"b"))
    later = build_file_name(3, "state", b"c")
    store.write_files({committed: b"a", uncommitted: b"b", later: b"c"})
    store.remove_obsolete_files([committed])
    assert sorted(store.list_files()) == [committed, later]


@pytest.mark.processes
@pytest.mark.parametrize("wait_option", [0, os.WNOWAIT], ids=["reaped", "zombie"])
def test_temporary_file_is_removed_once_its_writer_was_killed(tmp_path, wait_option):
    store, name = TensorStore(tmp_path), build_file_name(1, "state", b"content")
    command = [sys.executable, "-c", STOP_BEFORE_SYNC, name]
    with subprocess.Popen(command, cwd=tmp_path) as writer:
        os.waitid(os.P_PID, writer.pid, os.WSTOPPED | os.WEXITED)
        store.remove_obsolete_files([name])
        names_while_running = store.list_files()
        writer.kill()
        os.waitid(os.P_PID, writer.pid, os.WEXITED | wait_option)
        store.remove_obsolete_files([name])
    assert len(names_while_running) == 1
    assert store.list_files() == []
