"""Separates the assertion that shows an open bug from the set-up of its test."""

import contextlib

import pytest


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextlib.contextmanager
def guard_setup():
    """Convert an AssertionError to a RuntimeError, which fails a test despite its xfail mark."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError(f"the set-up failed: {error}") from error
