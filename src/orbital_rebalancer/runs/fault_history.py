"""The faults that a run injected."""

import contextlib

import msgspec

from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.records.run_directory import RunDirectory


def read_injected_faults(directory: RunDirectory) -> list[FaultInjected]:
    """Return each fault once, in time order, without decoding the other events."""
    faults = {}
    for path in sorted(directory.history.glob("host-0-*.jsonl")):
        with path.open("rb") as lines:
            for line in lines:
                if line.startswith(b'{"event":"FaultInjected"'):
                    with contextlib.suppress(msgspec.DecodeError):  # a partial line
                        fault = msgspec.json.decode(line, type=FaultInjected)
                        faults[fault.fault_id] = fault
    return sorted(faults.values(), key=lambda fault: fault.time_s)
