"""ResNet-18 with pretrained weights, without timm. It needs: pip install huggingface_hub"""

import torch
from huggingface_hub import hf_hub_download
from safetensors.torch import load_file
from torch import nn


class Block(nn.Module):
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

    def forward(self, values: torch.Tensor) -> torch.Tensor:
        residual = self.bn2(self.conv2(self.bn1(self.conv1(values)).relu()))
        return torch.relu(residual + self.downsample(values))


class ResNet18(nn.Module):
    def __init__(self, class_count: int) -> None:
        super().__init__()
        self.conv1, self.bn1 = nn.Conv2d(3, 64, 7, 2, 3, bias=False), nn.BatchNorm2d(64)
        self.layer1, self.layer2, self.layer3, self.layer4 = (
            nn.Sequential(Block(input_count, output_count), Block(output_count, output_count))
            for input_count, output_count in ((64, 64), (64, 128), (128, 256), (256, 512))
        )
        self.fc = nn.Linear(512, class_count)

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        values = nn.functional.max_pool2d(self.bn1(self.conv1(images)).relu(), 3, 2, 1)
        values = self.layer4(self.layer3(self.layer2(self.layer1(values))))
        logits: torch.Tensor = self.fc(values.mean((2, 3)))
        return logits


def build_pretrained(class_count: int) -> nn.Module:
    """The ImageNet weights of timm/resnet18.a1_in1k, with a new classifier."""
    model = ResNet18(class_count)
    tensors = load_file(hf_hub_download("timm/resnet18.a1_in1k", "model.safetensors"))
    model.load_state_dict(tensors | model.fc.state_dict(prefix="fc."))
    return model
