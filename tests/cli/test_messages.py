"""The text of --help, of the printed summary, and of the messages after common user errors."""

import re
import sys

import pytest
from typer.testing import CliRunner

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.cli.main import app, main
from orbital_rebalancer.cli.output import select_summary_fields
from orbital_rebalancer.experiments.compare import _apply_name
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.tables import read_text


@pytest.mark.parametrize(("arguments", "flag"), [([], "--version"), (["run"], "--check")])
def test_help_lists_a_flag_without_a_value(arguments, flag):
    output = re.sub(r"\x1b\[[\d;]*m", "", CliRunner().invoke(app, [*arguments, "--help"]).output)
    assert flag in output
    assert "<bool>" not in output


@pytest.mark.parametrize(("objective", "has_target"), [("time", True), ("accuracy", False)])
def test_summary_has_the_target_keys_only_with_a_target(objective, has_target):
    summary = {"objective": objective, "reached_target": False, "predicted_mission_time_s": None}
    fields = select_summary_fields(summary)
    assert ("reached_target" in fields) == ("predicted_mission_time_s" in fields) == has_target


def test_summary_labels_the_ground_training_time_as_a_prediction():
    fields = select_summary_fields({"ground_training_s": 1965.0})
    assert fields == {"ground_training_s": "1,965 (predicted, not measured)"}


def test_interrupted_run_prints_the_resume_command(tmp_path, monkeypatch, capsys):
    def interrupt_run(*arguments):
        raise KeyboardInterrupt

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", list(sys.path))
    monkeypatch.setattr(sys, "argv", ["", "run", "--engine=in-process", "--output", "my run"])
    monkeypatch.setattr("orbital_rebalancer.cli.main.SINGLE_THREAD_ENVIRONMENT", {})
    monkeypatch.setattr("orbital_rebalancer.runs.run.run_scenario", interrupt_run)
    with pytest.raises(SystemExit) as exit_info:
        main()
    assert exit_info.value.code == 130
    assert capsys.readouterr().err.splitlines()[-2:] == [
        "To continue: orbital-rebalancer resume 'my run'",
        "stopped: interrupted by a signal",
    ]


def test_encoding_error_of_a_csv_file_names_the_excel_file_type(tmp_path):
    (path := tmp_path / "manifest.csv").write_text("label\nÄcker\n", encoding="cp1252")
    with pytest.raises(InputError, match='Excel calls "CSV UTF-8"'):
        read_text(path)


@pytest.mark.parametrize(("name", "lists_variants"), [("splitmesh", True), ("fedbuff", False)])
def test_compare_lists_the_variants_only_for_an_unknown_name(name, lists_variants, tmp_path):
    (path := tmp_path / "job.toml").write_text("ground.tiles_per_s = 100\nvariants.a.seed = 1\n")
    with pytest.raises(InputError) as error_info:
        _apply_name(load_scenario(path), name)
    assert ("The variants are" in str(error_info.value)) == lists_variants


def test_summary_names_only_the_first_silent_satellites():
    fields = select_summary_fields({"silent_satellites": [f"sat{index}" for index in range(1100)]})
    assert fields["silent_satellites"].endswith("sat8, sat9 and 1,090 more")
