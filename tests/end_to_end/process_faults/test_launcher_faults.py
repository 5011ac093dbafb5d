"""The satellites of a killed launcher can end before its coordinator notices that it is gone."""

import signal
import time

from support.commands import wait_until
from support.launchers import ORBIT_SETTINGS, get_outcome
from support.processes import stop_processes

REACTION_S = 1.0
"""Time in which the coordinator would act on the closed connections."""


def test_coordinator_acts_on_no_failure_that_its_launcher_has_not_confirmed(
    start_run, start_launcher, orbit_reference, tmp_path
):
    gate_path, settings = tmp_path / "hop-gate", {"cluster.failure_timeout_s": 60}
    launcher = start_run(ORBIT_SETTINGS | settings, environment={"HOP_GATE_FILE": str(gate_path)})
    wait_until(lambda: launcher.read_progress() and gate_path.exists() and gate_path.read_text())
    sender = launcher.find_satellite(int(gate_path.read_text()))
    stop_processes([sender])
    gate_path.write_text("")
    wait_until(gate_path.with_suffix(".called").exists)
    stop_processes(launcher.list_processes()[:1])
    entry_count = launcher.count_log_entries()
    sender.kill()
    time.sleep(REACTION_S)
    assert launcher.count_log_entries() == entry_count
    launcher.stop(signal.SIGKILL)
    summary = start_launcher(launcher.directory, "resume", launcher.directory).wait()
    assert get_outcome(summary) == get_outcome(orbit_reference)
