from unittest.mock import Mock

from orbital_rebalancer.checker.summary.values import _count_uncommitted_rounds


def build_round(parent):
    state = Mock(round_count=parent.round_count + 1 if parent else 0)
    state.parent = parent
    state.list_ancestors.return_value = [*(parent.list_ancestors() if parent else ()), state]
    return state


def test_shorter_of_two_forks_after_the_last_version_is_abandoned():
    head = build_round(None)
    states = [head, build_round(head), longer := build_round(head), build_round(longer)]
    counts = _count_uncommitted_rounds(
        Mock(head=head, states=dict(enumerate(states)), finish=None), {}
    )
    assert counts == {"abandoned_round_count": 1, "surplus_round_count": 2}
