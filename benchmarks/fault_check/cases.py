"""The real faults, and the cases that each apply one kind of them.

A fault strikes when the history shows a message in mid-stream. The cases with "orbit" in their
names need a job that a satellite leads, and "snapshots" needs one of over 256 epochs.
"""

import ctypes
import os
import random
import shutil
import signal
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import load_file

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import find_finish

from .audit import Erasure
from .commands import read_last_message, start_command
from .files import read_file, read_records, verify_records
from .job import BUNDLE_KINDS, COMMIT_TIMEOUT_S, Job, Store, send_signal, suspend_processes
from .storage_faults import add_bad_sector, interrupt_reads, truncate_journal

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
FATAL_SIGNALS = [signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT, signal.SIGTERM, signal.SIGBUS]
LAUNCHER_SIGNALS = [signal.SIGKILL, signal.SIGINT, signal.SIGSEGV]
BUSY_PROCESS_COUNT = 8
MAX_ENTRIES_PER_RESTART = 20
STOPPED_CHECK_PROBABILITY = 0.25
ERASURE_KINDS = ("empty", "replace", "delete")
REPLICA_SLICES = {"leader": slice(1), "standbys": slice(1, None), "replicas": slice(None)}


def select_stores(job: Job, role: str) -> list[Store]:
    """Wait for a message, and return the running satellites that have role."""
    if role not in REPLICA_SLICES:
        kinds = {"any": (), "tiles": (HopKind.TILES,), "relay": BUNDLE_KINDS}[role]
        return [job.wait_for_message(*kinds)]
    job.list_replicas()
    stores = job.map_stores()
    job.wait_for_message()
    time.sleep(random.choice([0, random.random() / 4]))
    return [stores[node] for node in job.list_replicas()[REPLICA_SLICES[role]] if node in stores]


def kill_satellites(job: Job, role: str = "any", numbers: list[int] = FATAL_SIGNALS) -> None:
    send_signal([process for _, process in select_stores(job, role)], random.choice(numbers))


def signal_coordinator(job: Job, numbers: list[int] = FATAL_SIGNALS) -> None:
    path = job.directories[0] / "commit-log.sqlite"
    leader = job.wait_until(lambda: job.map_open_paths().get(path))
    job.wait_for_message()
    send_signal([leader], random.choice(numbers))


def signal_auxiliaries(job: Job, number: int) -> None:
    """Model workers are hit while they serve the requests that follow a broadcast."""
    processes = job.list_auxiliaries()
    job.wait_for_message(HopKind.BROADCAST)
    send_signal(random.sample(processes, random.randint(1, len(processes))), number)


def hang_satellites(job: Job, role: str = "any") -> None:
    for _, process in select_stores(job, role):
        for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
            assert ctypes.CDLL(None).ptrace(request, process.pid, None, None) == 0, "ptrace failed"
    job.wait_for_commits(2)


def kill_and_resume(
    job: Job, number: int | None = None, while_stopped: Callable[[], None] = lambda: None
) -> None:
    job.kill_hosts(number=number)
    job.follow_log()
    job.audit.audit_stopped_job()
    # `check` rightly fails a stopped job whose satellites have yet to notice a disk fault.
    if random.random() < STOPPED_CHECK_PROBABILITY and not any(job.audit.destroyed.values()):
        job.client.send_request("check", "--json")
    while_stopped()
    job.audit.restart_count += 1
    for index in job.launchers:
        job.start_host(index)


def restart_job(job: Job, number: int | None = None) -> None:
    job.wait_for_message()
    time.sleep(random.choice([0, random.random()]))
    kill_and_resume(job, number)


def restart_job_until_end(job: Job) -> None:
    """The kills follow log entries of every kind, including those after the last round."""
    while True:
        kill_and_resume(job)
        job.fault_count += 1
        job.wait_for_entries(random.randint(1, MAX_ENTRIES_PER_RESTART))
        time.sleep(random.choice([0, random.random() / 10]))


def freeze_job(job: Job, first_index: int = 0) -> None:
    """A first_index of 1 leaves the launcher running."""
    processes = job.list_processes()[first_index:]
    job.wait_for_message()
    with suspend_processes(processes):
        time.sleep(3)


