"""Which properties of its inputs a job's fingerprint covers."""

import shutil
import sys
from pathlib import Path

import pytest

from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.jobs import fingerprint
from orbital_rebalancer.jobs.fingerprint import Fingerprinter
from orbital_rebalancer.jobs.table_comments import remove_comments
from orbital_rebalancer.scenario.keys import get_keys
from orbital_rebalancer.scenario.loader import load_scenario

MODULES = {
    "own_package/__init__.py": "",
    "own_package/policy.py": "import numpy, yaml_absent\nfrom . import sibling\n",
    "own_package/sibling.py": "def compute_floor():\n    from own_namespace.inner import helper\n",
    "own_namespace/inner/helper.py": "from own_constants import FLOOR\nimport own_package.policy\n",
    "own_constants.py": "FLOOR = 1\n",
}


def get_fingerprint(overrides):
    return Fingerprinter().compute_fingerprint(load_scenario(None, overrides))


def test_fingerprint_follows_file_content_and_not_location_or_blank_lines(tmp_path):
    contents = {"a": b"x,1\ny,2", "b": b"\xef\xbb\xbfx,1\r\n\r\ny,2\r\n \r\n", "c": b"x,1y,2"}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    a, b, c = (get_fingerprint({"data.label_counts": tmp_path / name}) for name in "abc")
    assert a == b != c


def test_fingerprint_follows_images_behind_a_symbolic_link(tmp_path):
    for name in ("images", "forest"):
        (tmp_path / name).mkdir()
    (tmp_path / "images/forest").symlink_to(tmp_path / "forest")
    fingerprints = set()
    for content in (b"1", b"2"):
        (tmp_path / "forest/0.png").write_bytes(content)
        fingerprints.add(get_fingerprint({"data.source": tmp_path / "images"}))
    assert len(fingerprints) == 2


def test_fingerprint_follows_every_setting_and_default():
    assert get_fingerprint({"seed": 0}) == get_fingerprint({}) != get_fingerprint({"seed": 1})
    settings = Fingerprinter().describe_job(load_scenario()).settings
    assert get_keys().keys() - settings.keys() == {"import_directories", "input_files"}


@pytest.mark.parametrize("name", ["planning/planner.py", "scenario/builtin.toml"])
def test_fingerprint_follows_the_code_of_the_product(tmp_path, monkeypatch, name):
    original = get_fingerprint({})
    copy = shutil.copytree(fingerprint.PACKAGE_DIRECTORY, tmp_path / "package")
    monkeypatch.setattr(fingerprint, "PACKAGE_DIRECTORY", copy)
    assert get_fingerprint({}) == original
    (copy / name).write_text((copy / name).read_text() + "edited = 1\n")
    assert get_fingerprint({}) != original


@pytest.mark.parametrize("edited_name", MODULES)
def test_fingerprint_follows_user_modules_transitively(tmp_path, monkeypatch, edited_name):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", list(sys.path))
    for name, text in MODULES.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    fingerprints = []
    for addition in ("", "\n# a comment\n", "edited = 1\n"):
        (tmp_path / edited_name).write_text(MODULES[edited_name] + addition)
        fingerprints.append(get_fingerprint({"planner.policy": "own_package.policy:Policy"}))
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]
    assert "own_package" not in sys.modules


def test_a_package_installed_beside_the_users_code_counts_by_its_version(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    for name, text in {
        "deep_policy.py": "import target_library\nTOTAL = " + " + ".join(["1"] * 600),
        "target_library/__init__.py": "",
        "target_library-1.5.dist-info/METADATA": "Name: target-library\nVersion: 1.5\n",
        "target_library-1.5.dist-info/RECORD": "target_library/__init__.py,,\n",
    }.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    job = Fingerprinter().describe_job(load_scenario(None, {"planner.policy": "deep_policy:P"}))
    assert list(job.module_hashes) == ["deep_policy"]
    assert job.library_versions == {"target-library": "1.5"}


def test_lower_case_comment_is_removed_unless_a_stored_hash_includes_it():
    """A KVN comment is no part of an input's hash, in any letter case."""
    data = b"ccsds_omm_vers = 2.0\ncomment a note\nobject_name = A\n"
    arguments = "constellation.elements", Path("fleet.kvn"), data
    assert remove_comments(*arguments) == b"ccsds_omm_vers = 2.0\nobject_name = A\n"
    with select_readers(3):
        assert remove_comments(*arguments) == data
