"""The readers accept a killed run in a directory that they cannot write."""

import os
import signal
import subprocess

from support.commands import COMMAND, TIMEOUT_S


def test_killed_run_is_readable_without_its_shm_file(start_run):
    def read_outputs():
        # Mode bits do not restrict root while it has this capability.
        prefix = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
        commands = ([*prefix, *COMMAND, name, directory] for name in ("status", "check"))
        return [subprocess.check_output(command, timeout=TIMEOUT_S) for command in commands]

    launcher = start_run({"cluster.failure_timeout_s": 30}, is_gated=True)
    launcher.wait_for_middle_epoch()
    launcher.stop(signal.SIGKILL)
    directory = launcher.directory
    expected = read_outputs()
    (shm_path := directory / "commit-log.sqlite-shm").unlink()
    directory.chmod(0o555)
    try:
        assert read_outputs() == expected
        assert not shm_path.exists()
    finally:
        directory.chmod(0o755)
