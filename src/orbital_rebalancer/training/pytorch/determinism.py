"""Repeats each real pass that reads an unseeded source. The probes can miss a rare branch."""

import cProfile
import re
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress

import numpy as np
import torch

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.training.pytorch.own_generators import (
    Generator,
    is_ignored_module,
    list_default_generators,
    preserve_generators,
    walk_generators,
)

TOLERANCE = 1e-5
"""Relative to the result's largest value. TorchScript may optimize a graph between two passes."""
_SOURCE_PATTERN = re.compile(
    r"<built-in method (time\.(?!sleep)\w+|now|utcnow|today|posix\.(?:urandom|getrandom|times))>"
    r"|<method 'seed' of '(?:_random|torch\._C)\.\w+' objects>"
    r"|<function Random\.seed at \w+>"  # cProfile names a native method after its override.
)
"""Matches cProfile's names of the native functions that can read the clock or system entropy."""


class DeterminismMonitor:
    """Refuses a module only if two passes differ, so that it may time or log its own passes."""

    def __init__(
        self,
        name: str,
        module: torch.nn.Module,
        generators: Sequence[Generator],
        buffers: Sequence[Float32Array],
    ) -> None:
        """generators are those of module that follow the seed. Training updates buffers."""
        self._name, self._module, self._buffers = name, module, buffers
        self._generators = [*list_default_generators(), *generators]
        self._import_count = len(sys.modules)
        self._has_unseeded_generator = False

    def run_pass(
        self, compute: Callable[[], Float32Array], recompute: Callable[[], Float32Array]
    ) -> Float32Array:
        """Return compute(). If it read an unseeded source, recompute() must give the same."""
        saved_states = preserve_generators(self._generators)
        saved_buffers, import_count = [buffer.copy() for buffer in self._buffers], len(sys.modules)
        with _record_native_calls() as function_names:
            result = compute()
        self._search_imported_generators()
        if not (
            self._has_unseeded_generator
            or _has_user_import(import_count)
            or any(map(_SOURCE_PATTERN.match, function_names))
        ):
            return result
        expected = result.copy()  # recompute may overwrite result.
        saved_states.close()
        for buffer, saved in zip(self._buffers, saved_buffers, strict=True):
            buffer[...] = saved
        self._require_equal_results(expected, recompute())
        result[...] = expected
        return result

    def _search_imported_generators(self) -> None:
        """Set _has_unseeded_generator if an import has made another generator reachable."""
        if _has_user_import(self._import_count):
            seeded_ids = set(map(id, self._generators))
            found_ids = map(id, walk_generators(self._module))
            self._has_unseeded_generator = not seeded_ids.issuperset(found_ids)
        self._import_count = len(sys.modules)

    def _require_equal_results(self, first: Float32Array, second: Float32Array) -> None:
        """Accept non-finite results, which the caller reports as divergence."""
        with np.errstate(all="ignore"):
            is_different = np.abs(first - second).max() > TOLERANCE * np.abs(first).max()
        if is_different:
            raise InputError(
                f"training.model = {self._name!r}: two passes with the same seed returned "
                "different results. The module uses the clock, the operating system's entropy or "
                "a generator that it imports during a pass. Draw random values from PyTorch's "
                "default generator, and keep no state outside buffers."
            )


def _has_user_import(start_index: int) -> bool:
    """Whether sys.modules, which is in import order, has a user's module from start_index on."""
    if len(sys.modules) <= start_index:
        return False
    return not all(map(is_ignored_module, list(sys.modules)[start_index:]))


@contextmanager
def _record_native_calls() -> Iterator[list[str]]:
    """Yield a list that on exit receives the names of the native functions that the block called.

    A profiler also sees a function that was imported by name. The list stays empty if another
    profiler is active.
    """
    profiler, function_names = cProfile.Profile(subcalls=False), list[str]()
    with ExitStack() as stack:
        if sys.getprofile() is None:
            with suppress(ValueError):  # Python 3.12 reports another profiler in this way.
                stack.enter_context(profiler)
        yield function_names
    function_names += (entry.code for entry in profiler.getstats() if isinstance(entry.code, str))
