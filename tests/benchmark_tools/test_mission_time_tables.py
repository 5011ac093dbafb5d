import re
import subprocess
import sys

import pytest
from support.paths import REPOSITORY_ROOT

BENCHMARK_DIRECTORY = REPOSITORY_ROOT / "benchmarks" / "mission_time"


@pytest.mark.processes
def test_documented_tables_follow_from_the_published_results():
    command = [
        sys.executable,
        BENCHMARK_DIRECTORY,
        "tables",
        BENCHMARK_DIRECTORY / "results" / "current.csv",
    ]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    page = (REPOSITORY_ROOT / "docs" / "benchmarks.md").read_text()
    tables = re.findall(r"(?:^\|.*\n)+", output, re.MULTILINE)
    assert len(tables) == 6
    assert [table for table in tables if f"\n\n{table}\n" not in page] == []
