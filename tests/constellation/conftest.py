import pytest

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario


@pytest.fixture(scope="session")
def create_world():
    """Build the default scenario's world. Keywords are [constellation] keys."""

    def build_test_world(overrides=None, /, **settings):
        keys = {f"constellation.{key}": value for key, value in settings.items()}
        return build_world(apply_overrides(Scenario(), keys | (overrides or {})))

    return build_test_world


@pytest.fixture
def write_file(tmp_path):
    def write_text_file(name, text):
        path = tmp_path / name
        path.write_bytes(text.encode())
        return path

    return write_text_file
