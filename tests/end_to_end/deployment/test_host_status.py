"""`status` on one of several hosts never returns to an older model version."""

import signal

from support.commands import run_json_command, wait_until
from support.etcd import SECRET
from support.launchers import GATE_EPOCH, HOST_COUNT, read_records, stop_launchers

from orbital_rebalancer.records.log import Commit

SETTINGS = {"cluster.standby_count": 2}


def test_status_keeps_its_version_while_a_restarted_host_waits(start_host, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    launchers = [start_host(index, SETTINGS, is_gated=True) for index in range(HOST_COUNT)]
    launchers[2].wait_for_middle_epoch()
    launchers[2].stop(signal.SIGKILL)
    launchers[0].advance_to_epoch(GATE_EPOCH + 3)
    last_epoch = GATE_EPOCH + 4  # It has begun, and the gate holds only the next one.
    wait_until(lambda: read_records(launchers[0].directory, Commit)[-1].epoch == last_epoch)
    stop_launchers(launchers[:2], signal.SIGKILL)
    stopped = run_json_command("status", launchers[2].directory)
    assert (stopped["state"], stopped["epoch"]) == ("stopped", last_epoch)
    launcher = start_host(2, SETTINGS)
    wait_until(lambda: "Waiting for 3 hosts" in launcher.read_stderr())
    running = run_json_command("status", launcher.directory)
    assert running["state"] == "running"
    for key in "model_version", "accuracy", "epoch", "round_count":
        assert running[key] == stopped[key]
