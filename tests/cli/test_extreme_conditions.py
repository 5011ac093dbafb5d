"""Extreme values and a lost terminal or cache give a clear result, and no traceback."""

import os
import pty
import shutil
import subprocess
import sys

import pytest
from support.commands import run_command

from orbital_rebalancer.base.errors import InputError, ResourceError, translate_file_errors
from orbital_rebalancer.experiments.seeds import apply_seed, parse_seeds
from orbital_rebalancer.jobs import output_files
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario


@pytest.mark.processes
@pytest.mark.parametrize("start_time", ["0001-01-01T00:00:00+05:00", "9999-12-31T23:00:00-05:00"])
def test_start_time_outside_the_utc_range_is_refused(start_time):
    option = f"constellation.start_time={start_time}"
    error = run_command("validate", "--set", option, exit_status=2).stderr
    assert "constellation.start_time" in error
    assert "year from 1 to 9999" in error


def test_seed_that_moves_the_start_past_the_last_year_is_refused():
    overrides = {"constellation.start_time": "9999-12-31T23:59:59Z"}
    with pytest.raises(InputError, match=r"constellation\.start_time: seed 1"):
        apply_seed(apply_overrides(load_scenario(), overrides), 1, True)


@pytest.mark.parametrize("seeds", [3, None, ["one"]])
def test_seeds_of_a_wrong_type_are_refused(seeds):
    with pytest.raises(InputError, match="expected an iterable of integers"):
        parse_seeds(seeds)


def test_failed_allocation_is_a_resource_error():
    with pytest.raises(ResourceError, match="out of memory"), translate_file_errors():
        bytes(2**60)


@pytest.mark.processes
def test_closed_terminal_keeps_the_exit_status():
    program = """
import sys
from orbital_rebalancer.cli.output import configure_standard_streams, print_message
configure_standard_streams()
print("started")
sys.stdin.read()
print_message("progress")
print("summary", end="")
sys.exit(3)
"""
    controller, terminal = pty.openpty()
    streams = {"stdin": subprocess.PIPE, "stdout": terminal, "stderr": terminal}
    with subprocess.Popen([sys.executable, "-c", program], **streams) as process:
        os.close(terminal)
        assert os.read(controller, 7) == b"started"
        os.close(controller)
    assert process.returncode == 3


def test_only_edited_results_are_kept_after_the_cache_is_deleted(tmp_path, monkeypatch):
    try:
        os.setxattr(tmp_path, "user.test", b"1")
    except OSError:
        pytest.skip("the file system has no extended attributes")
    monkeypatch.setattr(output_files, "get_cache_directory", lambda: tmp_path / "cache")
    paths = [tmp_path / "unedited.csv", tmp_path / "edited.csv"]

    def write_results(text):
        for path in paths:
            with output_files.write_result(path) as temporary_path:
                temporary_path.write_text(text)

    write_results("first")
    paths[1].write_text("an edit")
    shutil.rmtree(tmp_path / "cache")
    write_results("second")
    assert [path.name for path in tmp_path.glob("previous-*")] == ["previous-1-edited.csv"]
