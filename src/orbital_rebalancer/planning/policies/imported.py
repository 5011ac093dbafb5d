"""A user's policy, loaded by import path."""

import inspect
from typing import Any

import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.planning.demand import Demand, PolicyContext
from orbital_rebalancer.scenario.imports import import_object, translate_user_errors


class ImportedPolicy:
    """Calls a function, a Policy or an instance of a Policy class, and validates its demand."""

    def __init__(self, import_path: str) -> None:
        self._prefix = f"planner.policy = {import_path!r}"
        loaded = import_object(import_path, "planner.policy")
        try:
            policy = loaded() if inspect.isclass(loaded) else loaded
            self._compute_demand: Any = getattr(policy, "compute_demand", policy)
            inspect.signature(self._compute_demand).bind(None)
        except TypeError as error:
            raise InputError(
                f"{self._prefix}: expected a function of one PolicyContext, or a class that takes "
                f"no arguments and has the method compute_demand(context): {error}"
            ) from error

    def compute_demand(self, context: PolicyContext) -> Demand:
        with translate_user_errors(self._prefix):
            demand = self._compute_demand(context)
        if not isinstance(demand, Demand):
            raise InputError(f"{self._prefix}: returned {type(demand).__name__}, expected Demand.")
        self._validate_curve(demand, "request_counts", "request_gains_s", context)
        self._validate_curve(demand, "offer_counts", "offer_losses_s", context)
        return demand

    def _validate_curve(
        self, demand: Demand, counts_name: str, values_name: str, context: PolicyContext
    ) -> None:
        counts, values = getattr(demand, counts_name), getattr(demand, values_name)
        is_valid = (
            isinstance(counts, np.ndarray)
            and isinstance(values, np.ndarray)
            and counts.shape[:-1] == context.held_counts.shape
            and values.shape == counts.shape
            and counts.dtype == np.int64
            and ((counts >= 0) & (counts <= context.held_counts.sum())).all()
            and np.isfinite(values).all()
        )
        if not is_valid:
            satellite_count, class_count = context.held_counts.shape
            raise InputError(
                f"{self._prefix}: {counts_name} (int64, from 0 to the total tile count) and "
                f"{values_name} (finite) must be arrays of one shape "
                f"({satellite_count}, {class_count}, segment_count)."
            )
