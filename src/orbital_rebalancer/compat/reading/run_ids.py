"""Before format version 8, a run had no run_id. The random id of its first leader replaces it."""

import contextlib

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import open_log

JOINED_LOG_FILE = "log-id"
"""On one of several hosts, format version 7 recorded the first leader in this file."""


def derive_run_id(directory: RunDirectory) -> str:
    """Return an empty string if no file of directory names the first leader."""
    with contextlib.suppress(InputError):  # The caller reports a damaged log when it reads it.
        if directory.commit_log.exists():
            with open_log(directory) as (_, terms):
                if terms:
                    return terms[0][1]
    path = directory.root / JOINED_LOG_FILE
    return path.read_text() if path.exists() else ""
