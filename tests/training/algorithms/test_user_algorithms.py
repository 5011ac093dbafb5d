"""What a user's algorithm writes reaches the model, the server and the next round unchanged."""

import itertools
import logging
import sys
from types import SimpleNamespace

import numpy as np
import pytest
from support.rounds import SPEC, Fleet

from orbital_rebalancer import Algorithm, ClientAlgorithm, ServerOptimizer
from orbital_rebalancer.base.errors import DivergenceError, InputError
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe, list_recipes
from orbital_rebalancer.training.round import decode_broadcast, get_components
from orbital_rebalancer.training.trainer import build_trainer
from orbital_rebalancer.training.validation import validate_training

NAME = "user_algorithms:algorithm"


class Client(ClientAlgorithm):
    def train(self, task):
        for batch in task.iterate_batches(self.recipe.batch_size):
            task.model.parameters -= 0.1 * task.compute_gradient(batch)
        return task.model.parameters - task.start_parameters


class Server(ServerOptimizer):
    def compute_step(self, task):
        return task.change


@pytest.fixture
def register_algorithm(monkeypatch):
    def register_algorithm(client=Client, server=Server, **defaults):
        module = SimpleNamespace(algorithm=Algorithm(client, server, {"batch_size": 4} | defaults))
        monkeypatch.setitem(sys.modules, "user_algorithms", module)
        get_components.cache_clear()
        return build_recipe(NAME, TrainingSettings(update_bits=64))

    yield register_algorithm
    get_components.cache_clear()


class AssigningClient(ClientAlgorithm):
    def train(self, task):
        start = task.model.parameters
        for batch in task.iterate_batches(self.recipe.batch_size):
            task.model.parameters = task.model.parameters - 0.1 * task.compute_gradient(batch)
        return task.model.parameters - start


class EvaluatingClient(ClientAlgorithm):
    def train(self, task):
        weights = task.model.parameters
        for batch in task.iterate_batches(self.recipe.batch_size):
            weights -= 0.1 * task.compute_gradient(batch)
            task.model.compute_logits(task.tiles[batch])
        return weights - task.start_parameters


@pytest.mark.parametrize("model", ["patch_cnn", "conv_net_bn"])
@pytest.mark.parametrize("client", [AssigningClient, EvaluatingClient])
def test_equivalent_clients_give_the_same_model(register_algorithm, client, model):
    if model == "conv_net_bn":
        pytest.importorskip("torch")
    expected = Fleet(model).run_round(register_algorithm()).parameters
    assert np.array_equal(Fleet(model).run_round(register_algorithm(client)).parameters, expected)


def test_the_client_state_may_hold_the_parameters_and_a_gradient(register_algorithm):
    expected = {}

    class StatefulClient(ClientAlgorithm):
        def train(self, task):
            gradient = task.compute_gradient(task.order)
            task.state = {"parameters": task.model.parameters, "gradient": gradient}
            expected.update({f"{NAME}/{key}": value.copy() for key, value in task.state.items()})
            return -gradient

    fleet = Fleet()
    fleet.run_round(register_algorithm(StatefulClient))
    assert all(value.any() for value in expected.values())
    np.testing.assert_equal(fleet.client_states[-1], expected)


@pytest.mark.parametrize(
    "name", ["step_count", "ranges", "last_step", "progress", "escaped/ranges"]
)
def test_a_server_vector_of_any_name_and_type_is_kept_and_sent(register_algorithm, name):
    class StatefulServer(Server):
        broadcast_names = (name,)

        def compute_step(self, task):
            assert list(task.state) == [name] * (task.step_count > 1)
            task.state[name] = task.state.get(name, np.zeros(self.layout.size)) + 100
            return task.change

    fleet, plain_fleet = Fleet(), Fleet()
    defaults = {"lookahead": 0.5, "critical_sample_count": 100.0}
    recipe = register_algorithm(**defaults)
    expected = [plain_fleet.run_round(recipe).parameters for _ in range(3)]
    recipe = register_algorithm(server=StatefulServer, **defaults)
    np.testing.assert_array_equal([fleet.run_round(recipe).parameters for _ in range(3)], expected)
    assert (
        decode_broadcast(fleet.model, recipe, fleet.broadcast).server_vectors[name] == 200
    ).all()


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
def test_validation_refuses_a_server_vector_of_another_shape(register_algorithm):
    class ShortServer(Server):
        broadcast_names = ("vector",)

        def compute_step(self, task):
            task.state["vector"] = np.zeros(3, np.float32)
            return task.change

    register_algorithm(server=ShortServer, broadcast_bits=32)
    scenario, fleet = load_scenario(None, {"training.algorithm": NAME}), Fleet()
    trainer = build_trainer(scenario, SPEC)
    with pytest.raises(InputError, match=r"'vector'.*shape \(3,\)"):
        validate_training(scenario, trainer, SPEC, fleet.tiles[0], fleet.labels[0])


