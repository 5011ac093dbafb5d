"""A module's rare draws from its own generators follow the seed."""

import random
import sys
from types import ModuleType

import numpy as np
import pytest
from support.rounds import Fleet

from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe

torch = pytest.importorskip("torch")

SOURCE = """
GENERATOR, is_branch_taken, draws = {constructor}, False, []

class Model(torch.nn.Linear):
    def __init__(self):
        super().__init__(128, 3)
        self.generators = [{constructor}]
        self.constant = torch.Generator().manual_seed(7)

    def forward(self, images):
        self.constant.manual_seed(self.constant.initial_seed())
        seeds.append(self.constant.initial_seed())
        scale = torch.rand((), generator=self.constant)
        if is_branch_taken:
            draws.append(float({draw}))
            scale = scale * draws[-1]
        return scale * super().forward(images.flatten(1))
"""
DRAWS = {
    "np.random.default_rng()": "{}.random()",
    "np.random.RandomState()": "{}.normal()",
    "random.Random()": "{}.gauss()",
    "torch.Generator().manual_seed(random.SystemRandom().getrandbits(32))": (
        "torch.rand((), generator={})"
    ),
}
CASES = [
    (constructor, draw.format(name))
    for constructor, draw in DRAWS.items()
    for name in ("GENERATOR", "self.generators[0]")
]


@pytest.mark.parametrize(
    ("constructor", "draw"), [*CASES, ("None", "np.random.default_rng().random()")]
)
def test_rare_draws_follow_the_seed(monkeypatch, constructor, draw):
    def train_model():
        monkeypatch.setitem(sys.modules, "user_models", module := ModuleType("user_models"))
        vars(module).update(np=np, random=random, torch=torch, seeds=[])
        exec(SOURCE.format(constructor=constructor, draw=draw), vars(module))
        fleet = Fleet("user_models:Model")
        module.is_branch_taken, module.seeds = True, []
        result = fleet.run_round(build_recipe("fedavg", TrainingSettings(update_bits=64)))
        assert set(module.seeds) == {7}
        assert len(set(module.draws)) > len(fleet.tiles)
        return module.draws, result.parameters.tobytes()

    assert train_model() == train_model()


@pytest.mark.parametrize("package", ["user_package", ""], ids=["absolute", "relative"])
def test_generator_of_a_local_import_follows_the_seed(monkeypatch, tmp_path, package):
    (directory := tmp_path / "user_package").mkdir()
    (directory / "generators.py").write_text("import numpy\nRNG = numpy.random.default_rng()")
    source = SOURCE.format(constructor="None", draw="RNG.random()").replace(
        "if is_branch_taken:", f"from {package}.generators import RNG\n        if is_branch_taken:"
    )
    (directory / "models.py").write_text(f"import torch\nseeds = []\n{source}")
    monkeypatch.syspath_prepend(tmp_path)

    def collect_draws():
        fleet = Fleet("user_package.models:Model")
        (module := sys.modules["user_package.models"]).is_branch_taken = True
        fleet.run_round(build_recipe("fedavg", TrainingSettings(update_bits=64)))
        for suffix in ("", ".models", ".generators"):
            del sys.modules[f"user_package{suffix}"]
        return module.draws

    assert collect_draws() == collect_draws() != []
