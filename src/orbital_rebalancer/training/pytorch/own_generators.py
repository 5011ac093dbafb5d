"""Makes a module's own generators follow the seed. A probe can miss a rare draw from one."""

import dis
import gc
import random
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from itertools import product
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, get_args

import numpy as np
import torch

from orbital_rebalancer.training.pytorch.checks import run_seeded
from orbital_rebalancer.training.pytorch.probing import (
    fork_global_generators,
    perturb_parameters,
    run_evaluation,
)

Generator = torch.Generator | random.Random | np.random.BitGenerator | np.random.RandomState
_IGNORED_PACKAGES = {"numpy", "orbital_rebalancer", "torch", *sys.stdlib_module_names}


def find_own_generators(module: torch.nn.Module, images: torch.Tensor) -> list[Generator]:
    """Return the generators that module refers to, unless it derives a constant from their seed."""
    generators = list(walk_generators(module))
    if not generators or not _uses_seed_as_constant(module, images, generators):
        return generators
    return [each for each in generators if not _uses_seed_as_constant(module, images, [each])]


def _uses_seed_as_constant(
    module: torch.nn.Module, images: torch.Tensor, generators: Sequence[Generator]
) -> bool:
    """Whether the logits depend on the seed although a repeated pass does not advance a state."""

    def run_passes() -> tuple[torch.Tensor, list[object]]:
        with fork_global_generators(0), seed_new_generators(), perturb_parameters(module):
            logits = [run_seeded(module, images).detach(), run_evaluation(module, images)]
        return torch.cat(logits).nan_to_num(), list(map(_peek_value, generators))

    with preserve_generators(generators):
        original_logits, _ = run_passes()
        seed_generators(generators, 0)
        (logits, first_values), (_, second_values) = run_passes(), run_passes()
    is_rewound = not set(first_values).isdisjoint(second_values)
    return is_rewound and not torch.equal(logits, original_logits)


def _peek_value(generator: Generator) -> object:
    """Return the next value of generator without advancing it."""
    with preserve_generators([generator]):
        if isinstance(generator, torch.Generator):
            return torch.rand((), generator=generator, dtype=torch.float64).item()
        if isinstance(generator, np.random.BitGenerator):
            return generator.random_raw()
        return generator.random()


def seed_generators(generators: Sequence[Generator], seed: int) -> None:
    """Give each generator a distinct state that depends only on seed and its index."""
    for index, generator in enumerate(generators):
        value = int(np.random.SeedSequence([seed, index]).generate_state(1, np.uint64)[0])
        if isinstance(generator, torch.Generator):
            generator.manual_seed(value)
        elif isinstance(generator, random.Random):
            generator.seed(value)
        elif isinstance(generator, np.random.BitGenerator):
            generator.state = type(generator)(value).state
        else:
            generator.set_state(dict(type(generator._bit_generator)(value).state))


def preserve_generators(generators: Sequence[Generator]) -> ExitStack:
    """Return a context that restores the present states of generators on exit or close()."""
    stack = ExitStack()
    for generator in generators:
        if isinstance(generator, torch.Generator):
            stack.callback(generator.set_state, generator.get_state())
        elif isinstance(generator, random.Random):
            stack.callback(generator.setstate, generator.getstate())
        elif isinstance(generator, np.random.BitGenerator):
            stack.callback(setattr, generator, "state", generator.state)
        else:
            stack.callback(generator.set_state, generator.get_state(legacy=False))
    return stack


def list_default_generators() -> list[Generator]:
    """Return the global generators of PyTorch, Python and NumPy."""
    methods: tuple[Any, ...] = (random.random, np.random.random)
    return [torch.default_generator, *(method.__self__ for method in methods)]


@contextmanager
def seed_new_generators() -> Iterator[None]:
    """Inside the block, a NumPy generator without a seed takes one from Python's global one."""
    namespace = vars(np.random.bit_generator)
    original, namespace["randbits"] = namespace.get("randbits"), random.getrandbits
    try:
        yield
    finally:
        namespace["randbits"] = original


def walk_generators(module: torch.nn.Module) -> Iterator[Generator]:
    """Search attributes, containers, closures and the global names that the user's code reads."""
    visited: dict[int, object] = {id(value): value for value in list_default_generators()}
    pending: list[Any] = [module]
    while pending:
        if id(value := pending.pop()) in visited:
            continue
        visited[id(value)], value_type = value, type(value)  # isinstance evaluates a lazy proxy.
        if issubclass(value_type, random.SystemRandom | ModuleType | FrameType | set | frozenset):
            continue  # The order of a set differs between processes.
        if any(base in get_args(Generator) for base in value_type.__mro__):
            yield value
        elif value_type is FunctionType:
            pending += _list_function_referents(value)
        elif not (
            issubclass(value_type, type) and is_ignored_module(getattr(value, "__module__", ""))
        ):
            pending += gc.get_referents(value)


def is_ignored_module(module_name: object) -> bool:
    return str(module_name).partition(".")[0] in _IGNORED_PACKAGES


def _list_function_referents(function: FunctionType) -> list[object]:
    referents: list[object] = [function.__closure__, function.__defaults__, function.__kwdefaults__]
    names, namespaces = dict.fromkeys(_list_names(function.__code__)), [function.__globals__]
    if not is_ignored_module(function.__globals__.get("__name__")):
        namespaces += map(vars, _list_local_imports(function))
    for namespace in namespaces:
        if is_ignored_module(namespace.get("__name__")):
            continue
        for value in (namespace[name] for name in names if name in namespace):
            if not issubclass(type(value), ModuleType):
                referents.append(value)
            elif all(vars(value) is not other for other in namespaces):
                namespaces.append(vars(value))
    return referents


def _list_local_imports(function: FunctionType) -> Iterator[ModuleType]:
    """Yield the loaded modules that an import statement of function can name, at any level."""
    parts = str(function.__globals__.get("__package__") or "").split(".")
    for code in _walk_code(function.__code__):
        if dis.opmap["IMPORT_NAME"] not in code.co_code:
            continue
        names = (item.argval for item in dis.get_instructions(code) if item.opname == "IMPORT_NAME")
        for name, depth in product(names, range(len(parts) + 1)):
            module: Any = sys.modules.get(".".join([*parts[:depth], name]).strip("."))
            if issubclass(type(module), ModuleType):
                yield module


def _list_names(code: CodeType) -> Iterator[str]:
    return (name for each in _walk_code(code) for name in each.co_names)


def _walk_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _walk_code(constant)
