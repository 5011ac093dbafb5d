"""Apply real faults to running jobs, and audit each against P1 to P4 without relying on `check`.

    python benchmarks/fault_check.py OUTPUT_DIRECTORY all -- SCENARIO [OPTIONS OF run]

Each case prints one JSON line, and exit status 1 means a violation. The first case must be "none",
the reference of those that may not change the result. A fault strikes when the history shows a
message in mid-stream. The scenario may schedule faults, except ones that destroy tiles.
The cases with "orbit" in their names are skipped unless a satellite led the first case.
journal/fault-check.md lists the jobs and their results.
"""

import ctypes
import json
import os
import random
import resource
import shutil
import signal
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from fault_files import read_records, verify_records
from fault_job import BUNDLE_KINDS, Job, JobEndedError, Store, send_signal, suspend_processes
from fault_runs import check_run, parse_case_arguments, read_last_message
from fault_storage import add_bad_sector, enable_read_faults, interrupt_reads, truncate_journal

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import decode_log_record, find_finish
from orbital_rebalancer.runtime.etcd_cluster import run_local_etcd

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
FATAL_SIGNALS = [signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT, signal.SIGTERM, signal.SIGBUS]
LAUNCHER_SIGNALS = [signal.SIGKILL, signal.SIGINT, signal.SIGSEGV]
BUSY_PROCESS_COUNT = 8
MAX_ENTRIES_PER_RESTART = 20
REPLICA_SLICES = {"leader": slice(1), "standbys": slice(1, None), "replicas": slice(None)}
SUMMARY_KEYS = (
    "mission_time_s", "round_count", "moved_tile_count", "restored_tile_count", "term_count",
    "unscheduled_fault_count", "abandoned_round_count", "verdict",
)  # fmt: skip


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


def kill_and_resume(job: Job, number: int | None = None) -> None:
    job.kill_hosts(number=number)
    job.follow_log()
    job.audit.audit_stopped_job()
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
        if kind in ("empty", "replace", "delete"):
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
            job.record_destruction(store)
            damage_directory(store, kind, old_files)
        send_signal(random.choice([[], processes]), signal.SIGKILL)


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
            job.record_destruction(store)
            damage_directory(store, "empty", {})


def corrupt_tile(job: Job, store: Path, tile_id: int) -> None:
    """Damage each record of tile_id in store, without changing any other tile."""
    size = decode_log_record(job.audit.payloads[0]).record_byte_count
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
    job.kill_hosts(index)
    for store in job.directories[index].glob("satellites/*") if lost_name == "satellites" else ():
        job.record_destruction(store)
    if lost_name:
        shutil.rmtree(job.directories[index] / lost_name, ignore_errors=True)
    job.wait_for_commits(2)
    job.start_host(index)
    stores = job.directories[index] / "satellites"
    job.wait_until(lambda: any(path.parent == stores for path in job.map_open_paths()))
    job.wait_for_commits(2)


def freeze_leader_host(job: Job, get_host: Callable[[Job], int] = get_leader_host) -> None:
    """The deposed leader continues in mid-epoch."""
    processes = job.list_processes(get_host(job))
    job.wait_for_message()
    with suspend_processes(processes):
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
    "freezes",
    "overload",
    "auxiliaries",
    "hosts_none",
    "hosts_resume",
)


def audit_returns(job: Job, previous: dict[str, Any]) -> None:
    """Resume a finished run, whose summary is previous. Its recoverable tiles must return."""
    job.start_host(0)
    with suppress(JobEndedError):
        job.wait_until(lambda: time.sleep(0.02))
    run = job.directories[0]
    summary = json.loads((run / "summary.json").read_text()) | check_run(run)
    job.audit.require_valid(not summary["violations"], "check", summary["violations"][:3])
    job.audit.audit_finished_job(summary)
    before, after = (sum(item["missing_tile_counts"].values()) for item in (previous, summary))
    detail = before, after, previous["recoverable_tile_count"]
    job.audit.require_valid(before - after >= detail[2], "P1 resume returns tiles", detail)
    job.audit.counts["resumed_return_count"] = before - after


def run_case(directory: Path, case: str, options: list[str], outcomes: list[Any]) -> bool:
    """Print the result of case, and return whether it has no violation."""
    if "orbit" in case and outcomes and not outcomes[0][-1]:
        return True
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        endpoints = []
        if case.startswith("hosts"):
            endpoints = list(stack.enter_context(run_local_etcd(directory / "etcd")).endpoints)
        job = Job(directory, options, endpoints)
        stack.callback(job.kill_hosts)
        for index in range(len(job.directories)):
            job.start_host(index)
        with suppress(JobEndedError):
            for apply_fault in CASES[case]:
                job.wait_for_commits(random.randint(1, 2))
                apply_fault(job)
                job.fault_count += 1
            job.wait_until(lambda: time.sleep(0.02))
    audit, run = job.audit, job.directories[0]
    for index, launcher in job.launchers.items():
        detail = launcher.returncode, read_last_message(job.directories[index])
        audit.require_valid(launcher.returncode in (0, 4, -signal.SIGKILL), "exit status", detail)
    check = check_run(run)
    if "error" in check or not (run / "summary.json").exists():
        print(json.dumps({"case": case, "violations": [*audit.violations, "no result"]}))
        return False
    audit.require_valid(not check["violations"], "check", check["violations"][:3])
    summary = json.loads((run / "summary.json").read_text()) | check
    audit.audit_finished_job(summary)
    if summary["recoverable_tile_count"] and not endpoints:
        audit_returns(job, summary)
    totals = summary["mission_time_s"], summary["energy_wh"], audit.counts["lease_count"]
    outcomes.append((summary["model_sha256"], *totals))
    if case in UNCHANGED_CASES:
        audit.require_valid(outcomes[-1] == outcomes[0], "same result", (outcomes[-1], outcomes[0]))
    result = {"case": case, "fault_count": job.fault_count} | {
        key: summary[key] for key in SUMMARY_KEYS
    }
    result |= {
        "unverified": check["unverified"],
        "max_commit_gap_s": round(job.max_commit_gap_s, 1),
    }
    result |= {"violations": audit.violations[:5], "comparisons": audit.counts}
    print(json.dumps(result), flush=True)
    if not audit.violations:
        shutil.rmtree(directory)
    return not audit.violations


def main() -> None:
    arguments = parse_case_arguments(__doc__, CASES, "run")
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job inherits SIG_IGN
    output_directory, outcomes = arguments.output.resolve(), []
    results = []
    for case in arguments.cases:
        with ExitStack() as stack:
            if case.startswith("read_"):
                stack.enter_context(enable_read_faults(output_directory / "bad-extents"))
            results.append(run_case(output_directory / case, case, arguments.options, outcomes))
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
