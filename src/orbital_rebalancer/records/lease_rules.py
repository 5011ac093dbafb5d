"""Constants of a lease that both the protocol and the forecast of its energy use."""

STANDBY_COUNT = 2
CHECKPOINT_SHARE = 0.02
"""A checkpoint follows each such share of the rounds or of the mission time so far.

It is left out if earlier ones would delay it by more than this share of the mission time.
"""
MAX_CHECKPOINT_ROUND_COUNT = 20
"""It is due after this many rounds in any case, since its report holds all their entries."""
CHECKPOINTS_PER_PASS = 5
"""It is also left out if one that follows this many intervals later would arrive about as soon."""
MIN_HEARTBEAT_INTERVAL_S = 10.0
HEARTBEAT_INTERVAL_SHARE = 0.1
"""A heartbeat follows after this time or this share of the mission time, whichever is longer."""
MAX_HEARTBEAT_EPOCH_COUNT = 64
"""In a long job, one also follows this many epochs. Its answer frees the replicas' old entries."""
FINAL_REPORT_COUNT = 2
"""A leader leaves the energy for this many final reports in training.energy_budget_wh."""
MESSAGE_BUDGET_SHARE = 0.01
"""It also leaves this share of the budget, for the last heartbeats and the ground's answers."""
