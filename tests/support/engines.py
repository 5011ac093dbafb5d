"""Compares the results of the two engines."""

import json

from support.launchers import SCENARIO
from support.paths import REPOSITORY_ROOT

EXAMPLES = REPOSITORY_ROOT / "examples"
IMPORT_SETTINGS = {"import_directories": json.dumps([str(SCENARIO.parent), str(EXAMPLES)])}


def select_results(summary):
    return {
        key: value
        for key, value in summary.items()
        if "wall" not in key and key not in ("engine", "directory")
    }
