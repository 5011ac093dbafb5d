"""Three PyTorch classifiers on which no setting was tuned."""

import torch
from torch import nn


def _build_separable_block(input_count: int, output_count: int, stride: int) -> nn.Module:
    return nn.Sequential(
        nn.Conv2d(input_count, input_count, 3, stride, 1, groups=input_count, bias=False),
        nn.BatchNorm2d(input_count),
        nn.Conv2d(input_count, output_count, 1, bias=False),
        nn.BatchNorm2d(output_count),
        nn.Hardswish(),
    )


def build_separable(class_count: int, band_count: int) -> nn.Module:
    """Depthwise separable convolutions with BatchNorm."""
    return nn.Sequential(
        nn.Conv2d(band_count, 32, 3, 2, 1, bias=False),
        nn.BatchNorm2d(32),
        nn.ReLU(),
        _build_separable_block(32, 64, 2),
        _build_separable_block(64, 96, 1),
        _build_separable_block(96, 128, 2),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(128, class_count),
    )


class Attention(nn.Module):
    """A convolutional stem and two standard transformer layers."""

    def __init__(self, class_count: int, band_count: int) -> None:
        super().__init__()
        self.stem = nn.Sequential(nn.Conv2d(band_count, 64, 3, 2, 1), nn.ReLU(), nn.MaxPool2d(2))
        self.layers = nn.Sequential(
            *(nn.TransformerEncoderLayer(64, 4, 96, 0.0, batch_first=True) for _ in range(2))
        )
        self.output = nn.Linear(64, class_count)

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        logits: torch.Tensor = self.output(self.layers(self.stem(images).flatten(2).mT).mean(1))
        return logits


def build_dense_head(class_count: int, band_count: int, tile_size: int) -> nn.Module:
    """Two convolutions and a dense head with dropout, as in LeNet."""
    return nn.Sequential(
        nn.Conv2d(band_count, 16, 5, padding=2),
        nn.ReLU(),
        nn.MaxPool2d(2),
        nn.Conv2d(16, 32, 3, padding=1),
        nn.ReLU(),
        nn.MaxPool2d(2),
        nn.Flatten(),
        nn.Linear(32 * (tile_size // 4) ** 2, 64),
        nn.ReLU(),
        nn.Dropout(0.1),
        nn.Linear(64, class_count),
    )
