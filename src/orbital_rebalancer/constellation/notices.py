"""Wording of the notices that report skipped or assumed input."""

from collections.abc import Sequence

MAX_LISTED_COUNT = 50


def format_notice(subject: str, items: Sequence[str]) -> list[str]:
    """Return one notice that counts and names the items, or none if there are no items."""
    if not items:
        return []
    listed = ", ".join(items[:MAX_LISTED_COUNT])
    rest = f" and {len(items) - MAX_LISTED_COUNT} more" if len(items) > MAX_LISTED_COUNT else ""
    return [f"{subject} ({len(items)}): {listed}{rest}."]


def format_column_notice(path: object, column_names: Sequence[str]) -> list[str]:
    return format_notice(f"{path}: skipped unknown columns", column_names)
