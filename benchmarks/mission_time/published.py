"""FedAdam with tuned settings, for a leader in orbit (journal/mission-time-benchmark.md).

It gets the flips and rotations, initialization, averaging and weight decay of the default trainer.
In orbit, rounds are cheap, so it takes one local step. It also gets that trainer's sampler, replay
and class weights, and a step size that follows the size of each round.
"""

from orbital_rebalancer.training.algorithms.fedadam import ServerAdam
from orbital_rebalancer.training.algorithms.gradient import OneGradient
from orbital_rebalancer.training.algorithms.interface import Algorithm

ORBIT_SETTINGS = {
    "logit_adjustment": 0.0, "max_class_weight": 4.0, "replay_share": 0.6, "update_bits": 13,
    "range_headroom": 3.0, "warmup_rounds": 7, "average_decay": 0.975,
}  # fmt: skip

# fmt: off
ORBIT_FEDADAM = Algorithm(OneGradient, ServerAdam, ORBIT_SETTINGS | {
    "server_learning_rate": 0.032, "server_momentum": 0.72, "second_moment_decay": 0.96,
    "weight_decay": 0.0035, "rate_decay": 0.0025, "critical_sample_count": 130.0,
    "whitening_power": 0.5, "initial_scale": 0.95, "output_damping": 0.015,
})
# fmt: on
