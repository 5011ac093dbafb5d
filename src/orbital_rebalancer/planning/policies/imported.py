"""A user's policy, loaded by import path."""

import inspect
from typing import Any

import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.worker_monitor import limit_call
from orbital_rebalancer.planning.demand import Demand, Policy, PolicyContext
from orbital_rebalancer.scenario.imports import translate_user_errors
from orbital_rebalancer.training.global_random import fork_random_states, import_seeded_object


def import_policy(import_path: str) -> Policy:
    """Load a function, or an object or class with compute_demand, and validate its demands."""
    prefix = f"planner.policy = {import_path!r}"
    loaded = import_seeded_object(import_path, "planner.policy")
    try:
        with fork_random_states(b"policy"):
            instance = loaded() if inspect.isclass(loaded) else loaded
        policy: Any = getattr(instance, "compute_demand", instance)
        inspect.signature(policy).bind(None)
    except TypeError as error:
        raise InputError(
            f"{prefix}: expected a function of one PolicyContext, or a class that takes "
            f"no arguments and has the method compute_demand(context): {error}"
        ) from error

    def compute_demand(context: PolicyContext) -> Demand:
        timeout_s = context.scenario.cluster.stall_timeout_s
        entropy = f"{context.scenario.seed} {float(context.time_s)}".encode()
        with (
            fork_random_states(entropy),
            limit_call(prefix, timeout_s),
            translate_user_errors(prefix),
        ):
            demand = policy(context)
        if not isinstance(demand, Demand):
            raise InputError(f"{prefix}: returned {type(demand).__name__}, expected Demand.")
        for names in ("request_counts", "request_gains_s"), ("offer_counts", "offer_losses_s"):
            counts, values = (getattr(demand, name) for name in names)
            if not (
                isinstance(counts, np.ndarray)
                and isinstance(values, np.ndarray)
                and counts.shape[:-1] == context.held_counts.shape
                and values.shape == counts.shape
                and counts.dtype == np.int64
                and ((counts >= 0) & (counts <= context.held_counts.sum())).all()
                and np.isfinite(values).all()
            ):
                satellite_count, class_count = context.held_counts.shape
                raise InputError(
                    f"{prefix}: {names[0]} (int64, from 0 to the total tile count) and "
                    f"{names[1]} (finite) must be arrays of one shape "
                    f"({satellite_count}, {class_count}, segment_count)."
                )
        return demand

    return compute_demand
