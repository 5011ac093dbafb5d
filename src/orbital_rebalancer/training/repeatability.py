"""Refuses a user's algorithm whose objects or modules keep state between calls.

A process has one client and one server object. Which satellites, standbys and trial rounds share it
depends on the engine, the model workers and the restarts, so such state would change the result.
"""

import io
import logging
import pickle
import random
import sys
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from types import ModuleType
from typing import TypeVar

import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.algorithms.factor_reporter import FactorReporter
from orbital_rebalancer.training.algorithms.interface import ClientAlgorithm, ServerOptimizer
from orbital_rebalancer.training.algorithms.metering import MeteredClient
from orbital_rebalancer.training.codecs.packing import compute_checksum

Result = TypeVar("Result")
Owner = ClientAlgorithm | ServerOptimizer
MAX_DEPTH = 8
"""Of the containers that _freeze_value compares. One may contain itself."""


def _freeze_value(value: object) -> object:
    """Return a comparable copy of the numbers, arrays, tensors and generators within value."""
    torch, visited_ids = sys.modules.get("torch"), set[int]()

    def freeze_item(item: object, depth: int) -> object:
        if isinstance(item, PackedUpdate):
            return compute_checksum(item)
        if torch and isinstance(item, torch.Tensor):
            item = item.detach().to_dense().to(torch.complex128).numpy()
        if isinstance(item, int | float | np.number | np.ndarray):
            array = np.asarray(item)
            return repr(item) if array.dtype.hasobject else array.tobytes()
        if isinstance(item, np.random.Generator | np.random.RandomState | random.Random):
            return pickle.dumps(item)
        if depth == MAX_DEPTH:
            return None
        if isinstance(item, Mapping):
            return {  # An optimizer's keys are tensors, which each call may create anew.
                key if isinstance(key, str | int | tuple) else index: freeze_item(child, depth + 1)
                for index, (key, child) in enumerate(list(item.items()))
            }
        if isinstance(item, list | tuple | deque):
            return [freeze_item(child, depth + 1) for child in item]
        if _is_helper_object(item) and id(item) not in visited_ids:
            visited_ids.add(id(item))
            return freeze_item(vars(item), depth)
        return None

    return freeze_item(value, 0)


def _is_helper_object(value: object) -> bool:
    """Whether value, such as a scheduler, has attributes that can hold a user's state.

    A logger's streams, and this package's scratch arrays, change without any effect on a result.
    """
    is_own = type(value).__module__.partition(".")[0] == __name__.partition(".")[0]
    is_excluded = is_own or isinstance(value, type | ModuleType | logging.Logger | io.IOBase)
    return hasattr(value, "__dict__") and not is_excluded


def _is_opaque_iterator(value: object) -> bool:
    """Whether value has a position that cannot be read, like itertools.cycle or a generator."""
    return isinstance(value, Iterator) and not isinstance(value, io.IOBase)


def _get_user_object(owner: Owner) -> Owner:
    while isinstance(owner, FactorReporter | MeteredClient):
        owner = owner.inner
    return owner


def _build_error(owner: Owner, effect: str) -> InputError:
    method = "train" if isinstance(owner, ClientAlgorithm) else "compute_step"
    return InputError(
        f"training.algorithm = {owner.recipe.algorithm!r}: two calls of "
        f"{type(_get_user_object(owner)).__name__}.{method} with equal tasks {effect}. Several "
        "satellites can share the object and its module. Keep state in task.state, replace its "
        "arrays instead of modifying them, and draw from np.random or random."
    )


def have_equal_values(first: object, second: object) -> bool:
    return _freeze_value(first) == _freeze_value(second)


def require_equal_results(first: object, second: object, owner: Owner) -> None:
    """Raise InputError unless the numbers and arrays that two calls of owner gave are equal."""
    if not have_equal_values(first, second):
        raise _build_error(owner, "returned different results")


def call_twice(call: Callable[[], Result], owner: Owner) -> Result:
    """Return the result of call, which uses owner and returns numbers or arrays.

    Raise InputError if a second call changes that result, or an attribute of owner. A cache or a
    scratch array passes, and a counter that matters only in later rounds does not.
    """
    result, attributes = call(), vars(_get_user_object(owner))
    expected = {name: _freeze_value(value) for name, value in attributes.items()}
    iterators = [value for value in attributes.values() if _is_opaque_iterator(value)]
    require_equal_results(result, call(), owner)
    for name, value in attributes.items():
        if any(value is iterator for iterator in iterators):
            raise _build_error(owner, f"shared the iterator self.{name}")
        if _freeze_value(value) != expected.get(name):
            raise _build_error(owner, f"changed self.{name}")
    return result
