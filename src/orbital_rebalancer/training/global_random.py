"""Seeds the global generators, from which a user's algorithm or module may draw."""

import functools
import pickle
import random
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from xxhash import xxh3_128_digest

from orbital_rebalancer.base.torch_seeding import seed_torch
from orbital_rebalancer.scenario.imports import import_object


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


@contextmanager
def fork_random_states(entropy: bytes) -> Iterator[None]:
    """Call seed_python_and_numpy, and restore the states on exit."""
    with preserve_random_states():
        seed_python_and_numpy(entropy)
        yield


def import_seeded_object(import_path: str, key: str) -> Any:
    """Call import_object so that the values which the module draws are equal in every process.

    A generator's state is restored unless the import changed it, as its own seed does.
    """
    if import_path.partition(":")[0] in sys.modules:
        return import_object(import_path, key)
    accessors: list[tuple[Callable[[], Any], Callable[[Any], None]]] = [
        (random.getstate, random.setstate),
        (np.random.get_state, np.random.set_state),
    ]
    if torch := sys.modules.get("torch"):
        generator, tensor = torch.default_generator, torch.tensor
        accessors.append(
            (
                lambda: generator.get_state().numpy(),
                lambda state: generator.set_state(tensor(state)),
            )
        )
    previous_states = [get_state() for get_state, _ in accessors]
    seed_python_and_numpy(b"import")
    with seed_torch():
        seeded_states = [pickle.dumps(get_state()) for get_state, _ in accessors]
        try:
            return import_object(import_path, key)
        finally:
            for index, (get_state, set_state) in enumerate(accessors):
                if pickle.dumps(get_state()) == seeded_states[index]:
                    set_state(previous_states[index])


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
