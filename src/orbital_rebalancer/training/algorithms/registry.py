"""The algorithms by name, with their tuned settings (journal/training-algorithms.md)."""

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.training.algorithms.fedadam import ServerAdam
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd, ServerMomentum
from orbital_rebalancer.training.algorithms.fedbuff import NormalizedSgd
from orbital_rebalancer.training.algorithms.fedprox import ProximalSgd
from orbital_rebalancer.training.algorithms.gradient import OneGradient
from orbital_rebalancer.training.algorithms.interface import Algorithm
from orbital_rebalancer.training.algorithms.kfac import KfacClient, KfacServer
from orbital_rebalancer.training.algorithms.local_kfac import LocalKfac
from orbital_rebalancer.training.algorithms.local_muon import LocalMuon
from orbital_rebalancer.training.algorithms.scaffold import ScaffoldClient, ScaffoldServer
from orbital_rebalancer.training.algorithms.shampoo import ServerShampoo
from orbital_rebalancer.training.algorithms.soap import ServerSoap
from orbital_rebalancer.training.global_random import import_seeded_object

WHITENING_SETTINGS = {"whitening_power": 0.4, "initial_scale": 0.45}
"""What training.whitening turns on or off."""

ALGORITHMS = {
    "fedavg": Algorithm(LocalSgd, ServerMomentum, {"server_momentum": 0.0}),
    "fedavgm": Algorithm(LocalSgd, ServerMomentum),
    "fedprox": Algorithm(
        ProximalSgd, ServerMomentum, {"server_momentum": 0.0, "proximal_weight": 0.01}
    ),
    "fedadam": Algorithm(
        LocalSgd,
        ServerAdam,
        {"server_learning_rate": 0.03, "server_momentum": 0.8, "second_moment_decay": 0.95},
    ),
    "fedbuff": Algorithm(
        NormalizedSgd, ServerMomentum, {"server_momentum": 0.0, "freezes_statistics": True}
    ),
    "scaffold": Algorithm(ScaffoldClient, ScaffoldServer, {"server_momentum": 0.0}),
    "kfac": Algorithm(
        KfacClient,
        KfacServer,
        {
            "whitening_power": 0.44,
            "initial_scale": 0.7,
            "replay_share": 0.6,
            "orthogonalizes": True,
            "update_bits": 12,
            "logit_adjustment": 0.0,
            "max_class_weight": 10.0,
            "server_learning_rate": 0.3,
            "server_momentum": 0.45,
            "second_moment_decay": 0.9,
            "weight_decay": 0.04,
            "rate_decay": 0.07,
            "rate_decay_power": 0.5,
            "average_decay": 0.9,
            "average_ramp": 15,
            "first_layer_ratio": 0.55,
            "last_layer_ratio": 0.8,
            "vector_ratio": 0.2,
            "max_factor_size": 65,
            "statistics_share": 0.25,
            "pooled_weight": 2.7,
            "input_damping": 0.0012,
            "output_damping": 0.0,
            "max_relative_step": 0.33,
        },
    ),
    "shampoo": Algorithm(
        OneGradient,
        ServerShampoo,
        {
            **WHITENING_SETTINGS,
            "update_bits": 13,
            "range_headroom": 3.0,
            "freezes_statistics": True,
            "replay_share": 0.6,
            "logit_adjustment": 0.0,
            "max_class_weight": 4.0,
            "server_learning_rate": 0.44,
            "critical_sample_count": 670.0,
            "server_momentum": 0.6,
            "second_moment_decay": 0.59,
            "weight_decay": 0.04,
            "rate_decay": 0.07,
            "rate_decay_power": 0.82,
            "average_decay": 0.98,
            "average_ramp": 10,
            "first_layer_ratio": 0.9,
            "last_layer_ratio": 0.91,
            "vector_ratio": 0.12,
            "max_factor_size": 160,
            "refresh_rounds": 3,
            "input_power": 0.7,
            "output_power": 0.47,
            "input_damping": 0.0045,
            "output_damping": 0.01,
            "max_relative_step": 0.3,
        },
    ),
    "soap": Algorithm(
        OneGradient,
        ServerSoap,
        {
            "update_bits": 10,
            "logit_adjustment": 0.0,
            "max_class_weight": 10.0,
            "server_learning_rate": 0.055,
            "server_momentum": 0.6,
            "second_moment_decay": 0.67,
            "weight_decay": 0.07,
            "rate_decay": 0.02,
            "average_decay": 0.9,
            "first_layer_ratio": 1.8,
            "last_layer_ratio": 2.0,
            "output_damping": 0.001,
        },
    ),
    "local_soap": Algorithm(
        LocalSgd,
        ServerSoap,
        {
            "batch_size": 4,
            "learning_rate": 0.15,
            "final_rate_ratio": 0.5,
            "logit_adjustment": 0.32,
            "max_class_weight": 10.0,
            "server_learning_rate": 0.105,
            "server_momentum": 0.47,
            "second_moment_decay": 0.58,
            "rate_decay": 0.011,
            "average_decay": 0.64,
            "first_layer_ratio": 2.0,
            "output_damping": 0.001,
        },
    ),
    "local_kfac": Algorithm(
        LocalKfac,
        ServerMomentum,
        {
            "batch_size": 12,
            "update_bits": 10,
            "learning_rate": 0.031,
            "final_rate_ratio": 0.75,
            "gradient_clip": 6.0,
            "logit_adjustment": 0.6,
            "max_class_weight": 10.0,
            "server_learning_rate": 1.55,
            "server_momentum": 0.39,
            "lookahead": 0.2,
            "rate_decay": 0.024,
            "last_layer_ratio": 0.55,
            "max_factor_size": 129,
            "refresh_samples": 192,
            "input_damping": 0.0018,
            "output_damping": 0.0,
        },
    ),
    "local_muon": Algorithm(
        LocalMuon,
        ServerMomentum,
        {
            "learning_rate": 0.08,
            "local_momentum": 0.7,
            "logit_adjustment": 0.6,
            "max_class_weight": 10.0,
            "server_momentum": 0.8,
            "lookahead": 0.8,
            "rate_decay": 0.03,
            "average_decay": 0.3,
            "vector_ratio": 0.1,
            "max_factor_size": 320,
            "refresh_samples": 512,
            "input_damping": 0.01,
            "output_damping": 0.0,
            "pooled_weight": 0.0,
        },
    ),
}


def sends_one_gradient(name: str) -> bool:
    """Return whether the algorithm takes no local steps, so that one tile a satellite suffices."""
    return issubclass(load_algorithm(name).client, OneGradient)


def load_algorithm(name: str) -> Algorithm:
    """Return a built-in algorithm, or import package.module:name."""
    if name in ALGORITHMS:
        return ALGORITHMS[name]
    algorithm = import_seeded_object(name, "training.algorithm")
    if not isinstance(algorithm, Algorithm):
        raise InputError(
            f"training.algorithm = {name!r}: expected an Algorithm, got {type(algorithm).__name__}."
        )
    return algorithm
