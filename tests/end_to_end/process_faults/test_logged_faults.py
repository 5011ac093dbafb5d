"""The leader logs the faults while the job runs, so their counts need no history."""

import shutil
import signal

from support.launchers import GATE_EPOCH, write_faults

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.results.log_summary import summarize_log


def test_stopped_run_has_its_faults_in_the_log(start_run, tmp_path):
    rows = ["10,crash,sat3,5", "20,corrupt_disk,sat5,0"]
    launcher = start_run(write_faults(tmp_path / "faults.csv", rows), is_gated=True)
    launcher.advance_to_epoch(GATE_EPOCH - 2)
    launcher.find_satellite(1).kill()
    launcher.advance_to_epoch(GATE_EPOCH + 1)
    launcher.stop(signal.SIGKILL)
    shutil.rmtree((directory := RunDirectory(launcher.directory)).history)
    summary = summarize_log(reader := LogReader(directory)).build_summary()
    assert (summary["fault_count"], summary["unscheduled_fault_count"]) == (2, 1)
    faults = reader.facts.faults
    struck = [(fault.targets, fault.time_s) for fault in faults.list_applied_faults()]
    assert struck == [((3,), 10), ((5,), 20)]
    assert [fault.name for fault in faults.unscheduled.values()] == ["sat1"]
