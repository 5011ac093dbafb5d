"""Tiny stand-ins for a pretrained backbone with a new classifier."""

import numpy as np
import torch
from torch import nn


def load_weights(module):
    """Values from NumPy are equal for every seed of PyTorch, so they count as loaded."""
    rng = np.random.default_rng(0)
    for parameter in module.parameters():
        if parameter.ndim > 1:
            values = rng.normal(0, (2 / parameter[0].numel()) ** 0.5, tuple(parameter.shape))
            parameter.data = torch.tensor(values, dtype=torch.float32)
    return module


def build_backbone(convolution_type=nn.Conv2d):
    return load_weights(
        nn.Sequential(
            nn.Conv2d(3, 8, 3, padding=1, bias=False),
            nn.ReLU(),
            nn.Conv2d(8, 16, 3, stride=2, padding=1, bias=False),
            nn.BatchNorm2d(16),
            nn.ReLU(inplace=True),
            convolution_type(16, 24, 3, padding=1, padding_mode="reflect"),
            nn.ReLU(inplace=True),
            nn.AdaptiveAvgPool2d(1),
            nn.Flatten(),
        )
    )


def build_model(class_count):
    return nn.Sequential(build_backbone(), nn.Dropout(0.1), nn.Linear(24, class_count))


def build_partly_frozen(class_count):
    model = build_model(class_count)
    model[0][0].requires_grad_(False)
    return model


def build_with_small_backbone(class_count):
    """Most weights and most matrices are new. The first layer is loaded and frozen."""
    backbone = load_weights(nn.Sequential(nn.Conv2d(3, 16, 3), nn.Conv2d(16, 16, 1)))
    backbone[0].requires_grad_(False)
    layers = nn.Conv2d(16, 16, 3), nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(16, 16)
    return nn.Sequential(backbone, *layers, nn.ReLU(), nn.Linear(16, class_count))


def build_with_loaded_head(class_count):
    return load_weights(build_model(class_count))


def build_with_added_class(class_count):
    model = build_model(class_count)
    model[2].weight.data[:-1] = load_weights(nn.Linear(24, class_count - 1)).weight.data
    return model


class FlipAveragingBackbone(nn.Sequential):
    def forward(self, images):
        features = super().forward(images)
        return features if self.training else (features + super().forward(images.flip(3))) / 2


def build_with_averaged_flips(class_count):
    return nn.Sequential(FlipAveragingBackbone(*build_backbone()), nn.Linear(24, class_count))


def build_with_small_features(class_count):
    model = build_model(class_count)
    model[0][5].weight.data *= 0.005
    model[0][5].bias.data.zero_()
    return model


def build_with_nonlinear_head(class_count):
    return nn.Sequential(build_model(class_count), nn.Softplus())


class SquaredConvolution(nn.Conv2d):
    def _conv_forward(self, values, weight, bias):
        return super()._conv_forward(values, weight.square(), bias)


def build_with_custom_convolution(class_count):
    return nn.Sequential(build_backbone(SquaredConvolution), nn.Linear(24, class_count))
