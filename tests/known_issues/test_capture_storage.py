"""Captures can take the storage of tiles that are missing."""

import subprocess
import sys

from known_issues.support import mark_known_issue


@mark_known_issue("a full store has no room for the restoration of its missing tiles")
def test_full_store_gets_its_missing_tiles_back():
    command = [sys.executable, "-m", "orbital_rebalancer.simulation", "--seeds", "12000139"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert "tiles are not restored" not in process.stdout + process.stderr
