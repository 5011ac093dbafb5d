"""One host restarts before a leader can reach it, or cannot write while it leads."""

import json
import signal

from support.commands import run_json_command, wait_until
from support.launchers import GATE_EPOCH, HOST_COUNT, stop_launchers


def test_status_of_a_restarted_host_keeps_its_model_version(start_host):
    settings = {"cluster.failure_timeout_s": 0.5, "cluster.standby_count": 2}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    path = launchers[0].directory / "progress.json"
    version = json.loads(path.read_text())["model_version"]
    versions = []
    # A leader reports the absent hosts before its first attempt begins.
    launchers = [start_host(index, settings, is_gated=True) for index in (0, 1)]
    wait_until(lambda: "host 2" in launchers[0].read_stderr().partition("round ")[2])
    for line in launchers[0].read_stderr().splitlines():
        if line.startswith("round "):
            versions.append(int(line.split()[1]))
    versions.append(run_json_command("status", launchers[0].directory)["model_version"])
    assert min(versions) >= version > 0


def test_standby_takes_over_if_the_leader_cannot_write_its_tensors(start_host):
    settings = {"cluster.standby_count": 2}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    tensors = launchers[0].directory / "tensors"
    tensors.rename(tensors.with_name("moved-tensors"))
    tensors.touch()  # Every write below it fails, for root too.
    launchers[0].wait(exit_status=3)
    assert "cannot write to" in launchers[0].read_stderr()
    launchers[2].move_gate(GATE_EPOCH + 2)  # Either standby may win the election.
    launchers[1].advance_to_epoch(GATE_EPOCH + 2)
    tensors.unlink()
    tensors.with_name("moved-tensors").rename(tensors)
    launchers[0] = start_host(0, settings)
    wait_until(lambda: launchers[0].find_satellite(0) or launchers[0].process.poll() is not None)
    for launcher in launchers:
        launcher.release()
    assert [launcher.wait().get("verdict") for launcher in launchers] == ["passed", None, None]
