"""The restart rule, checked exhaustively on a model of three logs."""

import itertools

from orbital_rebalancer.etcd.restart import (
    MemberStatus,
    StartMode,
    choose_start_mode,
    is_bootstrap_abandoned,
)


def build_status(index, length, is_running=False):
    position = (2, length) if length and not is_running else (0, 0)
    return MemberStatus(index, is_running, f"nonce{index}", position)


def explore_running_sets(lengths, running):
    """Yield every reachable set of running members, whichever peers answer."""
    yield running
    statuses = [build_status(i, length, i in running) for i, length in enumerate(lengths)]
    for index in {0, 1, 2} - running:
        peers = statuses[:index] + statuses[index + 1 :]
        modes = {choose_start_mode(statuses[index], view) for view in (peers, peers[:1], peers[1:])}
        assert StartMode.BOOTSTRAP not in modes
        if StartMode.RESUME in modes:
            yield from explore_running_sets(lengths, running | {index})


def test_every_reachable_quorum_holds_every_acknowledged_entry():
    for lengths in itertools.product([1, 2, 3], repeat=3):
        committed_length = sorted(lengths)[1]
        for damaged, survivor in itertools.product(range(3), [None, 0, 1, 2]):
            if damaged == survivor:
                continue
            for damaged_length in range(lengths[damaged] + 1):
                on_disk = [damaged_length if i == damaged else n for i, n in enumerate(lengths)]
                running_sets = explore_running_sets(on_disk, {survivor} - {None})
                quorums = [running for running in running_sets if len(running) >= 2]
                assert quorums
                for running in quorums:
                    assert len(running) == 2
                    assert max(on_disk[i] for i in running) >= committed_length


def test_two_empty_members_form_no_quorum():
    assert all(len(running) < 2 for running in explore_running_sets([5, 0, 0], set()))


def test_member_beside_running_peers_never_keeps_its_identity():
    peers = [build_status(index, 0, is_running=True) for index in (1, 2)]
    assert choose_start_mode(build_status(0, 9), peers) is StartMode.REJOIN
    assert choose_start_mode(build_status(0, 9), []) is StartMode.WAIT


def test_bootstrap_requires_all_members_and_their_current_nonces():
    first, second, third = (build_status(index, 0) for index in range(3))
    assert choose_start_mode(first, [second]) is StartMode.WAIT
    assert choose_start_mode(second, [first, third]) is StartMode.WAIT
    assert choose_start_mode(first, [second, third]) is StartMode.BOOTSTRAP
    founder = MemberStatus(0, True, bootstrap_nonces=("nonce0", "nonce1", "nonce2"))
    assert choose_start_mode(second, [founder, third]) is StartMode.BOOTSTRAP
    restarted = [MemberStatus(index, False, "renewed") for index in (1, 2)]
    assert choose_start_mode(restarted[0], [founder, third]) is StartMode.WAIT
    assert not is_bootstrap_abandoned(founder, [restarted[0], third])
    assert is_bootstrap_abandoned(founder, restarted)


def test_interrupted_bootstrap_starts_again():
    statuses = [MemberStatus(0, False, "a", (1, 3)), build_status(1, 0), build_status(2, 0)]
    assert choose_start_mode(statuses[0], statuses[1:]) is StartMode.BOOTSTRAP
    assert choose_start_mode(statuses[0], statuses[1:2]) is StartMode.WAIT
