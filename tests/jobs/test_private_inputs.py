"""A run exposes no private input, and never stores the cluster's secret."""

import pytest
from support.commands import QUICK_OPTIONS, run_command

from orbital_rebalancer.jobs.snapshot.store import FileStore, hash_content
from orbital_rebalancer.transport.credentials import SECRET_VARIABLE, derive_credentials


def test_only_the_owner_can_read_a_stored_file(tmp_path):
    store = FileStore(tmp_path / "inputs")
    (path := tmp_path / "token").write_text("token")
    store.add_file(path, hash_content(path))
    store.add_bytes(b"module")
    store.add_bytes(bytes(2**20), is_shared=True)
    assert [path.stat().st_mode & 0o777 for path in store.directory.iterdir()] == [0o400] * 3


@pytest.mark.processes
@pytest.mark.parametrize("name", ["secret", "key.pem"])
def test_secret_of_the_cluster_is_never_stored(tmp_path, monkeypatch, name):
    monkeypatch.setenv(SECRET_VARIABLE, secret := "the secret of this test")
    (directory := tmp_path / "listed").mkdir()
    if name == "secret":
        (directory / name).write_text(f"{secret}\n")
    else:
        derive_credentials(secret, directory)
    options = f'--set=input_files=["{directory}"]', "--output", tmp_path / "run"
    process = run_command("run", *QUICK_OPTIONS, *options, exit_status=2)
    assert f"{name}, which is the cluster's secret" in process.stderr
    assert not list(tmp_path.glob("run/inputs/*"))


def test_readable_file_of_the_cache_is_not_linked(tmp_path):
    old_store, new_store = FileStore(tmp_path / "old"), FileStore(tmp_path / "new")
    name = old_store.add_bytes(data := b"x" * 2**20, is_shared=True)
    old_store.get_path(name).chmod(0o444)
    assert old_store.get_path(name).stat().st_nlink == 2
    new_store.add_bytes(data, is_shared=True)
    statuses = [store.get_path(name).stat() for store in (old_store, new_store)]
    assert [(s.st_mode & 0o777, s.st_nlink) for s in statuses] == [(0o444, 1), (0o400, 2)]
