"""The evaluated, trained and exported model are one, whatever state a module keeps."""

import copy
import random
import sys
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import safetensors.numpy
from support.rounds import SPEC, Fleet, draw_tiles

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.models.export import load_model, save_model
from orbital_rebalancer.training.recipes import build_recipe, list_recipes
from orbital_rebalancer.training.trainer import build_trainer

torch = pytest.importorskip("torch")
nn = torch.nn

MODEL_NAME = "user_models:build"
TILES = draw_tiles(np.arange(12) % 3, np.random.default_rng(1))
FEDAVG = build_recipe("fedavg", TrainingSettings(update_bits=64))


@pytest.fixture
def register_factory(monkeypatch):
    return lambda factory: monkeypatch.setitem(
        sys.modules, "user_models", SimpleNamespace(build=factory)
    )


def build_module(*layers):
    return nn.Sequential(nn.Flatten(), nn.Linear(128, 8), nn.Tanh(), *layers)


def build_zero_layer(input_count=8, output_count=3):
    layer = nn.Linear(input_count, output_count)
    nn.init.zeros_(layer.weight)
    nn.init.zeros_(layer.bias)
    return layer


def compute_reference_logits(factory, tensors):
    module = factory()
    module.load_state_dict({name: torch.tensor(value) for name, value in tensors.items()})
    images = (SPEC.to_images(TILES) - np.array(SPEC.pixel_mean)) / SPEC.pixel_scale
    return module.eval()(torch.tensor(images).permute(0, 3, 1, 2).float()).detach().numpy()


class CachedLinear(nn.Linear):
    cache, clears_cache = None, True

    def train(self, mode=True):
        if mode and self.clears_cache:
            self.cache = None
        return super().train(mode)

    def forward(self, features):
        if self.training:
            return super().forward(features)
        if self.cache is None:
            self.cache = self.weight.detach().clone()
        return features @ self.cache.T + self.bias


class StaleLinear(CachedLinear):
    clears_cache = False


class LoraLinear(nn.Linear):
    def __init__(self, input_count, output_count):
        super().__init__(input_count, output_count)
        self.requires_grad_(False)
        self.down = nn.Parameter(torch.randn(2, input_count))
        self.up = nn.Parameter(torch.zeros(output_count, 2))
        self.is_merged = False

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += (-1 if mode else 1) * (self.up @ self.down).detach()
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, features):
        logits = super().forward(features)
        return logits if self.is_merged else logits + features @ self.down.T @ self.up.T


class ReboundLinear(nn.Linear):
    def forward(self, features):
        self.weight.data = self.weight.data.clamp(-1000, 1000)
        return super().forward(features)


class ReplacedLinear(nn.Linear):
    def forward(self, features):
        self.weight = nn.Parameter(self.weight.detach().clone())
        return super().forward(features)


class EmptyParameterLinear(nn.Linear):
    def __init__(self, input_count, output_count):
        super().__init__(input_count, output_count)
        self.device_marker = nn.Parameter(torch.empty(0))
        self.prompts = nn.Parameter(torch.empty(0, 4))


class Centering(nn.Module):
    def __init__(self, storage, updates_in_evaluation=False):
        super().__init__()
        self.updates_in_evaluation = updates_in_evaluation
        if storage == "attribute":
            self.mean = torch.zeros(8)
        else:
            self.register_buffer("mean", torch.zeros(8), persistent=storage == "persistent")

    def forward(self, features):
        result = features if self.training else features - self.mean.clone()
        if self.training or self.updates_in_evaluation:
            self.mean.lerp_(features.detach().mean(0), 0.5)
        return result


class EvaluationOnly(nn.Module):
    def __init__(self, layer):
        super().__init__()
        self.layer = layer

    def forward(self, logits):
        return logits if self.training else self.layer(logits)


