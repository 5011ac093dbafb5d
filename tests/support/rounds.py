"""A few satellites with fixed samples, which run rounds through training.round."""

from types import SimpleNamespace

import numpy as np

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.client_round import ClientInput
from orbital_rebalancer.training.codecs.packing import add_updates, compute_sum_width, unpack_values
from orbital_rebalancer.training.models.catalog import build_model
from orbital_rebalancer.training.round import apply_update, build_broadcast, compute_update
from orbital_rebalancer.training.server_state import initialize_state

SPEC = TileSpec(("a", "b", "c"), 8, 2, (120.0, 130.0), (50.0, 60.0))
SKEWED_COUNTS = np.array([[9, 3, 0], [2, 6, 12], [5, 0, 2]])


def draw_tiles(labels, rng):
    """Each class has its own mean color, under noise."""
    colors = np.array([[90, 130], [130, 90], [160, 160]])[labels]
    pixels = colors[:, None] + rng.normal(0, 30, (len(labels), SPEC.tile_size**2, SPEC.band_count))
    return pixels.clip(0, 255).astype(np.uint8).reshape(len(labels), -1)


def unpack_update(update):
    """Return the whole integer vector of a PackedUpdate."""
    width = compute_sum_width(update.value_bits, update.term_count)
    values = unpack_values(update.packed, update.value_count, width)
    return np.concatenate([update.exact, values], dtype=np.int64, casting="unsafe")


class Fleet:
    def __init__(self, model_name="patch_cnn", sample_counts=SKEWED_COUNTS):
        rng = np.random.default_rng(0)
        self.model = build_model(model_name, SPEC, 32)
        self.layout, self.sample_counts = self.model.layout, sample_counts
        self.labels = [np.repeat(np.arange(SPEC.class_count), row) for row in sample_counts]
        self.tiles = [draw_tiles(labels, rng) for labels in self.labels]
        self.validation_labels = np.repeat(np.arange(SPEC.class_count), 20)
        self.validation_tiles = draw_tiles(self.validation_labels, rng)
        self.state = initialize_state(self.model.draw_parameters(rng))
        self.client_states = [{} for _ in sample_counts]

    def evaluate(self, parameters):
        self.model.parameters[:] = parameters
        predictions = self.model.compute_logits(self.validation_tiles).argmax(axis=1)
        return (predictions == self.validation_labels).reshape(SPEC.class_count, -1).mean(axis=1)

    def run_round(self, recipe):
        """Satellite i shuffles with default_rng(i) in every round."""
        self.broadcast = build_broadcast(self.layout, self.state, recipe, self.sample_counts)
        results = [
            compute_update(
                self.model,
                recipe,
                self.broadcast,
                ClientInput(
                    self.tiles[index],
                    self.labels[index],
                    np.random.default_rng(index),
                    client_state,
                ),
            )
            for index, client_state in enumerate(self.client_states)
        ]
        self.updates = [result.update for result in results]
        self.client_states = [result.client_state for result in results]
        total = add_updates(self.updates)
        result = apply_update(self.layout, self.state, recipe, total)
        self.state = result.state
        return SimpleNamespace(**result._asdict(), recalls=self.evaluate(result.parameters))
