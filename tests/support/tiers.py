"""The three tiers of tests, and the guards that fail a test whose tier is too low."""

import contextlib
import subprocess
import sys
import threading

import pytest

from orbital_rebalancer.execution.in_process_loop import InProcessLoop
from orbital_rebalancer.planning.routing import min_cost_flow
from orbital_rebalancer.simulation.simulator import Simulation

TIERS = ("pure", "simulated", "processes")


def list_tiers(item):
    return [tier for tier in TIERS if item.get_closest_marker(tier)]


def _forbid_instances(patch, cls, tier, is_forbidden=lambda *arguments, **options: True):
    initialize = cls.__init__

    def initialize_or_fail(self, *arguments, **options):
        # Another thread may belong to a fixture of an earlier test.
        is_main_thread = threading.current_thread() is threading.main_thread()
        if is_main_thread and is_forbidden(*arguments, **options):
            pytest.fail(f"this test instantiates {cls.__name__}, so it needs @pytest.mark.{tier}")
        initialize(self, *arguments, **options)

    patch.setattr(cls, "__init__", initialize_or_fail)


def _starts_python(args, *arguments, **options):
    """The package starts every program through Python. Libraries may start others on first use.

    Under conda, any test that routes tiles may start the solver's process.
    """
    args = args if isinstance(args, list | tuple) else ()
    return sys.executable in args and min_cost_flow.__name__ not in args


@contextlib.contextmanager
def enforce_tier(item):
    if len(tiers := list_tiers(item)) != 1:
        pytest.fail(f"this test needs exactly one of the markers {TIERS}, but has {tiers}")
    with pytest.MonkeyPatch.context() as patch:
        if "processes" not in tiers:
            _forbid_instances(patch, subprocess.Popen, "processes", _starts_python)
        if "pure" in tiers:
            for cls in (InProcessLoop, Simulation):
                _forbid_instances(patch, cls, "simulated")
        yield
