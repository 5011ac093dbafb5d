"""An open bug in the reuse of a grid's runs."""

import sys
from pathlib import Path

from support.known_issues import guard_setup, mark_known_issue

from orbital_rebalancer.experiments import read_files
from orbital_rebalancer.scenario.loader import load_scenario


@mark_known_issue("os.stat raises no audit event, so only opens and listings are recorded")
def test_run_is_outdated_once_a_file_exists_that_its_code_tested_for(tmp_path, monkeypatch):
    with guard_setup():
        monkeypatch.chdir(tmp_path)
        monkeypatch.setattr(sys, "path", list(sys.path))
        Path("flag_policy.py").write_text("")
        scenario = load_scenario(None, {"planner.policy": "flag_policy:compute_demand"})
        with read_files.record_read_files(scenario, tmp_path / "run") as hashes:
            assert not Path("flag").exists()
        roots = read_files.list_roots(scenario)
        assert read_files.are_files_unchanged(hashes, roots, scenario)
    Path("flag").touch()
    assert not read_files.are_files_unchanged(hashes, roots, scenario)
