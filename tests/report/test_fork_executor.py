import multiprocessing
import os

import pytest

from orbital_rebalancer.report.fork_executor import ForkExecutor

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")


def test_result_and_exception_reach_the_caller():
    with ForkExecutor() as executor:
        valid, invalid = executor.submit(int, "7"), executor.submit(int, "x")
        assert valid.result() == 7
        with pytest.raises(ValueError, match="invalid literal"):
            invalid.result()


def test_exit_without_a_result_raises():
    with ForkExecutor() as executor, pytest.raises(RuntimeError, match="without a result"):
        executor.submit(os._exit, 1).result()


def test_shutdown_ends_a_call_whose_result_exceeds_the_pipe_buffer():
    children = multiprocessing.active_children()
    with ForkExecutor() as executor:
        executor.submit(bytes, 2**22)
    assert set(multiprocessing.active_children()) <= set(children)
