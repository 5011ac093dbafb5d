import torch

from orbital_rebalancer.training.pytorch.conv_net import ChannelAffine


def test_channel_affine_has_the_values_and_gradients_of_a_scale_and_bias():
    torch.manual_seed(0)
    layer, values = ChannelAffine(5), torch.randn(3, 5, 2, 2, requires_grad=True)
    for parameter in layer.parameters():
        torch.nn.init.normal_(parameter)
    expected = values * layer.weight[:, None, None] + layer.bias[:, None, None]
    torch.testing.assert_close(
        *(
            (output, *torch.autograd.grad(output.square().sum(), [values, *layer.parameters()]))
            for output in (layer(values), expected)
        )
    )
