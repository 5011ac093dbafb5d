"""The scenario's policy. The in-process engine is killed after $KILL_EVENT_COUNT deliveries."""

import itertools
import os
import signal

from gated_policy import GatedPolicy

from orbital_rebalancer.runtime.in_process.host import InProcessHost

KillingPolicy = GatedPolicy
_deliver_event, _event_indices = InProcessHost._deliver_event, itertools.count(1)


def deliver_event_and_kill(self, satellite, event):
    _deliver_event(self, satellite, event)
    if next(_event_indices) == int(os.environ["KILL_EVENT_COUNT"]):
        os.kill(os.getpid(), signal.SIGKILL)


if "KILL_EVENT_COUNT" in os.environ:
    InProcessHost._deliver_event = deliver_event_and_kill