def test_a_large_exact_statistic_is_averaged_or_refused(register_algorithm):
    values, means = np.float32([5000, -1e8]), []

    class CountingClient(Client):
        def get_statistic_shapes(self):
            return {"count": (2,)}

        def train(self, task):
            task.statistics["count"] = values
            return super().train(task)

    class RecordingServer(Server):
        def compute_step(self, task):
            means.append(task.statistics["count"].tolist())
            return task.change

    recipe = register_algorithm(CountingClient, RecordingServer)
    Fleet().run_round(recipe)
    assert means == [[5000, -1e8]]
    values *= 1e4
    with pytest.raises(InputError, match="statistic 'count' reaches 1e"):
        Fleet().run_round(recipe)


@pytest.mark.parametrize(
    "defaults",
    [{"broadcast_bits": 32, "update_bits": 64}, {"update_bits": 20}, {"augments": False}],
)
def test_a_slow_uplink_keeps_the_defaults_of_a_user_algorithm(register_algorithm, defaults):
    register_algorithm(**defaults)
    overrides = {"training.algorithm": NAME, "ground.uplink_rate_bps": 1e3}
    scenario = load_scenario(None, overrides | {"training.aggregator": "ground"})
    (recipe,) = list_recipes(scenario, Fleet().layout)
    assert {name: getattr(recipe, name) for name in defaults} == defaults
    assert recipe.broadcast_bits == defaults.get("broadcast_bits", 3)


def test_a_weight_beyond_the_broadcast_grid_is_divergence():
    settings = {"server_learning_rate": 1e7}
    with pytest.raises(DivergenceError, match="a weight beyond"):
        Fleet().run_round(build_recipe("fedavg", TrainingSettings(), settings))
    fleet = Fleet()
    start = fleet.state["parameters"]
    result = fleet.run_round(
        build_recipe("fedavg", TrainingSettings(), settings | {"has_recovery": True})
    )
    assert result.is_recovery
    assert np.array_equal(result.parameters, start)


@pytest.mark.parametrize(
    ("bits", "value", "excessive_value"), [(8, 1.8e5, 1.9e5), (16, 4e7, 5e7), (4, 9e11, 1e13)]
)
def test_a_broadcast_vector_may_use_the_range_of_its_width(
    register_algorithm, bits, value, excessive_value
):
    class VectorServer(Server):
        broadcast_names = ("vector",)

        def compute_step(self, task):
            task.state["vector"] = np.full_like(task.change, value)
            return task.change

    register_algorithm(server=VectorServer)
    recipe, fleet = build_recipe(NAME, TrainingSettings(broadcast_bits=bits)), Fleet()
    for _ in range(2):
        fleet.run_round(recipe)
    received = decode_broadcast(fleet.model, recipe, fleet.broadcast)
    assert np.allclose(received.server_vectors["vector"], value, rtol=0.4 if bits < 6 else 0.01)
    value = excessive_value
    with pytest.raises(DivergenceError, match="'vector' a value beyond"):
        Fleet().run_round(recipe)


def test_results_of_the_model_are_not_overwritten(register_algorithm):
    results, expected = [], []

    class CollectingClient(ClientAlgorithm):
        def train(self, task):
            for batch in task.iterate_batches(4):
                logits = task.model.compute_logits(task.tiles[batch])
                expected.append(logits.copy())
                results.extend((logits, task.compute_gradient(batch)))
                expected.append(results[-1].copy())
            return -results[-1]

    Fleet().run_round(register_algorithm(CollectingClient))
    np.testing.assert_equal(results, expected)


