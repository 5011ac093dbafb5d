"""Builds the model that training.model names."""

from importlib.util import find_spec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.global_random import bind_random_states, import_seeded_object
from orbital_rebalancer.training.models.mlp import DenseEncoder
from orbital_rebalancer.training.models.model import Model
from orbital_rebalancer.training.models.network import Encoder, Network
from orbital_rebalancer.training.models.patch_cnn import PatchEncoder

NUMPY_ENCODERS: dict[str, type[Encoder]] = {"patch_cnn": PatchEncoder, "mlp": DenseEncoder}
PYTORCH_FACTORIES = {
    "conv_net": "orbital_rebalancer.training.pytorch.conv_net:build_conv_net",
    "conv_net_bn": "orbital_rebalancer.training.pytorch.conv_net:build_conv_net_bn",
}


def build_model(name: str, spec: TileSpec, batch_size: int, is_legacy: bool = False) -> Model:
    """Return a built-in model, or the PyTorch module of the factory package.module:name.

    is_legacy selects the flat vector of a run that began before format version 4.
    """
    if name in NUMPY_ENCODERS:
        return Network(NUMPY_ENCODERS[name], spec, batch_size)
    if find_spec("torch") is None:
        raise InputError(
            f"training.model = {name!r} needs PyTorch, which is not installed. Install the "
            'optional extra: pip install ".[torch]" in the source directory.'
        )
    from orbital_rebalancer.training.pytorch.model import TorchModel

    factory = import_seeded_object(PYTORCH_FACTORIES.get(name, name), "training.model")
    return TorchModel(name, bind_random_states(factory), spec, is_legacy)
