"""Decides whether a host's wait for the approval of a module is due to etcd. It does no I/O."""

import math
from collections import Counter

from orbital_rebalancer.runtime.election import RESTART_GRACE_FACTOR

MAX_POLL_GAP_S = 0.5
"""A wait has ended once no process has polled for this long."""
RECONNECT_TIMEOUT_S = 10.0
"""After an outage, a healthy host reaches etcd at most this much later than another one."""


class ApprovalWait:
    """A launcher's view of the processes that block in an import until etcd answers."""

    def __init__(self, failure_timeout_s: float) -> None:
        interval_s = RESTART_GRACE_FACTOR * failure_timeout_s  # of wait_for_job_end
        # The first reply may precede the outage, and the second one marks its end.
        self._max_reply_count = 2 + math.ceil(RECONNECT_TIMEOUT_S / interval_s)
        self._poll_count, self._poll_gap_s = 0, math.inf
        self._last_reply_counts: dict[int, int] = {}
        self._reply_counts: Counter[int] = Counter()
        """Per other host, its replies from etcd during the present wait."""
        self._initial_total_s = 0.0
        self.is_exempt = False
        """Whether a process waits, and no other host shows that etcd is available."""
        self.total_s = 0.0
        """The time in which is_exempt held. It omits a wait that has lost its exemption."""

    def record_reply_count(self, peer: int, reply_count: int) -> None:
        """Record the Heartbeat.log_reply_count of the host peer."""
        self._reply_counts[peer] += reply_count > self._last_reply_counts.get(peer, reply_count)
        self._last_reply_counts[peer] = reply_count

    def advance_time(self, poll_count: int, elapsed_s: float) -> None:
        """Update the attributes. poll_count is SharedCounters.approval_poll_count."""
        self._poll_gap_s = self._poll_gap_s + elapsed_s if poll_count == self._poll_count else 0.0
        self._poll_count = poll_count
        if self._poll_gap_s > MAX_POLL_GAP_S:
            self._reply_counts.clear()
            self.is_exempt, self._initial_total_s = False, self.total_s
        else:
            self.is_exempt = max(self._reply_counts.values(), default=0) < self._max_reply_count
            self.total_s = self.total_s + elapsed_s if self.is_exempt else self._initial_total_s
