import subprocess
import sys

import pytest

from orbital_rebalancer.cli.plan import _sum_moves

SCRIPT = """
import os
from orbital_rebalancer.cli import main
main.HEARTBEAT.show_line = lambda text: os.write(2, b"tick\\n")
main.app = lambda prog_name: main.print_json("x" * 10**6)
main.main()
"""


@pytest.mark.processes
def test_unbuffered_output_is_complete_although_the_timer_interrupts_the_write():
    command = [sys.executable, "-u", "-c", SCRIPT]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        first_byte = process.stdout.read(1)
        process.stderr.readline()
        assert (first_byte + process.stdout.read()).count(b"x") == 10**6


def test_plan_sums_the_moves_of_one_route_and_class():
    move = {"route": ["a", "b"], "class": "x", "tile_count": 2, "start_s": 1, "end_s": 2}
    move |= {"gain_s": None, "cost_s": 0.5, "energy_wh": 3}
    moves = [move, move | {"class": "y"}, move | {"start_s": 8, "end_s": 9}]
    total = move | {"tile_count": 4, "end_s": 9, "cost_s": 1, "energy_wh": 6}
    assert _sum_moves(moves) == [total, moves[1]]
