"""Separates the assertion that shows an open bug from the set-up of its test."""

import contextlib

import pytest

from orbital_rebalancer.base.errors import InputError


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextlib.contextmanager
def guard_setup():
    """Convert an AssertionError to a RuntimeError, which fails a test despite its xfail mark."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError(f"the set-up failed: {error}") from error


@guard_setup()
def is_refused(function, *arguments):
    """Return whether the call raises InputError. pytest.raises would not raise AssertionError."""
    try:
        function(*arguments)
    except InputError:
        return True
    return False
