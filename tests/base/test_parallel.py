import os
import subprocess
import sys
import time

import psutil
import pytest

from orbital_rebalancer.base.parallel import (
    WorkerExitError,
    call_in_worker,
    map_in_workers,
    start_call,
    start_map,
)

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")


def test_results_keep_their_order_beyond_the_capacity_of_a_pipe():
    assert map_in_workers(lambda value: -value, range(30_000), 3) == [*range(0, -30_000, -1)]
    assert list(map(len, map_in_workers(bytes, [2**22, 0, 5], 2))) == [2**22, 0, 5]


def test_exception_follows_the_earlier_results():
    with start_map(int, ["7", "x"], 2) as results:
        assert next(results) == 7
        with pytest.raises(ValueError, match="invalid literal"):
            next(results)


def test_exit_without_a_result_raises():
    with pytest.raises(WorkerExitError, match="code 3"):
        call_in_worker(lambda: os._exit(3))


def test_leaving_the_context_ends_a_busy_worker():
    children = set(psutil.Process().children())
    with start_call(lambda: time.sleep(600)):
        assert set(psutil.Process().children()) - children
    assert set(psutil.Process().children()) <= children


def test_worker_ends_in_mid_item_when_its_parent_is_killed():
    program = """
import os, time
from orbital_rebalancer.base.parallel import call_in_worker
call_in_worker(lambda: (os.write(1, b"started\\n"), time.sleep(30), os.write(1, b"orphaned")))
"""
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() == b"started\n"
        parent.kill()
        assert parent.stdout.read() == b""
