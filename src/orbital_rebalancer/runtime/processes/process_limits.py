"""Whether a host may open the files and start the processes of its satellites."""

import resource

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.system_limits import list_process_limits

MAX_FORK_BATCH_SIZE = 2048
"""The launcher holds both ends of a satellite's control socket until its batch is forked."""
IN_PROCESS_DESCRIPTORS_PER_SATELLITE = 2
"""Its directory and its gauge. The open files of its BatchingDisk come on top."""
MIN_OPEN_FILE_COUNT, MAX_OPEN_FILE_COUNT = 2, 8
"""Of a BatchingDisk. With fewer than about five, a satellite reopens files in every round."""
DESCRIPTOR_RESERVE = 512
PROCESS_RESERVE = 16
"""The coordinator, its planner, the launcher's tasks, and the threads of these."""
IN_PROCESS_PROCESS_COUNT = 4
"""The command, the engine, the forecast and a thread."""


def count_processes(satellite_count: int, engine: Engine = "processes") -> int:
    """Return about how many processes and threads a host with satellite_count satellites starts."""
    return satellite_count + PROCESS_RESERVE if engine == "processes" else IN_PROCESS_PROCESS_COUNT


def _count_descriptors(satellite_count: int, host_count: int, engine: Engine = "processes") -> int:
    if engine == "in-process":
        descriptor_count = IN_PROCESS_DESCRIPTORS_PER_SATELLITE + MIN_OPEN_FILE_COUNT
        return descriptor_count * satellite_count + DESCRIPTOR_RESERVE
    share_count = satellite_count // host_count + 1
    batch_count = 2 * min(share_count, MAX_FORK_BATCH_SIZE)
    return _count_listeners(share_count, host_count) + batch_count + DESCRIPTOR_RESERVE


def _count_listeners(share_count: int, host_count: int) -> int:
    return share_count * (1 + (host_count > 1))


def _count_preferred_descriptors(share_count: int, host_count: int) -> int:
    return _count_listeners(share_count, host_count) + 2 * (share_count + 1) + DESCRIPTOR_RESERVE


def can_keep_listeners(share_count: int, host_count: int) -> bool:
    """Return whether a launcher has descriptors for its satellites' listeners while they run.

    Otherwise it binds a port again after the end of its process, and until then peers are refused.
    """
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return _count_preferred_descriptors(share_count, host_count) <= soft_limit


def _describe_descriptor_shortfall(satellite_count: int, descriptor_count: int) -> str | None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < descriptor_count:
        return (
            f"{satellite_count} satellites need {descriptor_count} open files, but `ulimit -Hn` is "
            f"{hard_limit}"
        )
    return None


def _raise_descriptor_limit(descriptor_count: int) -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (min(max(soft_limit, descriptor_count), hard_limit), hard_limit)
    )


def describe_limit_shortfall(
    satellite_count: int, host_count: int, engine: Engine = "processes"
) -> str | None:
    """Return None if the hard limits suffice for one host's share of the satellites."""
    share_count = -(-satellite_count // host_count)
    descriptor_count = _count_descriptors(satellite_count, host_count, engine)
    if shortfall := _describe_descriptor_shortfall(share_count, descriptor_count):
        return shortfall
    limit = min(list_process_limits(), default=None)
    process_count = count_processes(share_count, engine)
    if limit is not None and limit.available_count < process_count:
        return (
            f"{share_count} satellites need {process_count} processes, but "
            f"{limit.source} is {limit.total_count}, of which {limit.available_count} are unused"
        )
    return None


def raise_soft_limits(satellite_count: int, host_count: int) -> None:
    """Raise the limits of open files and processes. Raise InputError if they cannot suffice."""
    if shortfall := describe_limit_shortfall(satellite_count, host_count):
        raise InputError(shortfall)
    _raise_descriptor_limit(
        _count_preferred_descriptors(satellite_count // host_count + 1, host_count)
    )
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NPROC)
    resource.setrlimit(resource.RLIMIT_NPROC, (hard_limit, hard_limit))


def raise_in_process_limit(satellite_count: int) -> None:
    """Raise the limit of open files for the in-process engine, or else InputError."""
    descriptor_count = _count_descriptors(satellite_count, 1, "in-process")
    if shortfall := _describe_descriptor_shortfall(satellite_count, descriptor_count):
        raise InputError(shortfall)
    descriptor_count += (MAX_OPEN_FILE_COUNT - MIN_OPEN_FILE_COUNT) * satellite_count
    _raise_descriptor_limit(descriptor_count)


def count_open_files(satellite_count: int) -> int:
    """Return how many files each satellite may keep open after raise_in_process_limit."""
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    spare_count = soft_limit - _count_descriptors(satellite_count, 1, "in-process")
    return min(MIN_OPEN_FILE_COUNT + spare_count // satellite_count, MAX_OPEN_FILE_COUNT)
