"""The server's state between rounds, as named tensors.

Only "parameters" is always present. An optimizer's tensors have its algorithm's name and a slash
as their prefix, so a change of algorithm starts from an empty optimizer state.
"""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import Float32Array

ServerState: TypeAlias = dict[str, NDArray[Any]]
RESERVED_NAMES = ("step_count", "progress", "last_step", "ranges")
"""Under an algorithm's prefix, these belong to the server's step and not to the ServerOptimizer."""
ESCAPE_PREFIX = "escaped/"


def initialize_state(parameters: Float32Array) -> ServerState:
    """Return the state of model version 0."""
    return {"parameters": parameters}


def get_published_parameters(state: ServerState) -> Float32Array:
    """Return the model that is evaluated and exported."""
    return state.get("average", state["parameters"])


def get_scalar(state: ServerState, name: str, default: float = 0.0) -> float:
    return float(state[name][0]) if name in state else default


def build_scalars(**values: float) -> ServerState:
    return {name: np.array([value], np.float64) for name, value in values.items()}


def select_prefix(state: ServerState, prefix: str) -> ServerState:
    """Return the tensors named prefix/NAME, by NAME."""
    start = f"{prefix}/"
    return {name[len(start) :]: value for name, value in state.items() if name.startswith(start)}


def escape_names(task_state: ServerState) -> ServerState:
    """Rename the tensors of ServerTask.state so that none has one of RESERVED_NAMES."""
    return {
        ESCAPE_PREFIX * (name in RESERVED_NAMES or name.startswith(ESCAPE_PREFIX)) + name: value
        for name, value in task_state.items()
    }


def select_task_state(optimizer_state: ServerState) -> ServerState:
    """Return ServerTask.state from the tensors of an algorithm's prefix. It undoes escape_names."""
    return {
        name.removeprefix(ESCAPE_PREFIX): value
        for name, value in optimizer_state.items()
        if name not in RESERVED_NAMES
    }


def add_prefix(state: ServerState, prefix: str) -> ServerState:
    """Contiguous arrays give the same products before and after they are stored."""
    return {f"{prefix}/{name}": np.ascontiguousarray(value) for name, value in state.items()}