@pytest.mark.parametrize(
    "build_head",
    [
        *(
            partial(layer_type, 8, 3)
            for layer_type in (CachedLinear, LoraLinear, ReboundLinear, EmptyParameterLinear)
        ),
        lambda: nn.Sequential(build_zero_layer(8, 8), Centering("persistent"), nn.Linear(8, 3)),
    ],
)
def test_evaluation_and_prediction_use_the_exported_tensors(register_factory, tmp_path, build_head):
    register_factory(factory := lambda: build_module(build_head()))
    fleet, path = Fleet(MODEL_NAME), tmp_path / "model.safetensors"
    for _ in range(3):
        parameters = fleet.run_round(build_recipe("fedavg", TrainingSettings())).parameters
        fleet.evaluate(parameters / 2)
        fleet.model.parameters[:] = parameters
        logits = fleet.model.compute_logits(TILES)
        assert np.array_equal(fleet.model.parameters, parameters)
        tensors = fleet.model.export_tensors()
        np.testing.assert_allclose(logits, compute_reference_logits(factory, tensors), atol=1e-4)
    save_model(path, tensors, MODEL_NAME, SPEC)
    assert np.array_equal(load_model(path, MODEL_NAME)[0].compute_logits(TILES), logits)


def test_a_layer_that_assigns_its_data_trains_as_a_plain_layer(register_factory):
    results = []
    for layer_type in (nn.Linear, ReboundLinear):
        register_factory(lambda layer_type=layer_type: build_module(layer_type(8, 3)))
        fleet = Fleet(MODEL_NAME)
        results.append([fleet.run_round(FEDAVG).parameters for _ in range(2)])
    np.testing.assert_array_equal(*results)


def test_a_buffer_behind_a_layer_of_zeros_is_averaged(register_factory):
    register_factory(
        lambda: build_module(build_zero_layer(8, 8), Centering("persistent"), nn.Linear(8, 3))
    )
    assert [buffer.name for buffer in Fleet(MODEL_NAME).layout.buffers] == ["4.mean"]


@pytest.mark.parametrize(
    ("build_layers", "message"),
    [
        (lambda: [StaleLinear(8, 3)], "outside its state_dict"),
        (lambda: [Centering("attribute"), nn.Linear(8, 3)], "outside its state_dict"),
        (lambda: [Centering("transient"), build_zero_layer()], "'mean' .*persistent=True"),
        (lambda: [Centering("persistent", True), nn.Linear(8, 3)], "logits of the next one"),
        (lambda: [ReplacedLinear(8, 3)], "'weight' .* is modified by the forward pass"),
        (
            lambda: [
                nn.Unflatten(1, (2, 4)),
                nn.BatchNorm1d(2, track_running_stats=False),
                nn.Flatten(),
                build_zero_layer(),
            ],
            "other tiles",
        ),
        (lambda: [nn.Linear(8, 3), EvaluationOnly(nn.Sigmoid())], "Remove its sigmoid"),
    ],
)
def test_state_that_cannot_be_exported_is_refused(register_factory, build_layers, message):
    register_factory(lambda: build_module(*build_layers()))
    with pytest.raises(InputError, match=message):
        Fleet(MODEL_NAME)


def test_a_softmax_in_evaluation_mode_keeps_its_probabilities(register_factory):
    register_factory(
        factory := lambda: build_module(nn.Linear(8, 3), EvaluationOnly(nn.Softmax(1)))
    )
    model = Fleet(MODEL_NAME).model
    expected = compute_reference_logits(factory, model.export_tensors())
    probabilities = torch.tensor(model.compute_logits(TILES)).softmax(1)
    np.testing.assert_allclose(probabilities, expected, atol=1e-5)


@pytest.mark.parametrize(
    ("settings", "is_frozen"),
    [
        ({}, True),
        ({"learning_rate": 0.05}, True),
        ({"gradient_clip": 1.0}, True),
        ({"server_momentum": 0.5}, True),
        ({"algorithm": "shampoo"}, False),
        ({"algorithm": "fedavgm"}, False),
    ],
)
def test_only_auto_freezes_statistics_also_behind_zeros(register_factory, settings, is_frozen):
    register_factory(lambda: build_module(nn.BatchNorm1d(8), build_zero_layer()))
    overrides = {f"training.{key}": value for key, value in settings.items()}
    scenario = load_scenario(None, overrides | {"data.skew": "shards"})
    recipes = list_recipes(scenario, Fleet(MODEL_NAME).layout)
    assert {recipe.freezes_statistics for recipe in recipes} == {is_frozen}


