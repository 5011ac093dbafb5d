"""Follow a run's commit log in etcd as an outside client, and print each entry as a JSON line.

    python benchmarks/fault_observer.py RUN_NAME ENDPOINT... > observed.jsonl
    orbital-rebalancer check RUN_DIRECTORY --observed observed.jsonl

Run it on a machine that no fault hits. The second command then requires every line to be
in the final log, and wall_s shows how long each outage lasted.
"""

import argparse
import base64
import hashlib
import json
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from orbital_rebalancer.records.log import decode_log_record
from orbital_rebalancer.storage.commit_log import LogUnavailableError
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.transport.credentials import derive_credentials, read_secret

POLL_INTERVAL_S = 0.05


def follow_log(log: EtcdLog, has_payloads: bool) -> None:
    """Return after the last entry of the job."""
    index, term = 0, 0
    while True:
        with suppress(LogUnavailableError):
            if (leadership := log.get_leadership()).term != term:
                term = leadership.term
                print(json.dumps({"wall_s": time.time(), **leadership._asdict()}), flush=True)
            for entry in log.read_entries(index):
                record = decode_log_record(entry.payload)
                row = {"wall_s": time.time(), "index": entry.index, "term": entry.term}
                row |= {"kind": type(record).__name__, "epoch": getattr(record, "epoch", None)}
                if hasattr(record, "silent"):
                    row |= {"silent_count": int(record.silent.sum()), "time_s": record.time_s}
                    row |= {"leader": record.leader, "has_round": bool(record.get_round())}
                row["sha256"] = hashlib.sha256(entry.payload).hexdigest()
                if has_payloads:
                    row["payload"] = base64.b64encode(entry.payload).decode()
                print(json.dumps(row), flush=True)
                index = entry.index + 1
                if row["kind"] == "Finish":
                    return
        time.sleep(POLL_INTERVAL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_name")
    parser.add_argument("endpoints", nargs="+")
    parser.add_argument("--payloads", action="store_true", help="include them, for host_audit.py")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as key_directory:
        secret = read_secret()
        credentials = derive_credentials(secret, Path(key_directory)) if secret else None
        log = EtcdLog(arguments.endpoints, arguments.run_name, credentials)
        follow_log(log, arguments.payloads)


if __name__ == "__main__":
    main()
