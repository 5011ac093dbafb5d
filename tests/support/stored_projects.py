"""Unpacks the projects that earlier releases recorded, and reads their runs."""

import tarfile

from support.paths import TESTS_DIRECTORY

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import open_log


def unpack_project(name, parent):
    with tarfile.open(TESTS_DIRECTORY / f"compat/version-{name}.tar.xz") as archive:
        archive.extractall(parent, filter="data")
    return parent / "project"


def read_files(directory):
    """SQLite's shared-memory index holds no data, and every reader of a WAL rebuilds it."""
    paths = (path for path in directory.rglob("*") if not path.name.endswith("-shm"))
    return {path: path.read_bytes() for path in paths if path.is_file()}


def read_payloads(directory):
    with open_log(RunDirectory(directory)) as (entries, _):
        return [payload for _, _, payload in entries]
