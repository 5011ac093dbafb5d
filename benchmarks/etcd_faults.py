"""Append under random etcd faults and verify every acknowledged entry.

Each fault kills one to three members at once, sometimes during the previous recovery. When the
cluster was whole, one of them may return with an empty or old directory.
"""

import argparse
import random
import shutil
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.etcd_log import EtcdLog


def build_payload(index):
    return random.Random(index).randbytes(1_200_000 if index % 100 == 0 else 2_000)


def append_until(log, stop_event):
    term, count = log.acquire_term(0, "writer"), 0
    while not stop_event.wait(0.005):
        log.append(term, count, build_payload(count))
        count += 1
    return count


def inject_fault(cluster, rng, backup_root, may_damage):
    """Return the kind of damage."""
    indices = rng.sample(range(3), rng.randint(1, 3))
    for index in indices:
        cluster.kill_member(index)
    damage = rng.choice(["intact", "empty", "old"]) if may_damage else "intact"
    directory = cluster.config.get_member_directory(indices[0])
    backup = backup_root / str(indices[0])
    if damage == "empty":
        shutil.rmtree(directory)
    elif damage == "old" and backup.exists():
        shutil.rmtree(directory)
        backup.rename(directory)
    else:
        damage = "intact"
        if not backup.exists():
            shutil.copytree(directory, backup)
    for index in rng.sample(indices, len(indices)):
        cluster.start_member(index)
        time.sleep(rng.uniform(0, 0.7))
    return damage


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    arguments.work_directory.mkdir(parents=True, exist_ok=True)
    rng, stop_event, damages, recoveries_s = (
        random.Random(arguments.seed),
        threading.Event(),
        [],
        [],
    )
    with (
        tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory,
        run_local_etcd(Path(directory, "etcd"), secret=f"{arguments.seed:016}") as cluster,
        closing(EtcdLog(cluster.endpoints, "faults", cluster.credentials, timeout_s=90)) as log,
        ThreadPoolExecutor() as pool,
    ):
        writer = pool.submit(append_until, log, stop_event)
        deadline, is_whole = time.monotonic() + arguments.duration_s, True
        try:
            while time.monotonic() < deadline or not is_whole:
                time.sleep(rng.uniform(0, 2))
                damages.append(inject_fault(cluster, rng, Path(directory, "backup"), is_whole))
                if is_whole := rng.random() < 0.6:
                    start_s = time.monotonic()
                    cluster.wait_until_ready()
                    recoveries_s.append(time.monotonic() - start_s)
        finally:
            stop_event.set()
        count = writer.result()
        assert [e.payload for e in log.read_entries()] == [build_payload(i) for i in range(count)]
    print(
        f"{count} entries intact after {len(damages)} faults ({damages.count('empty')} empty and "
        f"{damages.count('old')} old disks); three voters again after a median of "
        f"{statistics.median(recoveries_s):.1f} s, at most {max(recoveries_s):.1f} s"
    )


if __name__ == "__main__":
    main()
