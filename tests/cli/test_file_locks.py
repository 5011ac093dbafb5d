"""Every directory that needs locks is named if its file system has none."""

import errno
import fcntl
import os

import pytest
from support.commands import QUICK_OPTIONS, run_command
from support.etcd import SECRET, require_etcd

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.cache import DIRECTORY_VARIABLE, lock_entry
from orbital_rebalancer.etcd.config import configure_cluster
from orbital_rebalancer.runtime.hosts.etcd_cluster import find_free_addresses
from orbital_rebalancer.transport.credentials import load_local_secret

CAUSE = "does not support file locks"
SITE_SOURCE = """
import errno, fcntl, os

def lock_or_refuse(file, operation, flock=fcntl.flock):
    descriptor = file if isinstance(file, int) else file.fileno()
    if "/lustre/" in os.readlink(f"/proc/self/fd/{descriptor}"):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))
    flock(file, operation)

fcntl.flock = lock_or_refuse
"""


@pytest.fixture(params=[errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP], ids=errno.errorcode.get)
def refuse_locks(request, monkeypatch):
    def refuse_lock(*_):
        raise OSError(request.param, os.strerror(request.param))

    monkeypatch.setattr(fcntl, "flock", refuse_lock)


def test_cache_names_its_variable(refuse_locks):
    pattern = f"{os.environ[DIRECTORY_VARIABLE]}.*{CAUSE}.*{DIRECTORY_VARIABLE}"
    with pytest.raises(InputError, match=pattern), lock_entry("0" * 32):
        pass


def test_loopback_secret_names_its_variable(refuse_locks):
    with pytest.raises(InputError, match=f"{CAUSE}.*XDG_STATE_HOME"):
        load_local_secret()


def test_etcd_directory_is_refused_before_a_member_starts(refuse_locks, tmp_path):
    require_etcd()
    with pytest.raises(InputError, match=f"{tmp_path}: .*{CAUSE}"):
        configure_cluster(tmp_path, find_free_addresses(), SECRET)


@pytest.mark.processes
@pytest.mark.parametrize("command", ["run", "compare"])
def test_output_directory_is_named(command, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SITE_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    output_directory = tmp_path / "lustre" / "output"
    process = run_command(command, "--output", output_directory, *QUICK_OPTIONS, exit_status=2)
    message = " ".join(process.stderr.split())
    assert CAUSE in message
    assert str(output_directory) in message
