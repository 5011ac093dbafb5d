"""The rule that decides how a stopped etcd member may start.

A disk cannot prove its own freshness, so the rule assumes only that at most one of the three is
empty or rolled back. It depends on no clock or timeout.
"""

import enum
from collections.abc import Collection, Mapping, Sequence

import msgspec
from msgspec.structs import replace

# Bootstrap entries have Raft term 1; the first elected leader has term 2.
_BOOTSTRAP_TERM = 1


class MemberStatus(msgspec.Struct, frozen=True):
    """What a supervisor tells its peers."""

    index: int
    is_running: bool
    nonce: str = ""
    """Random; renewed each time the member stops."""
    position: tuple[int, int] = (0, 0)
    """Term and index of a stopped member's last Raft entry; (0, 0) without a usable log."""
    bootstrap_nonces: tuple[str, ...] = ()
    """Of a member that started a new cluster: the nonces of all its initial members."""
    is_ready: bool = False
    """Whether the member has served a write as a voter since it started."""
    process_id: int = 0
    has_unreported_log: bool = False
    """Whether position is (0, 0), although the member's disk holds a used log."""


class StartMode(enum.Enum):
    BOOTSTRAP = "starting a new cluster"
    RESUME = "resuming from its own log, which is at least as recent as a stopped peer's"
    REJOIN = "rejoining under a new identity"
    WAIT = "waiting for its peers"


def choose_start_mode(own: MemberStatus, peers: Sequence[MemberStatus]) -> StartMode:
    """Decide from the statuses of the peers that answered."""
    if find_bootstrap_nonces(own, peers):
        return StartMode.BOOTSTRAP
    stopped = [peer for peer in peers if not peer.is_running]
    if not stopped:
        # Rejoining goes through the quorum of the other two, so an attempt is always safe.
        return StartMode.REJOIN if peers else StartMode.WAIT
    has_history = any(peer.is_running for peer in peers) or not _are_unused([own, *stopped])
    # If this log is rolled back, the stopped peer's is not, and this log covers it. The lowest
    # of the stopped members finds no such peer, so it stays out of the next election.
    is_ahead = any((peer.position, peer.index) < (own.position, own.index) for peer in stopped)
    if has_history and is_ahead and own.position != (0, 0):
        return StartMode.RESUME
    return StartMode.WAIT


def find_bootstrap_nonces(own: MemberStatus, peers: Sequence[MemberStatus]) -> tuple[str, ...]:
    """Return the nonces that identify the new cluster that `own` may start in, or ().

    Member 0 starts one only if all three are stopped and unused. The others follow only if it
    names their current nonce, so a member that has run since cannot return under that identity.
    """
    for peer in peers:
        if own.nonce in peer.bootstrap_nonces:
            return peer.bootstrap_nonces
    members = sorted([own, *peers], key=lambda member: member.index)
    are_all_stopped = [member.is_running for member in members] == [False] * 3
    if own.index == 0 and are_all_stopped and _are_unused(members):
        return tuple(member.nonce for member in members)
    return ()


def is_bootstrap_abandoned(own: MemberStatus, peers: Sequence[MemberStatus]) -> bool:
    """Return whether both peers restarted before they could follow this member's bootstrap."""
    absent = [p for p in peers if not p.is_running and p.nonce not in own.bootstrap_nonces]
    return bool(own.bootstrap_nonces) and len(absent) == 2


def is_own_copy_corrupt(
    index: int,
    digests: Mapping[int, bytes],
    damaged: Collection[int],
    peers: Sequence[MemberStatus],
) -> bool:
    """Return whether running member index must stop, so that it is copied from its peers.

    digests are those of the members that answered, and the damaged ones fail their checksums.
    The other two must be able to form a quorum without it.
    """
    intact = [digests[peer] for peer in digests if peer != index and peer not in damaged]
    if index not in digests or digests[index] in intact:
        return False
    if len(intact) == 2:
        return intact[0] == intact[1]
    is_peer_waiting = any(not peer.is_running for peer in peers) and can_peers_form_quorum(peers)
    return index in damaged and len(intact) == 1 and is_peer_waiting


def can_peers_form_quorum(peers: Sequence[MemberStatus]) -> bool:
    """Return whether both peers answer, and each runs or has a log to resume from."""
    return sum(peer.is_running or peer.position != (0, 0) for peer in peers) == 2


def mask_log_position(status: MemberStatus) -> MemberStatus:
    """Return status with an empty log. A used log still prevents the start of a new cluster."""
    return replace(status, position=(0, 0), has_unreported_log=not _are_unused([status]))


def _are_unused(members: Sequence[MemberStatus]) -> bool:
    return all(
        member.position[0] <= _BOOTSTRAP_TERM and not member.has_unreported_log
        for member in members
    )
