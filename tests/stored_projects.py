"""Unpacks the projects that earlier releases recorded, and reads their runs."""

import tarfile
from pathlib import Path

from orbital_rebalancer.checker.run_files import open_log
from orbital_rebalancer.records.run_directory import RunDirectory


def unpack_project(name, parent):
    with tarfile.open(Path(__file__).parent / f"compatibility/version-{name}.tar.xz") as archive:
        archive.extractall(parent, filter="data")
    return parent / "project"


def read_files(directory):
    """SQLite's shared-memory index holds no data, and every reader of a WAL rebuilds it."""
    paths = (path for path in directory.rglob("*") if not path.name.endswith("-shm"))
    return {path: path.read_bytes() for path in paths if path.is_file()}


def read_payloads(directory):
    with open_log(RunDirectory(directory)) as (entries, _):
        return [payload for _, _, payload in entries]
