"""A few numbers that identify a state of the server."""

from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from orbital_rebalancer.records.tensor_files import NamedTensors


class StateDigest(NamedTuple):
    """The step itself maintains the first two fields, as tensors of the state."""

    step_count: int
    checksum_sum: int
    """Of all applied sums, modulo 2^64."""
    parameter_hash: int
    published_hash: int
    """XXH3-64 of the server's parameters, and of the model that is evaluated and exported."""


def compute_state_digest(state: NamedTensors) -> StateDigest:
    parameter_hash = xxh3_64_intdigest(state["parameters"].data)
    return StateDigest(
        int(state.get("round_count", [0])[0]),
        int(state.get("checksum_sum", [0])[0]),
        parameter_hash,
        xxh3_64_intdigest(state["average"].data) if "average" in state else parameter_hash,
    )
