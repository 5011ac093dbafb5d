"""Constants of a lease that both the protocol and the forecast of its energy use."""

CHECKPOINT_SHARE = 0.02
"""A checkpoint follows each such share of the rounds or of the mission time so far.

It is left out if earlier ones would delay it by more than this share of the mission time.
"""
CHECKPOINTS_PER_PASS = 5
"""It is also left out if one that follows this many intervals later would arrive about as soon."""
MIN_HEARTBEAT_INTERVAL_S = 10.0
HEARTBEAT_INTERVAL_SHARE = 0.1
"""A heartbeat follows after this time or this share of the mission time, whichever is longer."""
FINAL_REPORT_COUNT = 2
HEARTBEAT_BUDGET_SHARE = 0.002
"""Plans and checkpoints leave the energy for this many final reports, and this for heartbeats."""
NOTICE_BUDGET_SHARE = 0.01
"""No lease gets this share of training.energy_budget_wh, so that the ground can still answer."""
