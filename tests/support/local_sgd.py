import numpy as np

from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.client_round import ClientInput
from orbital_rebalancer.training.round import build_broadcast, compute_update, get_components
from orbital_rebalancer.training.server_state import initialize_state


def run_local_sgd(trainer, parameters, tiles, labels, rng, **settings):
    """Return the change of parameters in one satellite's round of unquantized FedAvgM."""
    layout, recipe = trainer.model.layout, Recipe(**settings)
    sample_counts = np.bincount(labels, minlength=layout.class_count)[None]
    broadcast = build_broadcast(layout, initialize_state(parameters), recipe, sample_counts)
    inputs = ClientInput(tiles, labels, rng, {})
    update = compute_update(trainer.model, recipe, broadcast, inputs).update
    return get_components(layout, recipe).update_codec.decode(update)[0].change
