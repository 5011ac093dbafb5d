"""A damaged forecast or pilot in the cache is computed again."""

import re

from cli_runner import QUICK_OPTIONS, run_json_command


def test_changed_digits_in_the_cache_change_no_result(tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path / "cache"))
    options = ["run", *QUICK_OPTIONS, "--set=data.tile_size=8", "--check", "--output"]
    expected = run_json_command(*options, tmp_path / "first")
    patterns = {
        "forecast.json": rb'("mission_time_s":\d+\.)(\d)',
        "pilot.json": rb'("sample_count":\d+)(\d)',
    }
    damaged = {}
    for name, pattern in patterns.items():
        for path in tmp_path.glob(f"cache/entries/*/{name}"):
            content, count = re.subn(
                pattern, lambda m: m[1] + bytes([m[2][0] ^ 1]), path.read_bytes()
            )
            assert count
            path.unlink()
            path.write_bytes(content)
            damaged[path] = content
    assert {path.name for path in damaged} == patterns.keys()
    summary = run_json_command(*options, tmp_path / "second")
    for key in ("verdict", "model_sha256", "predicted_mission_time_s"):
        assert summary[key] == expected[key]
    assert all(path.read_bytes() != content for path, content in damaged.items())
