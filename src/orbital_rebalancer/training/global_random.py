"""Seeds the global generators, from which a user's algorithm or module may draw."""

import functools
import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from xxhash import xxh3_128_digest


def seed_python_and_numpy(entropy: bytes) -> None:
    """Forked satellites would otherwise share NumPy's state, and neither would follow the seed."""
    digest = xxh3_128_digest(entropy)
    np.random.seed(np.frombuffer(digest, "<u4"))
    random.seed(digest)


def _get_states() -> tuple[Any, Any]:
    return random.getstate(), np.random.get_state()


def _set_states(states: tuple[Any, Any]) -> None:
    random.setstate(states[0])
    np.random.set_state(states[1])


@contextmanager
def preserve_random_states() -> Iterator[None]:
    """Restore the states of Python's and NumPy's global generators on exit."""
    states = _get_states()
    try:
        yield
    finally:
        _set_states(states)


def bind_random_states(factory: Callable[..., object]) -> Callable[..., object]:
    """Let the calls of factory continue the present states, which its import may have seeded."""
    states = _get_states()

    @functools.wraps(factory, updated=())
    def call_factory(**arguments: object) -> object:
        nonlocal states
        with preserve_random_states():
            _set_states(states)
            result, states = factory(**arguments), _get_states()
        return result

    return call_factory
