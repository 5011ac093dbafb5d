"""The policy, model and images of the jobs in features.py. Each job gets a copy of this file."""

import json
from pathlib import Path

import numpy as np

from orbital_rebalancer.planning.demand import Demand

CLASS_COUNT = 5


def rotate_tiles(context):
    """Keep tiles moving: each satellite requests one class, and offers a part of the others."""
    held_counts = context.held_counts
    satellites, classes = np.indices(held_counts.shape)
    is_requested = (satellites + context.round_count // 3) % held_counts.shape[1] == classes
    offer_counts = ~is_requested * ((held_counts + 6) // 8)
    return Demand.from_counts(held_counts, 20 * is_requested, offer_counts)


def build_pretrained(class_count):
    """Weights from NumPy are equal for every seed of PyTorch, so they count as loaded."""
    import torch
    from torch import nn

    convolutions = [nn.Conv2d(3, 8, 3, padding=1), nn.Conv2d(8, 24, 3, stride=2, padding=1)]
    rng = np.random.default_rng(0)
    for layer in convolutions:
        weights = rng.normal(0, (2 / layer.weight[0].numel()) ** 0.5, tuple(layer.weight.shape))
        layer.weight.data = torch.tensor(weights, dtype=torch.float32)
    return nn.Sequential(
        convolutions[0].requires_grad_(False), nn.ReLU(), convolutions[1], nn.BatchNorm2d(24),
        nn.ReLU(), nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(24, class_count),
    )  # fmt: skip


def render_image(index, label):
    """Return noisy stripes, whose frequency and color depend on label."""
    rng = np.random.default_rng(index)
    stripes = np.sin(np.arange(20) * (0.3 + 0.4 * label) + rng.uniform(0, 6))[:, None, None]
    color = np.cos(label * np.array([1, 2, 3])) / 2 + rng.normal(0, 0.3, 3)
    return (128 + 25 * (stripes + color + rng.normal(0, 1, (20, 20, 3)))).clip(0, 255).astype("u1")


def load_images():
    for row in json.loads(Path(__file__).with_name("rows.json").read_text()):
        image = render_image(row.pop("index"), int(row["label"]))
        yield row | {"image": image}
