import numpy as np
import pytest

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.models.catalog import build_model

torch = pytest.importorskip("torch")
nn = torch.nn
from orbital_rebalancer.training.pytorch.model import TorchModel  # noqa: E402

SPEC = TileSpec(("a", "b", "c"), 8, 2, (90.0, 120.0), (40.0, 60.0))
TILES = np.random.default_rng(0).integers(0, 256, (5, SPEC.pixel_byte_count), np.uint8)
LABELS = np.arange(5) % 3
OFFSETS = np.zeros(3, np.float32)


def start_model(factory):
    model = TorchModel("test", factory, SPEC)
    model.parameters[:] = model.draw_parameters(np.random.default_rng(0))
    model.start_training(np.random.default_rng(0))
    return model


class MixedLayers(nn.Module):
    def __init__(self):
        super().__init__()
        self.output = nn.Linear(4, 3)
        self.strided = nn.Conv2d(2, 4, (3, 2), stride=2, padding=(1, 0))
        self.dilated = nn.Conv2d(4, 4, 3, dilation=2, padding="same", padding_mode="reflect")
        self.depthwise = nn.Conv2d(4, 4, 3, padding=1, groups=4)
        self.sequence_first = nn.Linear(4, 4)
        self.attention = nn.MultiheadAttention(4, 2)
        self.repeated = nn.Linear(4, 4)
        self.reused = nn.Linear(4, 4)
        self.frozen = nn.Linear(4, 4).requires_grad_(False)
        self.norm = nn.LayerNorm(4)

    def forward(self, images):
        values = self.depthwise(self.dilated(self.strided(images).relu_()))
        values = self.sequence_first(values.flatten(2).permute(2, 0, 1).contiguous()).relu_()
        values = self.attention(values, values, values)[0].mean(0)
        values = self.reused(self.repeated(self.repeated(values))) @ self.reused.weight
        return self.output(self.norm(self.frozen(values)))


def test_observed_inputs_and_output_gradients_multiply_to_the_gradient():
    model, products, tile_norms = start_model(MixedLayers), {}, []

    def observe(matrix, inputs, gradients):
        assert inputs.shape == (len(TILES), matrix.rows_per_tile, matrix.input_count)
        inputs = np.pad(inputs, ((0, 0), (0, 0), (0, 1)), constant_values=1)
        products[matrix] = np.einsum("tri,tro->io", inputs, gradients)
        tile_norms.append(np.abs(gradients).sum(axis=(1, 2)))

    gradient = model.compute_gradient(TILES, LABELS, OFFSETS, np.float32([2, 0, 1]), observe)
    rows = {matrix.name: matrix.rows_per_tile for matrix in products}
    assert rows == {"strided": 16, "dilated": 16, "sequence_first": 16, "output": 1}
    assert products.keys() == {matrix for matrix in model.layout.matrices if matrix.rows_per_tile}
    for matrix, product in products.items():
        np.testing.assert_allclose(product, matrix.read(gradient), atol=1e-4 * abs(product).max())
    assert all(np.array_equal(norms == 0, LABELS == 1) for norms in tile_norms)


def test_the_layout_covers_each_trainable_element_once():
    layout = start_model(MixedLayers).layout
    counts = np.zeros(layout.size, np.float32)
    for part in layout.trainable:
        part.write(counts, part.read(counts) + 1)
    expected = [
        np.full(parameter.numel(), parameter.requires_grad)
        for parameter in MixedLayers().parameters()
    ]
    assert np.array_equal(counts, np.concatenate(expected))
    assert layout.matrices[-1].name == "output"
    assert [vector.name for vector in layout.vectors] == ["norm.weight", "norm.bias"]


def test_class_weights_scale_each_tile_of_the_mean_loss():
    model, weights = start_model(MixedLayers), np.float32([2, 0.5, 1])
    model.compute_gradient(TILES, LABELS, OFFSETS, weights)
    logits = model.compute_logits(TILES)
    losses = np.log(np.exp(logits).sum(axis=1)) - logits[np.arange(5), LABELS]
    assert model.loss == pytest.approx((weights[LABELS] * losses).mean(), rel=1e-5)


@pytest.mark.parametrize(("name", "buffer_size"), [("conv_net", 0), ("conv_net_bn", 416)])
@pytest.mark.usefixtures("single_pass")
def test_conv_net_has_the_documented_size_and_the_operations_that_pytorch_counts(name, buffer_size):
    from torch.utils.flop_counter import FlopCounterMode

    spec = TileSpec(tuple("abcdefghij"), 16, 3, (90.0,) * 3, (40.0,) * 3)
    model = build_model(name, spec, 32)
    assert model.layout.size == 70_618 + buffer_size
    assert model.layout.has_batch_statistics == bool(buffer_size)
    model.start_training(np.random.default_rng(0))
    with FlopCounterMode(display=False) as counter:
        model.compute_gradient(np.zeros((5, 768), np.uint8), LABELS, np.zeros(10, np.float32))
    assert 5 * model.layout.sample_flops == counter.get_total_flops()


