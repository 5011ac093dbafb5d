"""Open bug: on a slow downlink, the forecast delivers the final checkpoints a pass too early."""

from known_issues.support import guard_setup, mark_known_issue
from planning.test_gap_energy import measure_energy_ratio


@mark_known_issue("count_final_bits assumes that the first of three checkpoints has been sent")
def test_forecast_includes_the_gap_after_a_pass_that_is_too_short(tmp_path):
    with guard_setup():
        energy_ratio = measure_energy_ratio(tmp_path, first_pass_s=65, downlink_bps=1e5)
    assert energy_ratio > 0.5