def test_assigned_parameters_keep_the_running_statistics(register_algorithm):
    pytest.importorskip("torch")

    class CopyingClient(ClientAlgorithm):
        def train(self, task):
            weights = task.start_parameters.copy()
            for batch in task.iterate_batches(self.recipe.batch_size):
                weights -= 0.1 * task.compute_gradient(batch)
                task.model.parameters = weights.copy()
            return weights - task.start_parameters

    expected = Fleet("conv_net_bn").run_round(register_algorithm()).parameters
    result = Fleet("conv_net_bn").run_round(register_algorithm(CopyingClient))
    assert np.array_equal(result.parameters, expected)


def test_loss_of_a_partial_pass_is_the_mean_of_the_used_tiles(register_algorithm):
    losses = []

    class OneStepClient(ClientAlgorithm):
        def train(self, task):
            gradient = task.compute_gradient(task.order[:2])
            if gradient.any():  # The probe of the charges has zero gradients.
                losses.append(task.model.loss)
            return -gradient

    fleet = Fleet()
    loss = fleet.run_round(register_algorithm(OneStepClient)).loss
    assert loss == pytest.approx(np.average(losses, weights=fleet.sample_counts.sum(axis=1)))


def collect_means(register_algorithm, values_by_step, round_count):
    """Return the means that the server's steps see of a statistic that depends on the step."""
    means = []

    class CountingClient(Client):
        def get_statistic_shapes(self):
            return {"counts": values_by_step[0].shape}

        def train(self, task):
            task.statistics["counts"] = values_by_step[len(means)]
            return super().train(task)

    class RecordingServer(Server):
        def compute_step(self, task):
            means.append(task.statistics["counts"])
            return task.change

    register_algorithm(CountingClient, RecordingServer)
    fleet = Fleet()
    for _ in range(round_count):
        if len(means) < len(values_by_step):
            fleet.run_round(build_recipe(NAME, TrainingSettings()))
    return means


@pytest.mark.parametrize("scale", [1, 1000, 10**6])
def test_a_small_quantized_statistic_is_accurate_in_every_round(register_algorithm, scale):
    expected = 3 * [scale * np.float32([30, 10, 8, 2])]
    means = collect_means(register_algorithm, expected, 3)
    np.testing.assert_allclose(means, expected, atol=0.05 * expected[0].max())


@pytest.mark.parametrize("size", [4, 1000])
@pytest.mark.parametrize(
    ("scales", "max_skipped_count"),
    [
        ([0.03, 0.03, 0.03], 0),
        ([1, 1, 1], 1),
        ([1e5, 1e5, 1e5], 2),
        ([1e20, 1e20], 5),
        ([1e-6, 1e-6, 1e-6], 1),
        ([1e-12, 1e-12], 2),
        ([0, 0, 1e3, 1e3], 1),
        ([1, 1, 1, 1e4, 1e4], 2),
    ],
)
def test_every_step_sees_an_accurate_quantized_statistic(
    register_algorithm, size, scales, max_skipped_count
):
    expected = [np.float32(scale) * np.linspace(2, 30, size, dtype=np.float32) for scale in scales]
    means = collect_means(register_algorithm, expected, len(scales) + max_skipped_count)
    for mean, values in zip(means, expected, strict=True):
        np.testing.assert_allclose(mean, values, atol=0.05 * values.max())


@pytest.mark.parametrize("value", [False, True])
@pytest.mark.parametrize("key", ["whitening", "logit_adjustment"])
def test_defaults_accept_the_boolean_trainer_keys(register_algorithm, key, value):
    settings = TrainingSettings(update_bits=64, **{key: value})
    register_algorithm()
    expected = build_recipe(NAME, settings)
    assert register_algorithm(**{key: value}) == expected
    register_algorithm(**{key: not value})
    assert build_recipe(NAME, settings) == expected


class ResidualClient(Client):
    def train(self, task):
        change = super().train(task) + vars(self).get("residual", 0)
        self.residual = change / 2
        return change - self.residual


