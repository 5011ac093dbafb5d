"""What the ground remembers of the heartbeats, which arrive in any order and from several forks.

It watches the sender of the newest one whose fork it can still commit.
benchmarks/lease_model/watch.py checks these rules.
"""

from orbital_rebalancer.protocol.orbit.bundles import Heartbeat

MAX_FORK_COUNT = 4


def add_heartbeat(known: list[Heartbeat], heartbeat: Heartbeat) -> list[Heartbeat]:
    """Return the newest heartbeat of each fork, the oldest first."""
    if any(_supersedes(item, heartbeat) for item in known):
        return known
    others = [item for item in known if not _supersedes(heartbeat, item)]
    return sorted([*others, heartbeat], key=_get_order)[-MAX_FORK_COUNT:]


def _get_order(heartbeat: Heartbeat) -> tuple[float, float]:
    return heartbeat.time_s, heartbeat.next_arrival_s


def _supersedes(first: Heartbeat, second: Heartbeat) -> bool:
    """Whether first is no older than second, and has its leader or continues its chain."""
    continues_chain = bool(first.branch and second.branch and second.branch[-1] in first.branch)
    is_same_fork = continues_chain or first.leader == second.leader
    return is_same_fork and _get_order(first) >= _get_order(second)