@pytest.mark.parametrize(("depth", "is_pretrained"), [(1, False), (3, True)])
def test_whitening_keeps_a_backbone_smaller_than_its_head(register_factory, depth, is_pretrained):
    def build_backbone():
        return nn.Sequential(*(nn.Conv2d(2, 2, 3, padding=1) for _ in range(depth)))

    state = {name: 3 * value for name, value in build_backbone().state_dict().items()}

    def build_model():
        (backbone := build_backbone()).load_state_dict(state)
        return nn.Sequential(backbone, nn.Flatten(), nn.Linear(128, 64), nn.Linear(64, 3))

    register_factory(build_model)
    fleet = Fleet(MODEL_NAME)
    assert fleet.layout.is_pretrained == is_pretrained
    start = fleet.state["parameters"]
    recipe = build_recipe("shampoo", TrainingSettings(), {"server_learning_rate": 1e-9})
    parameters = fleet.run_round(recipe).parameters
    for matrix in fleet.layout.matrices[:depth]:
        np.testing.assert_allclose(matrix.read(parameters), matrix.read(start), atol=1e-5)


class AliasedHead(nn.Module):
    def __init__(self, class_count):
        super().__init__()
        self.first = self.second = nn.Linear(8, class_count)

    def forward(self, features):
        return self.first(features)


class CosineHead(nn.Module):
    def __init__(self, class_count):
        super().__init__()
        self.centers = nn.Parameter(torch.randn(8, class_count))

    def forward(self, features):
        return features @ nn.functional.normalize(self.centers, dim=0)


class VersionedHead(nn.Linear):
    _version = 2

    def _load_from_state_dict(self, state, prefix, metadata, *arguments):
        if metadata.get("version") != 2:
            raise ValueError("expected version 2")
        super()._load_from_state_dict(state, prefix, metadata, *arguments)


def export_random_model(path, spec=SPEC):
    trainer = build_trainer(load_scenario(None, {"training.model": MODEL_NAME}), spec)
    noise = np.random.default_rng(0).random(trainer.parameter_count, np.float32) / 10
    parameters = trainer.initialize(5) + noise
    save_model(path, trainer.export_tensors(parameters), MODEL_NAME, spec)
    return trainer.predict_logits(parameters, TILES)


def compute_warm_logits(path, class_names):
    overrides = {"training.model": MODEL_NAME, "training.initial_model": str(path)}
    spec = msgspec.structs.replace(SPEC, class_names=class_names)
    trainer = build_trainer(load_scenario(None, overrides), spec)
    return trainer.predict_logits(trainer.initialize(0), TILES)


@pytest.mark.parametrize("class_names", [("new", "c", "a"), ("new", "c", "a", "other")])
@pytest.mark.parametrize(
    "build_head",
    [
        AliasedHead,
        CosineHead,
        partial(LoraLinear, 8),
        partial(VersionedHead, 8),
        lambda count: nn.utils.parametrizations.weight_norm(nn.Linear(8, count)),
        lambda count: nn.Sequential(nn.Linear(8, 3), nn.Linear(3, count), nn.BatchNorm1d(count)),
    ],
)
def test_a_warm_start_matches_classes_by_name(register_factory, tmp_path, build_head, class_names):
    register_factory(lambda class_count: build_module(build_head(class_count)))
    expected = export_random_model(path := tmp_path / "model.safetensors")
    logits = compute_warm_logits(path, class_names)
    np.testing.assert_allclose(logits[:, 1:3], expected[:, [2, 0]], atol=1e-5)


