"""The scenario's policy. While $GATE_FILE exists, planning the epoch in it does not end."""

import contextlib
import os
import time
from pathlib import Path

from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.simulation.jobs import DeliveryPolicy, ShuttlePolicy

GatedPolicy = ShuttlePolicy
GatedDeliveryPolicy = DeliveryPolicy
_schedule_epoch = Planner.schedule_epoch


def schedule_gated_epoch(self, snapshot):
    with contextlib.suppress(FileNotFoundError):
        while snapshot.epoch >= int(Path(os.environ["GATE_FILE"]).read_text() or 0):
            time.sleep(0.002)
    return _schedule_epoch(self, snapshot)


if "GATE_FILE" in os.environ:
    Planner.schedule_epoch = schedule_gated_epoch
