"""Keeps the training images of training.initial_model out of the held-out splits."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace
from safetensors import SafetensorError

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.schema import DataSettings, Scenario
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.training.export import read_metadata


def adopt_initial_split(scenario: Scenario) -> Scenario:
    """Set data.split_by_tile if the initial model was trained with it, on tiles of this form."""
    data, spec = scenario.data, _read_split_spec(scenario)
    if spec is None or not data.has_custom_tiles or not _has_same_tiles(spec, data):
        return scenario
    return replace(scenario, data=replace(data, split_by_tile=True))


def list_initial_split_notices(scenario: Scenario) -> list[str]:
    """Return a notice if the initial model has the split of its own tile_size and bands."""
    if (spec := _read_split_spec(scenario)) is None:
        return []
    if not _has_same_tiles(spec, scenario.data):
        return [
            "training.initial_model may have the split of its own data.tile_size and data.bands. "
            "If it was trained on this run's held-out images, that inflates the accuracies."
        ]
    if not scenario.data.split_by_tile:
        return []
    return [
        "training.initial_model was trained with data.split_by_tile = true, or by 0.3.0, so this "
        "run uses that split too."
    ]


def _read_split_spec(scenario: Scenario) -> TileSpec | None:
    """Return the initial model's spec, if its tile_size or bands determined its split."""
    if (path := get_input_paths(scenario).get("training.initial_model")) is None:
        return None
    with suppress(OSError, ValueError, SafetensorError):  # load_initial_model reports these.
        if (metadata := read_metadata(Path(path))) and not metadata.has_default_split:
            spec = metadata.spec
            data = replace(scenario.data, tile_size=spec.tile_size, bands=spec.bands)
            return spec if data.has_custom_tiles else None
    return None


def _has_same_tiles(spec: TileSpec, data: DataSettings) -> bool:
    all_bands = tuple(range(spec.band_count))
    has_same_bands = (spec.bands or all_bands) == (data.bands or all_bands)
    return spec.tile_size == data.tile_size and has_same_bands
