"""Both engines give equal results on generated jobs. $ENGINE_SEED_COUNT selects further seeds."""

import json
import os
from random import Random

import pytest
from support.engines import select_results
from support.launchers import SATELLITE_COUNT, SCENARIO, build_options, write_faults

from orbital_rebalancer.base.engines import ENGINES
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS, RATE_FAULT_KINDS

HORIZON_S = 300
USER_ALGORITHM = {"training.algorithm": "stateful_algorithm:algorithm"}
MODES = [
    USER_ALGORITHM,
    USER_ALGORITHM | {"training.aggregator": "orbit"},
    {"training.algorithm": "scaffold", "training.aggregator": "orbit"},
    {"training.algorithm": "shampoo", "training.aggregator": "auto", "planner.policy": "planned"},
    {"training.algorithm": "fedbuff", "training.same_pass_return": "true"},
    {"planner.policy": "downlink", "ground.tiles_per_s": 5},
]
CHOICES = {
    "planner.policy": ["none", "full"],
    "training.objective": ["time", "accuracy"],
    "training.model": ["mlp", "patch_cnn"],
    "data.skew": ["shards", "dirichlet", "hot_spot"],
    "data.tiles_per_satellite": [40, 150],
    "data.tile_bytes": [1e6, 2e7],
    "ground.archive": ["true", "false"],
    "ground.terminal_count": [1, 3],
    "faults.satellite_outage_share": [0, 0, 0.1],
    "faults.contact_failure_share": [0, 0, 0.1],
}
FAULT_KINDS = ["crash", "pause", "partition", "link_drop", *DISK_FAULT_KINDS, *RATE_FAULT_KINDS]


def generate_fault_row(rng):
    kind, time_s = rng.choice(FAULT_KINDS), rng.uniform(0, 0.7 * HORIZON_S)
    satellites = rng.sample(
        range(SATELLITE_COUNT), 2 if kind == "link_drop" else rng.choice([1, 4])
    )
    targets = ";".join(f"sat{satellite}" for satellite in satellites)
    factor = rng.choice([0.2, 0.6]) if kind in RATE_FAULT_KINDS else ""
    return f"{time_s},{kind},{targets},{rng.uniform(5, 80)},{factor}"


def write_scenario(directory, seed):
    """Return the path of a scenario with the fleet of SCENARIO, and the options of its job."""
    rng, path = Random(seed), directory / "scenario.toml"
    path.write_text(SCENARIO.read_text().partition("[training]")[0])
    settings = {key: rng.choice(values) for key, values in CHOICES.items()}
    settings |= {"seed": seed, "training.horizon_s": HORIZON_S, "cluster.failure_timeout_s": 30}
    settings |= {"import_directories": json.dumps([str(SCENARIO.parent)])}
    settings |= MODES[seed % len(MODES)]
    if "ground.tiles_per_s" not in settings:
        settings |= {"training.tiles_per_s": 4, "training.samples_per_round": 64}
    rows = [generate_fault_row(rng) for _ in range(4)]
    return path, build_options(settings | write_faults(directory / "faults.csv", rows))


@pytest.mark.parametrize("seed", range(int(os.environ.get("ENGINE_SEED_COUNT", len(MODES)))))
def test_engines_agree_on_a_generated_job(start_launcher, tmp_path, seed):
    path, options = write_scenario(tmp_path, seed)
    results = []
    for engine in ENGINES:
        directory = tmp_path / engine
        arguments = "run", path, "--engine", engine, "--output", directory, *options
        launcher = start_launcher(directory, *arguments)
        output, _ = launcher.process.communicate()
        assert launcher.process.returncode in (0, 3, 4), launcher.read_stderr()
        summary = json.loads(output)
        assert (summary["violations"], summary["unscheduled_fault_count"]) == ([], 0)
        assert summary["fault_count"] > 0
        results.append((select_results(summary), (directory / "transfers.csv").read_text()))
    assert results[0] == results[1]
