"""The planner on a few generated small fleets, and the verdicts of that test."""

import importlib
import json
import subprocess
import sys

import pytest
from support.paths import REPOSITORY_ROOT

MODULE = "benchmarks.planner.monotonicity"


@pytest.mark.processes
@pytest.mark.parametrize(
    ("index", "resource"), [(11, "stations"), (11, "processor"), (37, "energy")]
)
def test_more_of_a_resource_does_not_delay_a_small_fleet(index, resource, tmp_path):
    options = ["--fleets", str(index), "--resources", resource, "--jobs", "1"]
    process = subprocess.run(
        [sys.executable, "-m", MODULE, tmp_path, *options],
        cwd=REPOSITORY_ROOT,
        capture_output=True,
        text=True,
    )
    assert process.returncode == 0, process.stdout + process.stderr
    assert "0 of 1 fleets failed" in process.stdout


@pytest.mark.parametrize(
    ("times_s", "expected_failures"),
    [
        ([100, 100, 240], []),
        ([100, 100, 260], ["1.53 times later"]),
        ([100, 100, None], ["times later", "seed 2: planned misses the target, and full reaches"]),
    ],
)
def test_fleet_fails_by_its_mean_or_a_missed_target(
    times_s, expected_failures, tmp_path, monkeypatch
):
    monkeypatch.syspath_prepend(REPOSITORY_ROOT)
    runs = {f"baseline/planned-{seed}": 100 for seed in range(3)}
    runs |= {f"energy/planned-{seed}": time_s for seed, time_s in enumerate(times_s)}
    for name, time_s in (runs | {"energy/none-2": None, "energy/full-2": 500}).items():
        (path := tmp_path / "0" / f"{name}.json").parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps({"reached_target": bool(time_s), "mission_time_s": time_s}))
    failures = importlib.import_module(MODULE).check_fleet(tmp_path, ["energy"], 0)
    for expected, failure in zip(expected_failures, failures, strict=True):
        assert expected in failure
