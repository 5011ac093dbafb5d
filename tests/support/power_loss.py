"""Emulates a power loss of a real run: its directory falls back to what was synced.

A file's content is that of its last sync, and a directory's names are those of its last sync.
SQLite's syncs cannot be traced, so the commit log stays as it is.
"""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from support.commands import COMMAND, MAIN_SOURCE, TIMEOUT_S
from support.paths import TESTS_DIRECTORY

from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT

LOG_NAME = "commit-log.sqlite"


def _pin_inode(path, shadow):
    """Return the inode number of path, which no later file will get."""
    if path.is_dir():
        return path.stat().st_ino
    link = Path(tempfile.mkdtemp(dir=shadow), "link")
    link.hardlink_to(path)
    return link.stat().st_ino


def _read_content(path, shadow):
    """Return a file's bytes, or a directory's (name, inode, is_directory) rows as JSON."""
    if not path.is_dir():
        return path.read_bytes()
    rows = []
    for child in path.iterdir():
        with contextlib.suppress(FileNotFoundError):  # Another process has just removed it.
            if not child.name.startswith(LOG_NAME):
                rows.append((child.name, _pin_inode(child, shadow), child.is_dir()))
    return json.dumps(rows).encode()


def install_hooks(directory, shadow, trigger_name, trigger_count):
    """Keep what each sync makes durable. Kill the job instead of one sync.

    That is number trigger_count of the files whose name starts with trigger_name.
    """
    launcher_id = os.getpid()

    def record_sync(descriptor):
        path = Path(os.readlink(open_path := Path(f"/proc/self/fd/{descriptor}")))
        if not path.is_relative_to(directory):
            return
        if path.name.startswith(trigger_name):
            with open(Path(shadow, "count"), "ab", 0) as counter:
                counter.write(b"x")
                if counter.tell() >= trigger_count:
                    os.kill(launcher_id, signal.SIGKILL)
                    os.kill(os.getpid(), signal.SIGKILL)
        with contextlib.suppress(FileNotFoundError):
            _pin_inode(path, shadow)
        content = _read_content(open_path, shadow)
        with tempfile.NamedTemporaryFile(dir=shadow, delete=False) as file:
            file.write(content)
        kind = "directory" if open_path.is_dir() else "file"
        os.rename(file.name, Path(shadow, f"{kind}-{os.fstat(descriptor).st_ino}"))

    def sync_descriptor(descriptor):
        """The lock keeps an older content from replacing a newer one."""
        with open(Path(shadow, "lock"), "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            record_sync(descriptor)

    def create_directory(path, *arguments, create=os.mkdir, **options):
        """A directory cannot be pinned, so it may get the inode of a removed one."""
        create(path, *arguments, **options)
        inode = os.stat(path, **options).st_ino
        Path(shadow, f"directory-{inode}").unlink(missing_ok=True)

    os.fsync = os.fdatasync = sync_descriptor
    os.mkdir = create_directory


def _restore_directory(path, inode, shadow):
    path.mkdir()
    listing = shadow / f"directory-{inode}"
    for name, child, is_directory in json.loads(listing.read_text()) if listing.exists() else ():
        if is_directory:
            _restore_directory(path / name, child, shadow)
        else:
            content = shadow / f"file-{child}"
            (path / name).write_bytes(content.read_bytes() if content.exists() else b"")


def run_until_power_loss(directory, trigger_name, trigger_count, *arguments):
    """Run the command, which creates directory. Return what a kill alone would have left."""
    (shadow := directory.with_suffix(".synced")).mkdir()
    prelude = f"import sys; sys.path.append({str(TESTS_DIRECTORY)!r})\n"
    prelude += "from support.power_loss import install_hooks\n"
    prelude += f"install_hooks{str(directory), str(shadow), trigger_name, trigger_count}"
    command = [*COMMAND[:-1], prelude + MAIN_SOURCE, *map(str, arguments)]
    # Every child has the pipes, so this returns once all have exited.
    process = subprocess.run(
        command, capture_output=True, timeout=TIMEOUT_S, env=os.environ | SINGLE_THREAD_ENVIRONMENT
    )
    assert process.returncode == -signal.SIGKILL, process.stderr.decode()
    killed_directory = directory.rename(directory.with_suffix(".killed"))
    _restore_directory(directory, killed_directory.stat().st_ino, shadow)
    for path in killed_directory.glob(f"{LOG_NAME}*"):
        shutil.copy(path, directory)
    return killed_directory
