"""Open bugs of runs whose log is in etcd."""

import shutil
import signal

from cluster_support import GATE_EPOCH
from compatibility.test_misread_inputs import project  # noqa: F401
from etcd_support import SECRET
from known_issues.support import capture_error, guard_setup, mark_known_issue

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.runs.relocation import read_relocated_scenario
from orbital_rebalancer.runs.stored_readers import select_stored_readers

ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}


@mark_known_issue("the directory of a killed run on etcd has no copy of the log")
def test_copy_of_a_killed_run_continues_after_the_original_has_advanced(
    start_run, start_launcher, etcd_settings, tmp_path
):
    with guard_setup():
        original = start_run(etcd_settings, environment=ENVIRONMENT, is_gated=True)
        original.wait_for_middle_epoch()
        original.stop(signal.SIGKILL)
        copy = shutil.copytree(path := original.directory, tmp_path / "copy")
        original = start_launcher(path, "resume", path, environment=ENVIRONMENT, is_gated=True)
        original.advance_to_epoch(GATE_EPOCH + 2)
        original.stop(signal.SIGKILL)
    launcher = start_launcher(copy, "resume", copy, environment=ENVIRONMENT)
    assert launcher.wait()["reached_target"]


@mark_known_issue("only a host's own history shows that release 0.3.0 started the run")
def test_empty_replacement_reads_the_inputs_as_the_other_hosts_do(project):  # noqa: F811
    with guard_setup(), select_stored_readers(directory := RunDirectory(project / "run")):
        scenario = read_relocated_scenario(directory)
        load_inputs(scenario)
    with select_stored_readers(RunDirectory(project / "replacement")):
        assert capture_error(InputError, load_inputs, scenario) is None
