"""Validates new stopping limits with the gauges of the stopped hosts."""

from collections.abc import Iterator
from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec

from orbital_rebalancer.compat.reading.bundle_loads import build_older_charge, list_older_loads
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.protocol.ground.limits import find_required_gauges, validate_limits
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.results.fault_history import read_loads
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.files.gauge_file import read_gauges

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

_GAUGES = "gauges/"


def publish_gauges(log: StoppedLog) -> None:
    """Leave this stopped host's gauges in etcd, for the host that validates a later horizon."""
    log.discard_stale_gauges()
    name, value = f"{_GAUGES}{log.deployment.host_index}", encode(read_gauges(log.directory.root))
    log.use_log(lambda etcd_log: etcd_log.write_metadata(name, value))


def withdraw_gauges(etcd_log: "EtcdLog", host_index: int) -> None:
    """Call this before the host's satellites run again."""
    etcd_log.write_metadata(f"{_GAUGES}{host_index}", None)


def verify_limits(
    log: StoppedLog, world: World, limits: StoppingLimits, previous: StoppingLimits
) -> int | None:
    """Raise InputError if limits would break P4 or the budget. world is the one for limits.

    Return a satellite whose gauge no host has published although the answer depends on it, if any.
    """

    def validate_against_log(commit_log: Any) -> int | None:
        def read_payloads() -> Iterator[bytes]:
            yield from (entry.payload for entry in commit_log.read_entries())
            if older_charge:  # It is appended only when the job continues.
                yield encode(older_charge)

        payloads = (entry.payload for entry in commit_log.read_entries())
        older_charge = build_older_charge(list_older_loads(log.directory), payloads)

        gauges = read_gauges(log.directory.root)
        if log.host_count > 1:  # Otherwise the history has the debits of every satellite.
            for value in commit_log.list_metadata(_GAUGES).values():
                gauges = msgspec.msgpack.decode(value, type=dict[int, Gauge]) | gauges
            required = find_required_gauges(world, limits, previous, read_payloads())
            if missing := required - gauges.keys():
                return min(missing.intersection(log.satellites) or missing)
        read_debits = partial(read_loads, log.directory, Debited, LoadDebited)
        validate_limits(world, limits, previous, read_payloads, gauges, read_debits)
        return None

    satellite: int | None = log.query_log(validate_against_log, Any)
    return satellite
