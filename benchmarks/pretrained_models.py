"""ResNet-18 with the ImageNet weights of timm/resnet18.a1_in1k. It needs huggingface_hub.

The layers are defined here, because timm imports torchvision, whose builds on PyPI do not load
beside a CPU build of PyTorch.
"""

import functools
from collections import OrderedDict

import torch
from huggingface_hub import hf_hub_download
from safetensors.torch import load_file
from torch import nn

STAGE_WIDTHS = (64, 128, 256, 512)


class ResidualBlock(nn.Module):
    def __init__(self, input_count: int, output_count: int) -> None:
        super().__init__()
        stride = output_count // input_count
        self.conv1 = nn.Conv2d(input_count, output_count, 3, stride, 1, bias=False)
        self.bn1 = nn.BatchNorm2d(output_count)
        self.conv2 = nn.Conv2d(output_count, output_count, 3, 1, 1, bias=False)
        self.bn2 = nn.BatchNorm2d(output_count)
        self.downsample = nn.Sequential()
        if stride > 1:
            self.downsample.append(nn.Conv2d(input_count, output_count, 1, stride, bias=False))
            self.downsample.append(nn.BatchNorm2d(output_count))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        outputs = self.bn2(self.conv2(self.bn1(self.conv1(inputs)).relu()))
        return (outputs + self.downsample(inputs)).relu()


@functools.cache
def download_weights() -> str:
    return hf_hub_download("timm/resnet18.a1_in1k", "model.safetensors")


def build_resnet18(class_count: int, stage_count: int = len(STAGE_WIDTHS)) -> nn.Module:
    """Return the first stage_count stages with a new classifier. Every parameter is trainable."""
    width = STAGE_WIDTHS[0]
    layers = OrderedDict(
        conv1=nn.Conv2d(3, width, 7, 2, 3, bias=False),
        bn1=nn.BatchNorm2d(width),
        activation=nn.ReLU(),
        pool=nn.MaxPool2d(3, 2, 1),
    )
    for number, next_width in enumerate(STAGE_WIDTHS[:stage_count], start=1):
        blocks = ResidualBlock(width, next_width), ResidualBlock(next_width, next_width)
        layers[f"layer{number}"], width = nn.Sequential(*blocks), next_width
    model = nn.Sequential(layers)
    weights = load_file(download_weights())
    model.load_state_dict({name: weights[name] for name in model.state_dict()})
    model.add_module("mean", nn.Sequential(nn.AdaptiveAvgPool2d(1), nn.Flatten()))
    model.add_module("fc", nn.Linear(width, class_count))
    return model


def build_truncated_resnet18(class_count: int) -> nn.Module:
    """Return the first two stages, whose 0.7 million parameters train in minutes on one core."""
    return build_resnet18(class_count, stage_count=2)
