"""The built-in models conv_net and conv_net_bn: five 3x3 convolutions and a linear classifier."""

from collections.abc import Callable

import torch
from torch import nn

STAGES = ((16, True), (32, False), (32, True), (64, True), (64, False))
"""Each convolution's output channel count, and whether 2x2 max pooling follows it."""
OUTPUT_WEIGHT_SCALE = 0.5
"""The classifier's initial weights, relative to He initialization."""


class ChannelAffine(nn.Module):
    """The trainable scale and bias of BatchNorm2d, without the normalization."""

    def __init__(self, channel_count: int) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.ones(channel_count))
        self.bias = nn.Parameter(torch.zeros(channel_count))

    def forward(self, values: torch.Tensor) -> torch.Tensor:
        # With a mean of 0 and var + eps = 1, the fused kernel is faster than a broadcast product.
        means, variances = torch.zeros_like(self.bias), torch.full_like(self.bias, 0.5)
        return nn.functional.batch_norm(values, means, variances, self.weight, self.bias, eps=0.5)


class ConvNet(nn.Module):
    """Accepts any tile size: pooling rounds up, and the classifier reads the mean position."""

    def __init__(
        self, class_count: int, band_count: int, build_norm: Callable[[int], nn.Module]
    ) -> None:
        super().__init__()
        self.convolutions, self.norms = nn.ModuleList(), nn.ModuleList()
        input_count = band_count
        for channel_count, _ in STAGES:
            convolution = nn.Conv2d(input_count, channel_count, 3, padding=1, bias=False)
            nn.init.kaiming_normal_(convolution.weight)
            self.convolutions.append(convolution)
            self.norms.append(build_norm(channel_count))
            input_count = channel_count
        self.output = nn.Linear(input_count, class_count)
        nn.init.normal_(self.output.weight, std=OUTPUT_WEIGHT_SCALE * (2 / input_count) ** 0.5)
        nn.init.zeros_(self.output.bias)

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        values = images.contiguous(memory_format=torch.channels_last)
        for convolution, norm, (_, has_pooling) in zip(
            self.convolutions, self.norms, STAGES, strict=True
        ):
            values = norm(convolution(values))
            if has_pooling:
                values = nn.functional.max_pool2d(values, 2, ceil_mode=True)
            values = values.relu()
        logits: torch.Tensor = self.output(values.mean((2, 3)))
        return logits


def build_conv_net(class_count: int, band_count: int) -> ConvNet:
    """The factory of training.model = "conv_net"."""
    return ConvNet(class_count, band_count, ChannelAffine)


def build_conv_net_bn(class_count: int, band_count: int) -> ConvNet:
    """The factory of training.model = "conv_net_bn"."""
    return ConvNet(class_count, band_count, nn.BatchNorm2d)
