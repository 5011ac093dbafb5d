"""Satellites import a module that the first start did not know, all at the same time."""

from importlib.util import spec_from_file_location
from unittest.mock import Mock

from orbital_rebalancer.jobs.code_server import _correct_spec


def test_module_that_another_process_stores_during_the_search_is_found(tmp_path):
    (path := tmp_path / "optimizer.py").touch()
    code = Mock(generated_paths=set(), absent_modules=())
    code.is_stored.side_effect = [False, True]
    code.find_module_path.return_value = None
    code.list_package_directories.return_value = []
    code.find_link.return_value = str(tmp_path / "link")
    spec = _correct_spec(code, "optimizer", spec_from_file_location("optimizer", path))
    assert spec is not None
    assert spec.origin == str(path)
