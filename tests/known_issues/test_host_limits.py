"""Open bugs of runs whose log is in etcd."""

from compatibility.test_misread_inputs import project  # noqa: F401
from etcd_support import SECRET
from known_issues.support import capture_error, guard_setup, mark_known_issue

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.runs.relocation import read_relocated_scenario
from orbital_rebalancer.runs.stored_readers import select_stored_readers

ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}


@mark_known_issue("only a host's own history shows that release 0.3.0 started the run")
def test_empty_replacement_reads_the_inputs_as_the_other_hosts_do(project):  # noqa: F811
    with guard_setup(), select_stored_readers(directory := RunDirectory(project / "run")):
        scenario = read_relocated_scenario(directory)
        load_inputs(scenario)
    with select_stored_readers(RunDirectory(project / "replacement")):
        assert capture_error(InputError, load_inputs, scenario) is None
