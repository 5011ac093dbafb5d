"""A PyTorch model. Train it with: orbital-rebalancer run examples/custom_model.toml"""

from torch import nn


def build_model(class_count: int, band_count: int) -> nn.Module:
    """Map normalized images[n, band_count, tile_size, tile_size] to logits[n, class_count]."""
    return nn.Sequential(
        nn.Conv2d(band_count, 32, kernel_size=2, stride=2),
        nn.ReLU(),
        nn.Conv2d(32, 64, kernel_size=3, stride=2, padding=1),
        nn.GroupNorm(4, 64),
        nn.ReLU(),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Dropout(0.1),
        nn.Linear(64, class_count),
    )
