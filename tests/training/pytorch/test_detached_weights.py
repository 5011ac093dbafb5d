"""A parameter without a gradient keeps its value, as under PyTorch's optimizers."""

import numpy as np
import pytest

from orbital_rebalancer.records.tensor_files import decode_tensors
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS

pytestmark = pytest.mark.simulated

torch = pytest.importorskip("torch")
nn = torch.nn
DETACHED_LAYERS = ("without_grad", "detached", "discarded", "evaluation_only")


class PartlyDetachedModule(nn.Module):
    def __init__(self, class_count, band_count):
        super().__init__()
        rng = np.random.default_rng(0)
        for name in (*DETACHED_LAYERS, "stochastic", "zero_gradient"):
            self.add_module(name, layer := nn.Linear(band_count, 8))
            for parameter in layer.parameters():
                parameter.data = torch.tensor(rng.normal(0, 0.3, parameter.shape)).float()
        self.head = nn.Linear(8, class_count)

    def forward(self, images):
        means = images.mean((2, 3))
        with torch.no_grad():
            features = self.without_grad(means)
        features = features + self.detached(means).detach() + 0 * self.zero_gradient(means)
        self.discarded(means)
        if not self.training:
            features = features + self.evaluation_only(means)
        with torch.set_grad_enabled(self.training and bool(torch.rand(1) > 0.5)):  # 0.496 in seed 0
            branch = self.stochastic(means)
        return self.head(features + branch)


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_weight_decay_skips_only_the_layers_without_a_gradient(algorithm):
    settings = {
        "planner.policy": "none",
        "training.model": f"{__name__}:PartlyDetachedModule",
        "training.algorithm": algorithm,
        "training.weight_decay": 0.1,
    }
    cluster = InProcessCluster(job := build_custom_job(settings))
    cluster.run_until_epoch(4)
    initial = job.trainer.export_tensors(job.trainer.initialize(job.scenario.seed))
    trained = decode_tensors(cluster.tensors.files[cluster.leader.committed.files.model])
    changed_layers = {
        name.partition(".")[0]
        for name, tensor in trained.items()
        if not np.array_equal(tensor, initial[name])
    }
    assert changed_layers == {"head", "stochastic", "zero_gradient"}
