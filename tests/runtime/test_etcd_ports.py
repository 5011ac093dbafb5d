"""Concurrent local etcd clusters get different ports."""

import random

from orbital_rebalancer.runtime.etcd_cluster import find_free_addresses


def test_ports_that_are_not_bound_yet_are_not_returned_twice(monkeypatch):
    seed = random.SystemRandom().getrandbits(32)
    monkeypatch.setattr(random, "SystemRandom", lambda: random.Random(seed))
    assert find_free_addresses() != find_free_addresses()
