"""Reads the settings that a run directory has stored."""

from typing import Any

from orbital_rebalancer.jobs.fingerprint import describe_settings
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.stored import read_stored_scenario


def read_accepted_settings(directory: RunDirectory) -> dict[str, Any]:
    """Return the settings of run.json. scenario.toml supplies the keys that it lacks."""
    settings = describe_settings(read_stored_scenario(directory.scenario))
    return settings | read_identity(directory).description.settings
