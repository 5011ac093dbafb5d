import numpy as np
from support.rounds import SPEC, draw_tiles
from torch import nn

from orbital_rebalancer.training.pytorch.model import TorchModel


def test_only_small_convolutions_receive_channels_last_inputs():
    is_contiguous = {}

    class RecordingConvolution(nn.Conv2d):
        def forward(self, values):
            is_contiguous[self.out_channels] = values.is_contiguous()
            return super().forward(values)

    def build_module(class_count, band_count):
        layers = RecordingConvolution(band_count, 200, 3, 4), RecordingConvolution(200, 700, 2)
        pooling = nn.AdaptiveAvgPool2d(1), nn.Flatten()
        return nn.Sequential(*layers, *pooling, nn.Linear(700, class_count))

    model = TorchModel("module", build_module, SPEC)
    model.compute_logits(draw_tiles(np.arange(16) % 3, np.random.default_rng(0)))
    assert is_contiguous == {200: False, 700: True}
