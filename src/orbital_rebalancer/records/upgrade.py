"""Converts records of earlier format versions as they are read.

A log entry is never rewritten, since the next entry and the satellites' journals hold its hash.
"""

from typing import Any

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.codec import FORMAT_VERSION


def require_known_version(format_version: int, source: object) -> None:
    """Raise InputError, which names source, unless this release reads format_version."""
    if not 1 <= format_version <= FORMAT_VERSION:
        raise InputError(
            f"{source}: format_version {format_version} is unknown. This release reads versions 1 "
            f"to {FORMAT_VERSION}."
        )


def upgrade_log_fields(fields: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of a version 1 log entry in the current schema.

    format_version stays 1: it selects the charges under which the entry is checked.
    """
    return fields | {"format_version": 1}
