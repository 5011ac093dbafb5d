import pytest
from support.table_jobs import plan_scenario

pytestmark = pytest.mark.processes


def test_forecast_moves_no_tile_into_a_full_store(tmp_path):
    settings = {
        "constellation.planes": 4,
        "constellation.satellites_per_plane": 4,
        "constellation.altitude_km": 4000,
        "links.max_range_km": 9000,
        "links.terminal_count": 2,
        "ground.rate_bps": 5e6,
        "ground.uplink_rate_bps": 1e5,
        "ground.terminal_count": 1,
        "data.tiles_per_satellite": 4000,
        "data.tile_bytes": 2.7e7,
        "data.storage_bytes": 4000 * 2.7e7,
        "data.skew": "shards",
        "training.tiles_per_s": 5,
        "training.max_samples_per_round": 2048,
        "training.target_class_recall": 0.5,
    }
    assert plan_scenario(tmp_path, settings).moved_tile_count == 0
