import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
BENCHMARK_DIRECTORY = ROOT / "benchmarks" / "mission_time"


def test_documented_tables_follow_from_the_published_results():
    command = [sys.executable, BENCHMARK_DIRECTORY, "tables", BENCHMARK_DIRECTORY / "results"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    page, _wall_clock = (ROOT / "docs" / "benchmarks.md").read_text().split("\n## Wall-clock time")
    tables = re.findall(r"(?:^\|.*\n)+", page, re.MULTILINE)
    assert tables
    assert [table for table in tables if table not in output] == []
    assert "not run" not in page