def test_a_head_without_a_row_per_class_needs_the_same_classes(register_factory, tmp_path):
    pooling = nn.Unflatten(1, (3, 2)), nn.MaxPool1d(2), nn.Flatten()
    register_factory(lambda: build_module(nn.Linear(8, 6), *pooling))
    expected = export_random_model(path := tmp_path / "model.safetensors")
    np.testing.assert_array_equal(compute_warm_logits(path, SPEC.class_names), expected)
    with pytest.raises(InputError, match="cannot be matched by name"):
        compute_warm_logits(path, ("b", "c", "d"))


def test_a_foreign_file_needs_no_batch_counter_and_one_alias(register_factory, tmp_path):
    register_factory(lambda: build_module(nn.BatchNorm1d(8), AliasedHead(3)))
    expected = export_random_model(path := tmp_path / "model.safetensors")
    tensors = safetensors.numpy.load_file(path)
    for name in ("3.num_batches_tracked", "4.second.weight", "4.second.bias"):
        del tensors[name]
    safetensors.numpy.save_file(tensors, path)
    np.testing.assert_array_equal(compute_warm_logits(path, SPEC.class_names), expected)


def test_an_exact_update_holds_no_frozen_weight(register_factory):
    register_factory(lambda: build_module(nn.Linear(8, 8).requires_grad_(False), nn.Linear(8, 3)))
    fleet = Fleet(MODEL_NAME)
    start = fleet.state["parameters"]
    changed_count = np.count_nonzero(fleet.run_round(FEDAVG).parameters - start)
    assert len(fleet.updates[0].exact) - 2 == changed_count == 129 * 8 + 9 * 3


def build_frozen_backbone(scale):
    layer = nn.Linear(128, 8, bias=False).requires_grad_(False)
    return nn.Sequential(nn.Flatten(), layer, ConstantScale(scale))


class ConstantScale(nn.Module):
    def __init__(self, scale):
        super().__init__()
        self.scale = scale

    def forward(self, features):
        return features * self.scale


def build_zero_backbone():
    return nn.Sequential(nn.Flatten(), build_zero_layer(128, 8).requires_grad_(False))


@pytest.mark.parametrize(
    "build_backbone",
    [build_zero_backbone, *(partial(build_frozen_backbone, scale) for scale in (1e-12, 1e9))],
)
def test_class_rows_are_matched_at_any_feature_scale(register_factory, tmp_path, build_backbone):
    register_factory(lambda: nn.Sequential(build_backbone(), nn.Linear(8, 3)))
    export_random_model(path := tmp_path / "model.safetensors")
    overrides = {"training.model": MODEL_NAME, "training.initial_model": str(path)}
    spec = msgspec.structs.replace(SPEC, class_names=("c", "a", "b"))
    trainer = build_trainer(load_scenario(None, overrides), spec)
    tensors = trainer.export_tensors(trainer.initialize(0))
    stored = safetensors.numpy.load_file(path)
    for name in ("1.weight", "1.bias"):
        np.testing.assert_array_equal(tensors[name], stored[name][[2, 0, 1]])


class ManualLogSoftmax(nn.Module):
    def forward(self, logits):
        return logits - logits.logsumexp(1, keepdim=True)


@pytest.mark.parametrize(
    "last_layer", [nn.LogSoftmax(1), ManualLogSoftmax(), EvaluationOnly(nn.Softmax(1))]
)
def test_two_normalized_classes_are_matched_by_name(register_factory, tmp_path, last_layer):
    register_factory(lambda: build_module(nn.Linear(8, 2), nn.Tanh(), nn.Linear(2, 2), last_layer))
    spec = msgspec.structs.replace(SPEC, class_names=("a", "b"))
    expected = export_random_model(path := tmp_path / "model.safetensors", spec)
    np.testing.assert_allclose(compute_warm_logits(path, ("b", "a")), expected[:, ::-1], atol=1e-5)