class MomentumServer(Server):
    def compute_step(self, task):
        self.velocity = 0.8 * vars(self).get("velocity", 0) + task.change
        return self.velocity


class LateDecayServer(Server):
    """Its counter has no effect in the trial rounds."""

    def compute_step(self, task):
        self.step_count = vars(self).get("step_count", 0) + 1
        return task.change / (1 + self.step_count // 100)


class RunningMaximumClient(Client):
    def train(self, task):
        change = super().train(task)
        self.bound = max(vars(self).get("bound", 1e-9), np.abs(change).max())
        return change * (0.1 / self.bound)


class FirstScaleServer(Server):
    def compute_step(self, task):
        return 0.1 * task.change / vars(self).setdefault("scale", np.abs(task.change).max())


MODULE_STATE = {}


class FirstPeakClient(Client):
    def train(self, task):
        change = super().train(task)
        return 0.1 * change / MODULE_STATE.setdefault("peak", np.abs(change).max())


class ModuleMaximumClient(Client):
    def train(self, task):
        change = super().train(task)
        MODULE_STATE["bound"] = max(MODULE_STATE.get("bound", 1e-9), np.abs(change).max())
        return change * (0.1 / MODULE_STATE["bound"])


class ModuleScaleServer(Server):
    def compute_step(self, task):
        return 0.1 * task.change / MODULE_STATE.setdefault("scale", np.abs(task.change).max())


class ModuleLossServer(Server):
    def compute_step(self, task):
        return task.change * task.loss / MODULE_STATE.setdefault("loss", task.loss)


class SchedulerServer(Server):
    """Its helper object's counter has no effect in the trial rounds."""

    def compute_step(self, task):
        scheduler = vars(self).setdefault("scheduler", SimpleNamespace(step_count=0))
        scheduler.step_count += 1
        return task.change / (1 + scheduler.step_count // 100)


class IteratorServer(Server):
    def compute_step(self, task):
        return task.change / (1 + next(vars(self).setdefault("calls", itertools.count())) // 100)


class CachingClient(Client):
    def train(self, task):
        self.batches, self.optimizer_state = iter(range(3)), {object(): np.ones(2)}
        self.helper = SimpleNamespace(logger=logging.getLogger(__name__), owner=self)
        mask = vars(self).setdefault("mask", np.arange(self.layout.size) % 2)
        self.scratch = MODULE_STATE["scratch"] = super().train(task) * mask
        return self.scratch.astype(np.float32)


def validate_algorithm(**settings):
    scenario, fleet = load_scenario(None, {"training.algorithm": NAME} | settings), Fleet()
    validate_training(
        scenario, build_trainer(scenario, SPEC), SPEC, fleet.tiles[0], fleet.labels[0]
    )


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
@pytest.mark.parametrize(
    ("client", "server", "expected"),
    [
        (ResidualClient, Server, "ResidualClient.train with equal tasks returned different"),
        (Client, MomentumServer, "MomentumServer.compute_step with equal tasks returned different"),
        (RunningMaximumClient, Server, "RunningMaximumClient.train with equal tasks returned"),
        (Client, FirstScaleServer, "FirstScaleServer.compute_step with equal tasks returned"),
        (Client, LateDecayServer, "changed self.step_count"),
        (Client, IteratorServer, "shared the iterator self.calls"),
        (Client, SchedulerServer, "changed self.scheduler"),
        (FirstPeakClient, Server, "FirstPeakClient.train with equal tasks returned"),
        (ModuleMaximumClient, Server, "ModuleMaximumClient.train with equal tasks returned"),
        (Client, ModuleScaleServer, "ModuleScaleServer.compute_step with equal tasks returned"),
    ],
)
def test_state_in_an_attribute_or_a_module_is_refused(register_algorithm, client, server, expected):
    register_algorithm(CachingClient)
    validate_algorithm()
    register_algorithm(client, server)
    with pytest.raises(InputError, match=expected):
        validate_algorithm()


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
def test_state_in_a_module_is_refused_if_the_first_round_only_measures(register_algorithm):
    register_algorithm(Client, ModuleLossServer)
    with pytest.raises(InputError, match=r"ModuleLossServer\.compute_step with equal tasks"):
        validate_algorithm(**{"training.whitening": True})
