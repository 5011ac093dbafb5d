"""The predicted energy of a job whose leader trains during a long gap between ground passes."""

import pytest

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes

SCENARIO = """
seed = 1
constellation = { contacts = "contacts.csv", sunlight = "sunlight.csv", period_s = 5730 }
data = { tiles_per_satellite = 300, tile_size = 8, skew = "iid" }
energy = { compute_w = 5, allowance_wh_per_orbit = 400 }

[training]
model = "mlp"
aggregator = "orbit"
model_bytes = 1e6
tiles_per_s = 20
samples_per_round = 64
target_accuracy = 0.33
horizon_s = 8000
"""


def measure_energy_ratio(directory, first_pass_s, downlink_bps, overrides=()):
    """Return the predicted over the measured energy_wh. The second pass starts at 1,000 s."""
    rows = ["source,target,start_s,end_s,rate_bps,reverse_rate_bps"]
    rows += [f"sat0,sat{index},0,9000,1e9,1e9" for index in (1, 2, 3)]
    rows += [f"gs0,sat0,{span},1e9,{downlink_bps}" for span in (f"0,{first_pass_s}", "1000,9000")]
    (directory / "contacts.csv").write_text("\n".join(rows))
    rows = ["satellite,start_s,end_s", *(f"sat{index},0,9000" for index in range(4))]
    (directory / "sunlight.csv").write_text("\n".join(rows))
    (directory / "scenario.toml").write_text(SCENARIO)
    scenario = orbital.load_scenario(directory / "scenario.toml", list(overrides))
    summary = orbital.run(scenario, output=directory / "run").summary
    assert summary["reached_target"]
    return orbital.plan(scenario).summary["energy_wh"] / summary["energy_wh"]


@pytest.mark.parametrize("min_participation", ["auto", 0.5])
def test_forecast_omits_the_rounds_that_a_leader_skips_in_a_gap(tmp_path, min_participation):
    overrides = [f"training.min_participation={min_participation}"]
    assert measure_energy_ratio(tmp_path, 10, 1e9, overrides) == pytest.approx(1, rel=0.25)


def test_forecast_includes_the_gap_after_a_pass_that_is_too_short(tmp_path):
    assert measure_energy_ratio(tmp_path, first_pass_s=65, downlink_bps=1e5) > 0.5
