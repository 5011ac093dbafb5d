"""Whether a host may open the files and start the processes of its satellites."""

import resource

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.system_limits import list_process_limits

DESCRIPTORS_PER_SATELLITE = 3
"""A listener and both ends of the control socket. Several hosts add a second listener."""
DESCRIPTOR_RESERVE = 512
PROCESS_RESERVE = 16
"""The coordinator, its planner, the launcher's tasks, and the threads of these."""


def count_processes(satellite_count: int) -> int:
    """Return about how many processes and threads a host with satellite_count satellites starts."""
    return satellite_count + PROCESS_RESERVE


def _count_descriptors(satellite_count: int, host_count: int) -> int:
    descriptor_count = DESCRIPTORS_PER_SATELLITE + (host_count > 1)
    return descriptor_count * (satellite_count // host_count + 1) + DESCRIPTOR_RESERVE


def describe_limit_shortfall(satellite_count: int, host_count: int) -> str | None:
    """Return None if the hard limits suffice for one host's share of the satellites."""
    share_count = -(-satellite_count // host_count)
    descriptor_count = _count_descriptors(satellite_count, host_count)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < descriptor_count:
        return (
            f"{share_count} satellites need {descriptor_count} open files, but `ulimit -Hn` is "
            f"{hard_limit}"
        )
    limit = min(list_process_limits(), default=None)
    if limit is not None and limit.available_count < count_processes(share_count):
        return (
            f"{share_count} satellites need {count_processes(share_count)} processes, but "
            f"{limit.source} is {limit.total_count}, of which {limit.available_count} are unused"
        )
    return None


def raise_soft_limits(satellite_count: int, host_count: int) -> None:
    """Raise the limits of open files and processes. Raise InputError if they cannot suffice."""
    if shortfall := describe_limit_shortfall(satellite_count, host_count):
        raise InputError(shortfall)
    descriptor_count = _count_descriptors(satellite_count, host_count)
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, descriptor_count), hard_limit))
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NPROC)
    resource.setrlimit(resource.RLIMIT_NPROC, (hard_limit, hard_limit))
