import numpy as np
import pytest
from support.rounds import SPEC

from orbital_rebalancer.training.models.weight_signatures import (
    find_changed_tensor,
    summarize_signatures,
)

torch = pytest.importorskip("torch")
TorchModel = pytest.importorskip("orbital_rebalancer.training.pytorch.model").TorchModel

TABLE = torch.arange(1000.0).sin()


def compute_signatures(value, storage="buffer"):
    def build_module():
        module = torch.nn.Sequential(torch.nn.Flatten(), torch.nn.Linear(128, 3))
        if storage == "buffer":
            module.register_buffer("table", value)
        else:
            module.table = value.numpy() if storage == "array" else value
        return module

    return TorchModel("test", build_module, SPEC).weight_signatures


@pytest.mark.parametrize("storage", ["buffer", "attribute", "array"])
def test_signatures_ignore_only_rounding_errors(storage):
    stored = compute_signatures(TABLE, storage)
    rounded = compute_signatures(TABLE.nextafter(torch.tensor(2.0)), storage)
    assert find_changed_tensor(stored, rounded) is None
    assert summarize_signatures(stored) == summarize_signatures(rounded)
    edited = TABLE.index_fill(0, torch.tensor(7), 0)
    for value in (1.01 * TABLE, -TABLE, TABLE.flip(0), 0 * TABLE, edited):
        current = compute_signatures(value, storage)
        assert find_changed_tensor(stored, current).endswith("table")
        assert summarize_signatures(stored) != summarize_signatures(current)


@pytest.mark.parametrize(
    "value",
    [
        torch.ones(1, 3)[:, 0],
        torch.tensor([1, -torch.inf]),
        torch.tensor(True),
        TABLE.bfloat16(),
        TABLE * 1j,
    ],
)
def test_every_kind_of_buffer_has_a_signature(value):
    assert np.isfinite(compute_signatures(value)["table"]).all()
