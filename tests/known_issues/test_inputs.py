"""Open bugs in reading images."""

import numpy as np
import tifffile
from support.known_issues import is_refused, mark_known_issue

from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.scenario.loader import load_scenario


@mark_known_issue("a class in a larger unit has the values of a dark class")
def test_float_classes_in_different_units_are_refused(tmp_path):
    for index in range(20):
        pixels = np.random.default_rng(index).uniform(200, 3000, (32, 32)).astype(np.float32)
        (directory := tmp_path / "AB"[index % 2]).mkdir(exist_ok=True)
        tifffile.imwrite(directory / f"{index}.tif", pixels / (10_000 if index % 2 else 1))
    assert is_refused(load_dataset, load_scenario(None, {"data.source": str(tmp_path)}))
