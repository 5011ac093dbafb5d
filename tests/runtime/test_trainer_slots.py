import contextlib
import select
import subprocess
import sys

from cli_runner import TIMEOUT_S

HOLDER_SCRIPT = """
import sys
from orbital_rebalancer.runtime.trainer_slots import hold_trainer_slot

print("waiting", file=sys.stderr, flush=True)
with hold_trainer_slot(sys.argv[1], 2):
    print("training", flush=True)
    sys.stdin.read()
"""


def test_third_trainer_gets_the_slot_of_one_that_is_killed(tmp_path):
    def start_holder():
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        command = [sys.executable, "-c", HOLDER_SCRIPT, tmp_path / "lock"]
        process = stack.enter_context(subprocess.Popen(command, **pipes))
        stack.callback(process.kill)
        assert process.stderr.readline() == b"waiting\n"
        return process

    def is_training(process, timeout_s):
        is_ready = bool(select.select([process.stdout], [], [], timeout_s)[0])
        return is_ready and process.stdout.readline() == b"training\n"

    with contextlib.ExitStack() as stack:
        first, second = start_holder(), start_holder()
        assert is_training(first, TIMEOUT_S)
        assert is_training(second, TIMEOUT_S)
        third = start_holder()
        assert not is_training(third, 0.2)
        first.kill()
        assert is_training(third, TIMEOUT_S)
