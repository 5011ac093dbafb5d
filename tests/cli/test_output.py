import subprocess
import sys

SCRIPT = """
import os
from orbital_rebalancer.cli import main
main.HEARTBEAT.show_line = lambda text: os.write(2, b"tick\\n")
main.app = lambda prog_name: main.print_json("x" * 10**6)
main.main()
"""


def test_unbuffered_output_is_complete_although_the_timer_interrupts_the_write():
    command = [sys.executable, "-u", "-c", SCRIPT]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        first_byte = process.stdout.read(1)
        process.stderr.readline()
        assert (first_byte + process.stdout.read()).count(b"x") == 10**6
