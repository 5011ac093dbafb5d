"""Ctrl-C during the command's imports is reported like any other."""

import json
import subprocess
import sys

import pytest

pytestmark = pytest.mark.processes

PROGRAM = """
import runpy, signal, sys

def interrupt_import(event, arguments):
    if event == "import" and arguments[0] == "typer":
        signal.raise_signal(signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(interrupt_import)
runpy.run_module("orbital_rebalancer", run_name="__main__")
"""


def test_interrupt_during_imports_prints_no_traceback():
    command = [sys.executable, "-c", PROGRAM, "validate", "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (130, "stopped: interrupted by a signal\n")
    assert json.loads(result.stdout)["exit_status"] == 130
