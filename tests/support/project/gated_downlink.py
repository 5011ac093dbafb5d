"""An algorithm whose import applies the gate of gated_policy.py to the policy downlink."""

import os

from custom_algorithm import fedyogi as fedyogi
from gated_policy import wait_for_gate

from orbital_rebalancer.planning.ground.choice import SitePlanner

_schedule_epoch = SitePlanner.schedule_epoch


def schedule_gated_epoch(self, snapshot):
    wait_for_gate(snapshot.epoch)
    return _schedule_epoch(self, snapshot)


if "GATE_FILE" in os.environ:
    SitePlanner.schedule_epoch = schedule_gated_epoch