def test_a_legacy_layout_keeps_a_buffer_behind_zeros_constant(register_factory):
    register_factory(
        lambda: build_module(build_zero_layer(8, 8), Centering("persistent"), nn.Linear(8, 3))
    )
    model = build_trainer(load_scenario(None, {"training.model": MODEL_NAME}), SPEC, True).model
    assert model.layout.size == 129 * 8 + 9 * 8 + 9 * 3
    model.parameters += 0.1
    model.start_training(np.random.default_rng(0))
    model.compute_gradient(TILES, np.arange(12) % 3, np.zeros(3, np.float32))
    assert not model.export_tensors()["4.mean"].any()


def test_train_override_need_not_return_the_module(register_factory):
    class Module(nn.Sequential):
        def train(self, mode=True):
            super().train(mode)

    register_factory(lambda class_count: Module(nn.Flatten(), nn.Linear(128, class_count)))
    trainer = build_trainer(load_scenario(None, {"training.model": MODEL_NAME}), SPEC)
    assert trainer.predict_logits(trainer.initialize(0), TILES).shape == (12, 3)


class Standardization(nn.Module):
    def __init__(self, is_trainable):
        super().__init__()
        self.variance = nn.Parameter(torch.logspace(-6, 0, 8), is_trainable)

    def forward(self, features):
        return features / self.variance.sqrt()


def build_inactive_layer(has_bias):
    """Return layers whose ReLU units are all inactive under their initial weights."""
    layer = nn.Linear(8, 2, bias=has_bias)
    for parameter in layer.parameters():
        nn.init.constant_(parameter, -1)
    return nn.Sequential(nn.Sigmoid(), layer, nn.ReLU(), nn.Linear(2, 8, bias=False))


@pytest.mark.parametrize("has_bias", [False, True])
@pytest.mark.parametrize(
    "build_layer",
    [lambda _: Standardization(False), lambda _: Standardization(True), build_inactive_layer],
)
def test_class_rows_are_matched_after_an_uninformative_probe(
    register_factory, tmp_path, build_layer, has_bias
):
    register_factory(lambda: build_module(build_layer(has_bias), nn.Linear(8, 3, bias=has_bias)))
    export_random_model(path := tmp_path / "model.safetensors")
    overrides = {"training.model": MODEL_NAME, "training.initial_model": str(path)}
    spec = msgspec.structs.replace(SPEC, class_names=("c", "a", "b"))
    trainer = build_trainer(load_scenario(None, overrides), spec)
    tensors = trainer.export_tensors(trainer.initialize(0))
    for name, stored in safetensors.numpy.load_file(path).items():
        expected = stored[[2, 0, 1]] if name.startswith("4.") else stored
        np.testing.assert_array_equal(tensors[name], expected)


def build_backbone():
    return nn.Sequential(nn.Flatten(), nn.Linear(128, 8), nn.BatchNorm1d(8))


@pytest.mark.parametrize("kind", ["layers", "storage", "shallow_copy", "statistics", "parameters"])
def test_training_is_refused_if_it_changes_tensors_that_factory_calls_share(register_factory, kind):
    backbone = build_backbone().requires_grad_(kind != "statistics")

    def build_classifier():
        layers = {"shallow_copy": copy.copy(backbone), "parameters": backbone[:2]}.get(
            kind, backbone
        )
        if kind == "storage":
            layers = build_backbone()
            layers.load_state_dict(backbone.state_dict(), assign=True)
        return nn.Sequential(layers, nn.LazyLinear(3))

    register_factory(build_classifier)
    with pytest.raises(InputError, match="inside the factory"):
        Fleet(MODEL_NAME)


@pytest.mark.parametrize("shares_layers", [True, False])
def test_closures_of_a_module_with_shared_tensors_refer_to_the_trained_module(
    register_factory, shares_layers
):
    backbone, offset = build_backbone()[:2].requires_grad_(False), torch.ones(1)

    class Classifier(nn.Sequential):
        def __init__(self):
            super().__init__(backbone if shares_layers else build_backbone(), nn.Linear(8, 3))
            self.register_buffer("offset", offset)
            self.adapter = nn.Parameter(torch.zeros(8, 3))
            self[1].register_forward_hook(
                lambda _, inputs, output: output + inputs[0] @ self.adapter
            )

    register_factory(Classifier)
    fleet = Fleet(MODEL_NAME)
    fleet.run_round(FEDAVG)
    fleet.model.parameters[:] = fleet.state["parameters"]
    assert fleet.model.export_tensors()["adapter"].any()