@pytest.mark.parametrize("tile_size", [4, 12])
def test_conv_net_bn_trains_on_one_tile_of_any_size(tile_size):
    model = build_model("conv_net_bn", TileSpec(("a", "b", "c"), tile_size, 1, (9.0,), (4.0,)), 1)
    model.start_training(np.random.default_rng(0))
    assert model.compute_gradient(np.ones((1, tile_size**2), np.uint8), LABELS[:1], OFFSETS).any()


def build_normalized_module():
    return nn.Sequential(nn.Flatten(), nn.BatchNorm1d(128), nn.Linear(128, 3))


def test_the_first_batch_replaces_the_running_statistics_and_one_tile_keeps_them():
    model = start_model(build_normalized_module)
    model.compute_gradient(TILES, LABELS, OFFSETS)
    assert model.compute_gradient(TILES[:1], LABELS[:1], OFFSETS).any()
    images = (SPEC.to_images(TILES) - np.array(SPEC.pixel_mean)) / SPEC.pixel_scale
    pixels = images.transpose(0, 3, 1, 2).reshape(5, -1)
    mean, variance = (buffer.read(model.parameters) for buffer in model.layout.buffers)
    np.testing.assert_allclose(mean, pixels.mean(axis=0), atol=1e-5)
    np.testing.assert_allclose(variance, pixels.var(axis=0, ddof=1), atol=1e-5)


def test_a_negative_variance_gives_finite_logits():
    model = start_model(build_normalized_module)
    model.layout.buffers[1].read(model.parameters)[0] = -0.01
    assert np.isfinite(model.compute_logits(TILES)).all()


def build_instance_norm_module(tracks_statistics):
    norm = nn.InstanceNorm2d(2, affine=True, track_running_stats=tracks_statistics)
    return nn.Sequential(norm, nn.Flatten(), nn.Linear(128, 3))


@pytest.mark.parametrize("tracks_statistics", [False, True])
def test_instance_norm_normalizes_a_single_tile_as_in_a_batch(tracks_statistics):
    model = start_model(lambda: build_instance_norm_module(tracks_statistics))
    assert not model.layout.has_batch_statistics
    assert len(model.layout.buffers) == 2 * tracks_statistics
    expected = model.compute_gradient(TILES, LABELS, OFFSETS).copy()
    gradients = [
        model.compute_gradient(TILES[[index]], LABELS[[index]], OFFSETS).copy()
        for index in range(len(TILES))
    ]
    assert all(part.read(expected).any() for part in model.layout.trainable)
    np.testing.assert_allclose(np.mean(gradients, axis=0), expected, atol=1e-5)


def test_the_first_batch_replaces_the_running_statistics_of_instance_norm():
    model = start_model(lambda: build_instance_norm_module(True))
    model.compute_gradient(TILES, LABELS, OFFSETS)
    images = (SPEC.to_images(TILES) - np.array(SPEC.pixel_mean)) / SPEC.pixel_scale
    mean, variance = (buffer.read(model.parameters) for buffer in model.layout.buffers)
    np.testing.assert_allclose(mean, images.mean(axis=(0, 1, 2)), atol=1e-5)
    np.testing.assert_allclose(variance, images.var(axis=(1, 2), ddof=1).mean(axis=0), atol=1e-5)
    variance[0] = -0.01
    assert np.isfinite(model.compute_logits(TILES)).all()


class ReassignedBuffer(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("total", torch.zeros(1))

    def forward(self, values):
        if self.training:
            self.total = self.total + len(values)
        return values


def test_a_buffer_that_the_module_reassigns_stays_in_the_flat_vector():
    model = start_model(lambda: nn.Sequential(nn.Flatten(), ReassignedBuffer(), nn.Linear(128, 3)))
    for start in (10, 20):
        model.parameters[-1] = start
        model.compute_gradient(TILES, LABELS, OFFSETS)
        assert model.parameters[-1] == start + len(TILES)


@pytest.mark.parametrize("wrap", [nn.utils.spectral_norm, nn.utils.parametrizations.spectral_norm])
def test_spectral_norm_trains(wrap):
    model = start_model(lambda: nn.Sequential(nn.Flatten(), wrap(nn.Linear(128, 3))))
    start = model.parameters.copy()
    gradients = []
    for _ in range(2):
        model.parameters[:] = start
        model.parameters -= model.compute_gradient(TILES, LABELS, OFFSETS)
        gradients.append(model.compute_gradient(TILES, LABELS, OFFSETS).copy())
    assert gradients[0].any()
    assert np.array_equal(*gradients)


def test_only_a_factory_that_loads_weights_counts_as_pretrained():
    state = MixedLayers().state_dict()

    def load_weights():
        module = MixedLayers()
        module.load_state_dict(state)
        module.output.reset_parameters()
        return module

    def set_seed():
        torch.manual_seed(42)
        return MixedLayers()

    def set_seed_and_load_weights():
        torch.manual_seed(42)
        return load_weights()

    factories = (load_weights, set_seed_and_load_weights, set_seed, MixedLayers)
    assert [start_model(factory).layout.is_pretrained for factory in factories] == [
        True,
        True,
        False,
        False,
    ]
