"""The cores, memory and processes that a container, a batch scheduler or `ulimit` allows.

Every cgroup from the process's own to the root of its hierarchy can set a limit, in version 1 or
2. Slurm sets it on an ancestor, or only states it in the environment.
"""

import math
import os
import re
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import psutil

PROC_DIRECTORY = Path("/proc")
SLURM_VARIABLES = ("SLURM_CPUS_ON_NODE", "SLURM_MEM_PER_NODE", "SLURM_MEM_PER_CPU")
_MEMORY_LIMIT_FILES = ("memory.max", "memory.high", "memory.limit_in_bytes")
_UNRECLAIMABLE_MEMORY_KEYS = ("anon", "shmem", "total_rss", "total_shmem")
"""Of memory.stat in version 2, and in version 1. The kernel evicts cached files before it kills."""
_MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs")


class Limit(NamedTuple):
    available_count: int
    """The bytes or processes that are not in use."""
    total_count: int
    source: str
    """What sets the limit, for messages."""


class _Mount(NamedTuple):
    device: str
    root: str
    """The directory of the file system that is visible at mount_point."""
    mount_point: str
    file_system: str
    options: list[str]


def find_cpu_quota() -> float:
    """Return the number of cores whose time this process may use, or infinity."""
    core_count, _, _ = _read_slurm_variables()
    quotas = [core_count or math.inf]
    for directory in _list_cgroups("cpu"):
        names = ("cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
        fields = " ".join(_read_text(directory / name) for name in names).split()
        if len(fields) == 2 and fields[0].isdecimal():  # "max" or -1 without a quota
            quotas.append(int(fields[0]) / int(fields[1]))
    return min(quotas)


def list_memory_limits() -> list[Limit]:
    """Return the limits on the memory of this process and its children together."""
    memory = psutil.virtual_memory()
    limits = [Limit(memory.available, memory.total, "this machine")]
    for directory in _list_cgroups("memory"):
        statistics = dict(map(str.split, _read_text(directory / "memory.stat").splitlines()))
        used_bytes = sum(int(statistics.get(key, 0)) for key in _UNRECLAIMABLE_MEMORY_KEYS)
        texts = {name: _read_text(directory / name) for name in _MEMORY_LIMIT_FILES}
        # Version 1 also reports the limit of the ancestors that a container cannot see.
        texts["memory.stat"] = statistics.get("hierarchical_memory_limit", "")
        limits += [
            _build_limit(int(text), used_bytes, str(directory / name))
            for name, text in texts.items()
            if text.isdecimal()
        ]
    core_count, node_mib, core_mib = _read_slurm_variables()
    if slurm_mib := node_mib or core_mib * core_count:  # `--mem=0` grants the whole node
        source = "$SLURM_MEM_PER_NODE" if node_mib else "$SLURM_MEM_PER_CPU"
        limits.append(_build_limit(slurm_mib * 2**20, psutil.Process().memory_info().rss, source))
    return limits


def list_address_space_limits() -> list[Limit]:
    """Return the limits on the mappings of each single process, whether resident or not."""
    usage = psutil.Process().memory_info()
    return [
        _build_limit(limit_bytes, used_bytes, source)
        for kind, used_bytes, source in (
            (resource.RLIMIT_AS, usage.vms, "`ulimit -v`"),
            (resource.RLIMIT_DATA, getattr(usage, "data", 0), "`ulimit -d`"),
        )
        if (limit_bytes := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY
    ]


def is_overcommit_disabled() -> bool:
    """Return whether the kernel charges each fork for all of its private writable mappings."""
    return _read_text(PROC_DIRECTORY / "sys/vm/overcommit_memory") == "2"


def list_process_limits() -> list[Limit]:
    """Return the limits on the number of processes and threads that this process cannot raise."""
    limits = [
        _build_limit(int(text), int(_read_text(directory / "pids.current") or 0), str(path))
        for directory in _list_cgroups("pids")
        if (text := _read_text(path := directory / "pids.max")).isdecimal()
    ]
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NPROC)
    if hard_limit != resource.RLIM_INFINITY and os.getuid() != 0:  # The kernel exempts root.
        limits.append(_build_limit(hard_limit, _count_user_threads(), "`ulimit -Hu`"))
    return limits


def is_stored_in_memory(directory: Path) -> bool:
    """Return whether the files in directory use memory, as those in /dev/shm do."""
    device = directory.stat().st_dev
    return any(
        mount.device == f"{os.major(device)}:{os.minor(device)}"
        for mount in _list_mounts()
        if mount.file_system in _MEMORY_FILE_SYSTEMS
    )


def _build_limit(total_count: int, used_count: int, source: str) -> Limit:
    return Limit(max(total_count - used_count, 0), total_count, source)


def _count_user_threads() -> int:
    thread_count = 0
    for path in PROC_DIRECTORY.glob("[0-9]*"):
        with suppress(OSError):  # the process has ended
            if path.stat().st_uid == os.getuid():
                thread_count += len(os.listdir(path / "task"))
    return thread_count


def _read_slurm_variables() -> list[int]:
    """Return the value of each of SLURM_VARIABLES, or 0."""
    texts = (os.environ.get(name, "") for name in SLURM_VARIABLES)
    return [int(text) if text.isdecimal() else 0 for text in texts]


def _read_text(path: Path) -> str:
    """Return "" for a file that this kernel or cgroup lacks."""
    try:
        return path.read_text(errors="surrogateescape").strip()
    except OSError:
        return ""


def _list_mounts() -> Iterator[_Mount]:
    for line in _read_text(PROC_DIRECTORY / "self/mountinfo").splitlines():
        mount_fields, _, file_system_fields = line.partition(" - ")
        device, root, mount_point = map(_unescape_path, mount_fields.split(" ")[2:5])
        file_system, *_, options = file_system_fields.split(" ")
        yield _Mount(device, root, mount_point, file_system, options.split(","))


def _unescape_path(text: str) -> str:
    return re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), text)


def _list_cgroups(controller: str) -> Iterator[Path]:
    """Yield the directories of this process's cgroups for controller, and of their ancestors."""
    paths = {}
    for line in _read_text(PROC_DIRECTORY / "self/cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        if controller in controllers.split(",") or not controllers:
            paths["cgroup" if controllers else "cgroup2"] = PurePosixPath(path)
    for mount in _list_mounts():
        own_path = paths.get(mount.file_system)
        has_controller = mount.file_system == "cgroup2" or controller in mount.options
        if own_path and has_controller and own_path.is_relative_to(mount.root):
            relative_path = own_path.relative_to(mount.root)
            for ancestor in (relative_path, *relative_path.parents):
                yield Path(mount.mount_point, ancestor)
