"""Seeds the global generators, from which a user's algorithm or module may draw."""

import functools
import pickle
import random
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

import numpy as np
from xxhash import xxh3_128_digest

from orbital_rebalancer.scenario.imports import import_object

TORCH_IMPORT_SEED = int.from_bytes(b"import")
"""With a small seed, an import would repeat the draws of the factory's probes."""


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


class _TorchSeeder(MetaPathFinder):
    """Seeds PyTorch as soon as it is imported, before the importing module can draw from it."""

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name != "torch":
            return None
        specs = (
            finder.find_spec(name, path)
            for finder in sys.meta_path
            if not isinstance(finder, _TorchSeeder)
        )
        if (spec := next(filter(None, specs), None)) and spec.loader:
            execute_module = spec.loader.exec_module

            def execute_and_seed(module: ModuleType) -> None:
                execute_module(module)
                module.default_generator.manual_seed(TORCH_IMPORT_SEED)

            setattr(spec.loader, "exec_module", execute_and_seed)  # noqa: B010
        return spec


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
    if torch:
        torch.default_generator.manual_seed(TORCH_IMPORT_SEED)
    seeded_states = [pickle.dumps(get_state()) for get_state, _ in accessors]
    sys.meta_path.insert(0, seeder := _TorchSeeder())
    try:
        return import_object(import_path, key)
    finally:
        sys.meta_path.remove(seeder)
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
