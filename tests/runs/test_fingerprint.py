import sys

from orbital_rebalancer.runs.fingerprint import compute_fingerprint
from orbital_rebalancer.scenario.loader import load_scenario


def get_fingerprint(overrides):
    return compute_fingerprint(load_scenario(None, overrides), {})


def test_fingerprint_follows_file_content_and_not_location(tmp_path):
    for name, text in {"a": "same", "b": "same", "c": "other"}.items():
        (tmp_path / name).write_text(text)
    a, b, c = (get_fingerprint({"data.label_counts": tmp_path / name}) for name in "abc")
    assert a == b != c


def test_fingerprint_follows_settings():
    assert get_fingerprint({"seed": 0}) == get_fingerprint({}) != get_fingerprint({"seed": 1})


def test_editing_a_policy_module_changes_the_fingerprint(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", list(sys.path))
    fingerprints = set()
    for text in ("floor = 1", "floor = 2"):
        (tmp_path / "edited_policy.py").write_text(text)
        fingerprints.add(get_fingerprint({"planner.policy": "edited_policy:Policy"}))
    assert len(fingerprints) == 2
