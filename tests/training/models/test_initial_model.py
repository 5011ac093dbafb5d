import sys
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.models.export import save_model
from orbital_rebalancer.training.models.initial_model import list_warm_start_notices
from orbital_rebalancer.training.trainer import build_trainer

SPEC = TileSpec(("a", "b", "c"), 8, 2, (90.0, 120.0), (40.0, 60.0))


def export_initial_tensors(path=None, spec=SPEC, model="patch_cnn", seed=0):
    overrides = {"training.model": model} | ({"training.initial_model": str(path)} if path else {})
    trainer = build_trainer(load_scenario(None, overrides), spec)
    assert trainer.model.layout.is_pretrained == bool(path)
    return trainer.export_tensors(trainer.initialize(seed))


@pytest.fixture
def stored(tmp_path):
    tensors = {name: tensor + 0.5 for name, tensor in export_initial_tensors(seed=7).items()}
    save_model(tmp_path / "model.safetensors", tensors, "patch_cnn", SPEC)
    return tensors


def test_a_file_or_its_run_directory_is_version_0(stored, tmp_path):
    for path in (tmp_path, tmp_path / "model.safetensors"):
        np.testing.assert_equal(export_initial_tensors(path), stored)


def test_classifier_rows_follow_the_class_names(stored, tmp_path):
    spec = msgspec.structs.replace(SPEC, class_names=("c", "new", "a"))
    weight = export_initial_tensors(tmp_path, spec)["output.weight"]
    assert np.array_equal(weight[[0, 2]], stored["output.weight"][[2, 0]])
    assert np.array_equal(weight[1], export_initial_tensors(spec=spec)["output.weight"][1])


def test_whole_number_matches_its_name_with_decimals(stored, tmp_path):
    stored_spec = msgspec.structs.replace(SPEC, class_names=("0.0", "10.0", "2.0"))
    save_model(path := tmp_path / "model.safetensors", stored, "patch_cnn", stored_spec)
    spec = msgspec.structs.replace(SPEC, class_names=("0", "2", "10"))
    weight = export_initial_tensors(path, spec)["output.weight"]
    assert np.array_equal(weight, stored["output.weight"][[0, 2, 1]])
    assert list_warm_start_notices(path, spec) == []


def test_a_foreign_classifier_of_another_size_is_initialized_anew(stored, tmp_path):
    classifier = {"output.weight": np.ones((1000, 64)), "output.bias": np.ones(1000)}
    safetensors.numpy.save_file(stored | classifier, tmp_path / "foreign.safetensors")
    expected = stored | {name: export_initial_tensors()[name] for name in classifier}
    np.testing.assert_equal(export_initial_tensors(tmp_path / "foreign.safetensors"), expected)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"hidden.bias": None}, "'hidden.bias' is absent"),
        ({"hidden.bias": np.full(64, np.nan)}, "'hidden.bias' is not finite"),
        ({"hidden.bias": np.ones(1)}, r"'hidden.bias' has the shape \(1,\), expected \(64,\)"),
        ({"module.bias": np.ones(1)}, "no tensor 'module.bias'"),
    ],
)
def test_a_mismatch_names_the_tensor(stored, tmp_path, changes, message):
    tensors = {name: tensor for name, tensor in (stored | changes).items() if tensor is not None}
    safetensors.numpy.save_file(tensors, tmp_path / "model.safetensors")
    with pytest.raises(InputError, match=f"training.initial_model: .*{message}"):
        export_initial_tensors(tmp_path)


def test_a_file_of_another_format_is_named(tmp_path):
    (tmp_path / "weights.pth").write_bytes(b"PK\3\4 a pickled checkpoint")
    with pytest.raises(InputError, match=r"weights\.pth is not a safetensors file"):
        export_initial_tensors(tmp_path / "weights.pth")


def test_a_bfloat16_file_loads_tied_weights_and_all_buffers(tmp_path, monkeypatch):
    torch = pytest.importorskip("torch")
    from safetensors.torch import save_model as save_module

    def build_module():
        nn, tied = torch.nn, torch.nn.Linear(128, 128)
        module = nn.Sequential(nn.Flatten(), tied, tied, nn.BatchNorm1d(128), nn.Linear(128, 3))
        module.register_buffer("constant", torch.randn(4))
        return module

    monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=build_module))
    module = build_module()
    module[3].running_var.fill_(3)
    save_module(module.bfloat16(), tmp_path / "model.safetensors")
    expected = {name: tensor.float().numpy() for name, tensor in module.state_dict().items()}
    np.testing.assert_equal(export_initial_tensors(tmp_path, model="user_models:build"), expected)


def test_constant_buffers_load_as_load_state_dict_loads_them(tmp_path, monkeypatch):
    torch = pytest.importorskip("torch")

    class FrozenScale(torch.nn.Sequential):
        def __init__(self):
            super().__init__(torch.nn.Flatten(), torch.nn.Linear(128, 3))
            self.register_buffer("scale", torch.ones(1))

        def _load_from_state_dict(self, state, *arguments):
            state.pop("counter", None)
            super()._load_from_state_dict(state, *arguments)

    monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=FrozenScale))
    path = tmp_path / "model.safetensors"
    safetensors.numpy.save_file({"scale": np.float32([9]), "counter": np.array(1)}, path)
    assert export_initial_tensors(path, model="user_models:build")["scale"] == 9
    safetensors.numpy.save_file({"1.bias": np.zeros(3, np.float32)}, path)
    with pytest.raises(InputError, match="'scale' is absent"):
        export_initial_tensors(path, model="user_models:build")


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"class_names": ("a", "new")}, "no outputs for the classes new"),
        ({"tile_size": 16}, "data.tile_size = 8"),
        ({"bands": (1, 0)}, "data.bands = [0, 1]"),
        ({"pixel_mean": (90.0, 150.0)}, "another mean or deviation"),
    ],
)
def test_warm_start_on_other_inputs_has_a_notice(stored, tmp_path, changes, expected):
    path = tmp_path / "model.safetensors"
    assert list_warm_start_notices(path, SPEC) == []
    (notice,) = list_warm_start_notices(path, msgspec.structs.replace(SPEC, **changes))
    assert expected in notice
