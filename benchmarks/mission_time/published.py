"""FedAvgM and FedAdam with tuned settings (journal/mission-time-benchmark.md).

They get the flips and rotations, initialization, averaging and weight decay of the default trainer.
In orbit, rounds are cheap, so they take one local step, and also get its sampler, replay and class
weights, and a step size that follows the size of each round.
"""

from orbital_rebalancer.training.algorithms.fedadam import ServerAdam
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd, ServerMomentum
from orbital_rebalancer.training.algorithms.gradient import OneGradient
from orbital_rebalancer.training.algorithms.interface import Algorithm


class ScheduledMomentum(ServerMomentum):
    """Applies warm-up and decay to the server's step size, since OneGradient has no local one."""

    is_normalized = True


ORBIT_SETTINGS = {
    "logit_adjustment": 0.0, "max_class_weight": 4.0, "replay_share": 0.6, "update_bits": 13,
    "range_headroom": 3.0, "warmup_rounds": 7, "average_decay": 0.975,
}  # fmt: skip
GROUND_SETTINGS = {
    "update_bits": 14,
    "broadcast_bits": 5,
    "whitening_power": 0.5,
    "initial_scale": 0.95,
}

# fmt: off
ORBIT_FEDADAM = Algorithm(OneGradient, ServerAdam, ORBIT_SETTINGS | {
    "server_learning_rate": 0.032, "server_momentum": 0.72, "second_moment_decay": 0.96,
    "weight_decay": 0.0035, "rate_decay": 0.0025, "critical_sample_count": 130.0,
    "whitening_power": 0.5, "initial_scale": 0.95, "output_damping": 0.015,
})
ORBIT_FEDAVGM = Algorithm(OneGradient, ScheduledMomentum, ORBIT_SETTINGS | {
    "server_learning_rate": 0.29, "server_momentum": 0.93, "weight_decay": 0.0012,
    "rate_decay": 0.0005, "critical_sample_count": 750.0, "whitening_power": 0.65,
    "initial_scale": 1.1,
})
ORBIT_DEEP_FEDADAM = Algorithm(OneGradient, ServerAdam, ORBIT_FEDADAM.defaults | {
    "server_learning_rate": 0.01, "server_momentum": 0.91, "weight_decay": 0.06,
    "rate_decay": 0.0012, "critical_sample_count": 0.0, "initial_scale": 0.65, "warmup_rounds": 15,
    "average_decay": 0.96,
})
GROUND_FEDADAM = Algorithm(LocalSgd, ServerAdam, GROUND_SETTINGS | {
    "batch_size": 4, "learning_rate": 0.05, "gradient_clip": 4.0, "server_learning_rate": 0.046,
    "server_momentum": 0.76, "second_moment_decay": 0.95, "weight_decay": 0.014,
    "average_decay": 0.86,
})
GROUND_FEDAVGM = Algorithm(LocalSgd, ServerMomentum, GROUND_SETTINGS | {
    "batch_size": 4, "learning_rate": 0.09, "gradient_clip": 2.0, "server_learning_rate": 2.15,
    "server_momentum": 0.86, "weight_decay": 0.001, "average_decay": 0.83,
})
# fmt: on
