"""Stock ResNet-18 models. They need: pip install torchvision timm"""

import timm
import torchvision
from torch import nn


def build_untrained(class_count: int) -> nn.Module:
    """torchvision's ResNet-18 for RGB tiles, with random weights."""
    return torchvision.models.resnet18(num_classes=class_count)


def build_pretrained(class_count: int, band_count: int) -> nn.Module:
    """timm's ResNet-18 with a new classifier. The first call downloads its ImageNet weights."""
    return timm.create_model(
        "resnet18.a1_in1k", pretrained=True, num_classes=class_count, in_chans=band_count
    )