def test_hooks_on_a_shared_layer_are_refused_and_keep_no_probe_weights(register_factory):
    backbone, images = build_backbone()[:2].requires_grad_(False), torch.ones(1, 128)
    expected = backbone(images)

    def build_classifier():
        module = nn.Sequential(backbone, nn.Linear(8, 3))
        module.adapter = nn.Parameter(torch.zeros(128, 8))
        backbone[1].register_forward_hook(
            lambda _, inputs, output: output + inputs[0] @ module.adapter
        )
        return module

    register_factory(build_classifier)
    with pytest.raises(InputError, match="inside the factory"):
        Fleet(MODEL_NAME)
    assert torch.equal(backbone(images), expected)  # `predict` accepts such a factory.


def test_a_module_whose_only_lazy_tensors_are_buffers_trains_and_loads(register_factory, tmp_path):
    register_factory(lambda: build_module(nn.LazyBatchNorm1d(affine=False), nn.Linear(8, 3)))
    fleet = Fleet(MODEL_NAME)
    fleet.model.parameters[:] = fleet.run_round(FEDAVG).parameters
    tensors, expected = fleet.model.export_tensors(), fleet.model.compute_logits(TILES)
    assert tensors["3.running_mean"].any()
    save_model(path := tmp_path / "model.safetensors", tensors, MODEL_NAME, SPEC)
    np.testing.assert_array_equal(load_model(path, MODEL_NAME)[0].compute_logits(TILES), expected)


class FunctionLayer(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, images):
        return self.function(images)


@pytest.mark.parametrize(
    "modify_backbone",
    [
        lambda layers: layers.register_forward_pre_hook(lambda _, inputs: inputs[0].flip(1)),
        lambda layers: layers.register_forward_pre_hook(lambda _, inputs: inputs[0] / 255),
        lambda layers: layers.insert(0, FunctionLayer(torch.neg)),
        lambda layers: layers[1].reset_parameters(),
    ],
)
def test_a_factory_that_modifies_an_unregistered_shared_layer_is_refused(
    register_factory, modify_backbone
):
    def register_classifier(copy_backbone, modify_backbone):
        backbone = build_backbone()[:2].requires_grad_(False)

        def build_classifier():
            modify_backbone(layers := copy_backbone(backbone))
            return nn.Sequential(FunctionLayer(layers.__call__), build_zero_layer())

        register_factory(build_classifier)

    register_classifier(lambda layers: layers, lambda layers: None)
    Fleet(MODEL_NAME)
    register_classifier(lambda layers: layers, modify_backbone)
    with pytest.raises(InputError, match="inside the factory"):
        Fleet(MODEL_NAME)
    with select_readers(7):
        Fleet(MODEL_NAME)


@pytest.mark.parametrize("generator", [random, np.random])
def test_draws_from_a_global_generator_follow_the_seed(register_factory, generator):
    def list_draws(caller_seed):
        draws = []

        def record_draw(features):
            draws.append(generator.random())
            return features

        register_factory(lambda: build_module(FunctionLayer(record_draw), nn.Linear(8, 3)))
        generator.seed(caller_seed)
        expected = generator.random()
        generator.seed(caller_seed)
        fleet = Fleet(MODEL_NAME)
        fleet.model.compute_logits(TILES)
        assert generator.random() == expected
        fleet.run_round(FEDAVG)
        return draws

    assert list_draws(1) == list_draws(2)


def test_factory_draws_from_the_state_that_its_import_has_seeded(register_factory):
    draws = []

    def build_model():
        draws.append(np.random.random())
        return build_module(nn.Linear(8, 3))

    register_factory(build_model)
    np.random.seed(42)
    Fleet(MODEL_NAME)
    assert draws[:2] == np.random.RandomState(42).random(2).tolist()
