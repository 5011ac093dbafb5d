"""Train one classifier across simulated satellites and move only the tiles that pay off.

The names below load on first use, so that the command line can start without NumPy.
"""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from orbital_rebalancer.api.functions import (
        Algorithm,
        CheckResult,
        ClientAlgorithm,
        CompareResult,
        InfeasibleError,
        InputError,
        PlanResult,
        RunResult,
        Scenario,
        ServerOptimizer,
        SweepResult,
        apply_overrides,
        check,
        compare,
        get_input_path,
        load_scenario,
        open_run,
        plan,
        read_events,
        resume,
        run,
        sweep,
    )

__all__ = [
    "Algorithm",
    "CheckResult",
    "ClientAlgorithm",
    "CompareResult",
    "InfeasibleError",
    "InputError",
    "PlanResult",
    "RunResult",
    "Scenario",
    "ServerOptimizer",
    "SweepResult",
    "apply_overrides",
    "check",
    "compare",
    "get_input_path",
    "load_scenario",
    "open_run",
    "plan",
    "read_events",
    "resume",
    "run",
    "sweep",
]


def __getattr__(name: str) -> Any:
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module("orbital_rebalancer.api.functions"), name)


def __dir__() -> list[str]:
    return sorted([*globals(), *__all__])