def overload_job(job: Job) -> None:
    """For two commits, the job shares one core with BUSY_PROCESS_COUNT busy loops."""
    cores, command = psutil.Process().cpu_affinity(), [sys.executable, "-c", "while True: pass"]
    with ExitStack() as stack:
        loops = [stack.enter_context(psutil.Popen(command)) for _ in range(BUSY_PROCESS_COUNT)]
        stack.callback(send_signal, loops, signal.SIGKILL)
        for allowed_cores in [random.choice(cores)], cores:
            for process in job.list_processes() + loops:
                with suppress(psutil.NoSuchProcess):
                    process.cpu_affinity(allowed_cores)
            job.wait_for_commits(0 if allowed_cores is cores else 2)


def damage_directory(store: Path, kind: str, old_files: dict[Path, bytes]) -> None:
    for path in list(store.iterdir()):
        path.chmod(0o644)  # Segment 0 is read-only.
        if kind in ERASURE_KINDS:
            path.unlink()
        elif kind == "truncate":
            os.truncate(path, path.stat().st_size // 2)
        elif kind == "corrupt" and (data := bytearray(path.read_bytes())):
            for offset in random.randrange(len(data)), -1:
                data[offset] ^= 0xFF
            path.write_bytes(data)
    if kind == "delete":
        store.rmdir()
    for path, old_data in old_files.items() if kind in ("replace", "overwrite") else ():
        path.write_bytes(old_data)


def destroy_store(job: Job, store: Path, kind: str, old_files: dict[Path, bytes]) -> None:
    """Damage the directory of a stopped or suspended satellite, and tell the audit."""
    job.record_destruction(store)
    with job.record_erasure([store] if kind in ERASURE_KINDS else []):
        damage_directory(store, kind, old_files)


def damage_stores(job: Job, kind: str, role: str = "tiles") -> None:
    """Half of the time the processes are killed too.

    They are suspended only so that the audit knows exactly what was on their disks.
    """
    stores = dict(select_stores(job, role))
    processes = list(stores.values())
    with suspend_processes(processes):
        copies = {store: {path: path.read_bytes() for path in store.iterdir()} for store in stores}
    if kind in ("replace", "overwrite"):
        job.wait_for_commits(2)
        job.wait_for_message(HopKind.TILES)
    with suspend_processes(processes):
        for store, old_files in copies.items():
            destroy_store(job, store, kind, old_files)
        send_signal(random.choice([[], processes]), signal.SIGKILL)


def damage_stopped_stores(job: Job, kind: str) -> None:
    """Kill the job, damage two stores, and resume."""
    stores = [path for host in job.directories for path in host.glob("satellites/*")]
    with suspend_processes(job.list_processes()):
        copies = {
            store: {path: path.read_bytes() for path in store.iterdir()}
            for store in random.sample(stores, 2)
        }
    job.wait_for_commits(3 if kind == "replace" else 0)

    def damage_directories() -> None:
        for store, old_files in copies.items():
            destroy_store(job, store, kind, old_files)

    kill_and_resume(job, while_stopped=damage_directories)


def list_ground_files(job: Job) -> list[str]:
    """Return the names of the committed files with the ground's tiles."""
    files = (commit.ground_files for commit in job.audit.commits)
    return [item.tiles for item in files if item and item.tiles]


def damage_ground_files(job: Job, names: list[str]) -> None:
    """Delete one of the ground's files in names and corrupt another, on all hosts."""
    job.follow_log()
    if find_finish(reversed(job.audit.payloads)):
        return  # the run may already have verified the files
    held = job.audit.read_ground_tiles()
    for is_corrupted, name in enumerate(random.sample(names, min(2, len(names)))):
        job.audit.destroyed_file_names.add(name)
        for path in (host / "tensors" / name for host in job.directories):
            if data := read_file(path):
                path.unlink()
                if is_corrupted:
                    path.write_bytes(data[:-1] + bytes([data[-1] ^ 0xFF]))
    destroyed = set(held.tolist()).difference(job.audit.read_ground_tiles().tolist())
    job.audit.destroyed[job.audit.ground_index] |= destroyed
    times_s = [job.audit.get_planned_time_s()] * 2
    ids = np.array(sorted(destroyed), np.int64)
    job.audit.erasures.append(Erasure(job.audit.ground_index, ids, *times_s))
    job.audit.counts["destroyed_ground_tile_count"] += len(destroyed)


def damage_live_ground(job: Job) -> None:
    names = job.wait_until(lambda: list_ground_files(job))
    with suspend_processes(job.list_processes()):
        damage_ground_files(job, names)


def damage_stopped_ground(job: Job) -> None:
    names = job.wait_until(lambda: list_ground_files(job))
    kill_and_resume(job, while_stopped=lambda: damage_ground_files(job, names))


def damage_copied_ground_tiles(job: Job) -> None:
    """Stop the job, and destroy the ground's files of which a satellite still has some tiles."""
    run = job.directories[0]

    def damage_files() -> None:
        job.follow_log()
        copies = np.concatenate([job.audit.read_store(store) for store in run.glob("satellites/*")])
        names = [
            name
            for name in set(list_ground_files(job)) - job.audit.destroyed_file_names
            if np.isin(load_file(run / "tensors" / name)["tile_ids"], copies).any()
        ]
        damage_ground_files(job, sorted(names))

    job.wait_until(lambda: list_ground_files(job))
    kill_and_resume(job, while_stopped=damage_files)


def finish_without_ground_tiles(job: Job) -> None:
    job.kill_hosts()
    job.follow_log()
    damage_ground_files(job, list_ground_files(job))
    job.start_host(0, ["--finish"])


def damage_caches(job: Job, includes_copies: bool = False) -> None:
    """Restart the job with damaged snapshots.

    With includes_copies, a host must also fetch its archive and an input, so it may join late.
    """

    def damage_files() -> None:
        paths = [path for host in job.directories for path in host.glob("snapshots/*")]
        if includes_copies:
            host = random.choice(job.directories)
            paths += [*host.glob("log-archive/*"), random.choice(list(host.glob("inputs/*")))]
        for path in paths:
            data = bytearray(path.read_bytes() or b"0")
            data[random.randrange(len(data))] ^= 0xFF
            path.unlink()  # An input may be a hard link into the cache.
            if content := random.choice([data, data[: len(data) // 2], None]):
                path.write_bytes(content)
        job.audit.counts["damaged_cache_count"] += len(paths)

    kill_and_resume(job, while_stopped=damage_files)


def restore_old_log(job: Job) -> None:
    """`resume` must refuse a log that is older than the models, and continue on the new one."""
    run = job.directories[0]

    def read_log() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in run.glob("commit-log.sqlite*")}

    def write_log(files: dict[Path, bytes]) -> None:
        for path in run.glob("commit-log.sqlite*"):
            path.unlink()
        for path, data in files.items():
            path.write_bytes(data)

    def resume_on_old_log() -> None:
        job.client.finish_requests()
        files = read_log()
        write_log(old_files)
        status = start_command(run, "resume", run).wait(COMMIT_TIMEOUT_S)
        job.audit.require_valid(status == 1, "P2 old log is refused", read_last_message(run))
        write_log(files)

    old_files: dict[Path, bytes] = {}
    kill_and_resume(job, while_stopped=lambda: old_files.update(read_log()))
    version_count = len(job.audit.versions)
    job.wait_until(lambda: len(job.audit.versions) > version_count + 1)
    kill_and_resume(job, while_stopped=resume_on_old_log)


def finish_job(job: Job) -> None:
    job.kill_hosts()
    job.start_host(0, ["--finish"])


def wait_for_snapshot(job: Job) -> None:
    job.wait_until(lambda: any(job.directories[0].glob("snapshots/*")))
    job.wait_for_commits(10)


def corrupt_new_tiles_until_end(job: Job) -> None:
    """No satellite notices the last damage, so the run ends with tiles that former owners hold."""
    while True:
        for store, process in job.map_stores().values():
            with suspend_processes([process]):
                job.fault_count += corrupt_newest_segment(job, store)
        job.wait_for_commits(1)


def corrupt_newest_segment(job: Job, store: Path) -> bool:
    """Damage one received tile, and return whether there was one. Only that tile may be lost."""
    path = max(store.glob("segment-[1-9]*.tiles"), key=os.path.getmtime, default=None)
    if path is None or not (data := path.read_bytes()):
        return False
    held = set(job.audit.read_store(store).tolist())
    job.follow_log()
    if find_finish(reversed(job.audit.payloads)):
        return False  # the run may already have verified this store
    path.write_bytes(bytes([data[0] ^ 0xFF]) + data[1:])
    if not (destroyed := held.difference(job.audit.read_store(store).tolist())):
        path.write_bytes(data)  # the journal lacks the tile, or it was already damaged
    job.audit.destroyed[int(store.name)] |= destroyed
    return bool(destroyed)


def damage_handoff(job: Job, end: str, is_latent: bool) -> None:
    """Destroy tiles at one end of a recent transfer, while the other end misses a plan."""
    job.wait_for_message(HopKind.TILES)
    job.follow_log()
    plans = [plan for plan in job.audit.plans.values() if len(plan.shipments)]
    if not plans:
        return
    transfer, tile_id, _ = random.choice(plans[-1].shipments.tolist())
    job.wait_for_commits(random.randint(0, 2))
    row, stores = plans[-1].schedule.transfers[transfer], job.map_stores()
    if not {row["source"], row["target"]} <= stores.keys():
        return
    store, process = stores[row[end]]
    send_signal([stores[row["source" if end == "target" else "target"]][1]], signal.SIGKILL)
    with suspend_processes([process]):
        if is_latent:
            corrupt_tile(job, store, tile_id)
        else:
            destroy_store(job, store, "empty", {})


def corrupt_tile(job: Job, store: Path, tile_id: int) -> None:
    """Damage each record of tile_id in store, without changing any other tile."""
    size = job.audit.genesis.record_byte_count
    job.follow_log()
    if find_finish(reversed(job.audit.payloads)):
        return  # the run may already have verified this store
    for path in store.glob("segment-*.tiles"):
        words = read_records(path, size).copy()
        if (is_copy := verify_records(words, np.full(len(words), tile_id))).any():
            words[is_copy, 0] ^= np.uint64(1)
            path.chmod(0o644)
            path.write_bytes(words.tobytes())
            job.audit.destroyed[int(store.name)].add(tile_id)


def get_leader_host(job: Job) -> int:
    return int(job.log.get_leadership().leader_id.partition("-")[0])


def get_satellite_leader_host(job: Job) -> int:
    name = f"satellites/{job.list_replicas()[0]}"
    return next(index for index, host in enumerate(job.directories) if (host / name).exists())


def restart_host(
    job: Job, offset: int = 0, lost_name: str = "", get_host: Callable[[Job], int] = get_leader_host
) -> None:
    """Kill the host that is offset after get_host(job), and delete its directory lost_name."""
    index = (get_host(job) + offset) % len(job.directories)
    job.wait_for_message()
    with job.record_host_outage():
        job.kill_hosts(index)
        if lost_name:
            erase_host_directory(job, index, lost_name)
        job.wait_for_commits(2)
        job.start_host(index)
        stores = job.directories[index] / "satellites"
        job.wait_until(lambda: any(path.parent == stores for path in job.map_open_paths()))
        job.wait_for_commits(2)


def erase_host_directory(job: Job, index: int, lost_name: str) -> None:
    has_stores = lost_name in ("satellites", ".")
    stores = list(job.directories[index].glob("satellites/*")) if has_stores else []
    for store in stores:
        job.record_destruction(store)
    if lost_name == ".":  # The audit keeps the end of the history, which host 0 may lack.
        job.history_directories.append(copy := job.directories[index].with_name(f"lost-{index}"))
        shutil.copytree(job.directories[index] / "history", copy / "history")
    job.audit.has_lost_tensors |= lost_name in ("tensors", ".")
    with job.record_erasure(stores):
        shutil.rmtree(job.directories[index] / lost_name, ignore_errors=True)


def replace_host(job: Job) -> None:
    """Host 0 is spared, because the audit needs its history and the others' copies in it."""
    restart_host(job, lost_name=".", get_host=lambda _: random.choice([1, 2]))


def freeze_leader_host(job: Job, get_host: Callable[[Job], int] = get_leader_host) -> None:
    """The deposed leader continues in mid-epoch."""
    processes = job.list_processes(get_host(job))
    job.wait_for_message()
    with job.record_host_outage(), suspend_processes(processes):
        commit_count, deadline_s = len(job.audit.commits), time.monotonic() + 30
        job.wait_until(
            lambda: len(job.audit.commits) > commit_count + 1 or time.monotonic() > deadline_s
        )
    job.wait_for_commits(2)


DAMAGE_KINDS = ("empty", "replace", "delete", "overwrite", "truncate", "corrupt")
DISK_FAULTS = [partial(damage_stores, kind=kind) for kind in DAMAGE_KINDS]
ORBIT_ROLES = (*REPLICA_SLICES, "relay")
CASES: dict[str, list[Callable[[Job], None]]] = {
    "none": [],
    "signals": 4 * [kill_satellites, kill_satellites, signal_coordinator],
    "resume": 3 * [partial(restart_job, number=number) for number in (None, *LAUNCHER_SIGNALS)],
    "disks": 2 * DISK_FAULTS,
    "hangs": 4 * [hang_satellites, partial(signal_coordinator, numbers=[signal.SIGSTOP])],
    "freezes": 4 * [freeze_job, partial(freeze_job, first_index=1)],
    "overload": 2 * [overload_job],
    "auxiliaries": 2
    * [
        partial(signal_auxiliaries, number=number)
        for number in (*FATAL_SIGNALS[:2], signal.SIGSTOP)
    ],
    "unnoticed_damage": [corrupt_new_tiles_until_end],
    "handoffs": 2
    * [
        partial(damage_handoff, end=end, is_latent=is_latent)
        for is_latent in (True, False)
        for end in ("source", "target")
    ],
    "read_outages": 4 * [interrupt_reads],
    "read_sectors": 3
    * [partial(add_bad_sector, pattern=name) for name in ("*.tiles", "journal-*")],
    "journals": 6 * [truncate_journal],
    "mixed": 2 * [*DISK_FAULTS[:2], signal_coordinator, restart_job, kill_satellites],
    "hosts": 2 * [partial(restart_host, lost_name="tensors"), freeze_leader_host, restart_job],
    "hosts_erased": [partial(restart_host, offset=1, lost_name="satellites"), restart_host],
    "stopped_disks": [
        partial(damage_stopped_stores, kind=kind) for kind in ("empty", "replace", "corrupt")
    ],
    "snapshots": 2 * [wait_for_snapshot, kill_and_resume, damage_caches],
    "old_log": 2 * [restore_old_log],
    "finish": [*4 * [kill_satellites], finish_job],
    "hosts_none": [],
    "hosts_resume": 4 * [restart_job],
    "resume_often": [restart_job_until_end],
    "orbit_kills": 3
    * [*(partial(kill_satellites, role=role) for role in ORBIT_ROLES), signal_coordinator],
    "orbit_stops": 2
    * [
        *(partial(kill_satellites, role=role, numbers=[signal.SIGSTOP]) for role in ORBIT_ROLES),
        partial(hang_satellites, role="leader"),
    ],
    **{
        f"orbit_{role}_disks": [
            partial(damage_stores, kind=kind, role=role) for kind in DAMAGE_KINDS[::-1]
        ]
        for role in ORBIT_ROLES
    },
    "orbit_mixed": 2
    * [
        partial(kill_satellites, role="tiles"),
        partial(kill_satellites, role="leader"),
        *DISK_FAULTS[:2],
        partial(kill_satellites, role="relay", numbers=[signal.SIGSTOP]),
        partial(damage_stores, kind="corrupt", role="replicas"),
        signal_coordinator,
        restart_job,
    ],
    "hosts_orbit": [
        partial(restart_host, get_host=get_satellite_leader_host),
        partial(freeze_leader_host, get_host=get_satellite_leader_host),
        partial(restart_host, get_host=get_satellite_leader_host, lost_name="satellites"),
    ],
}
UNCHANGED_CASES = (
    "none",
    "resume",
    "resume_often",
    "snapshots",
    "old_log",
    "freezes",
    "overload",
    "auxiliaries",
    "hosts_none",
    "hosts_resume",
)
