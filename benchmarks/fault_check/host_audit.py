"""Audit one host of a finished job that ran on separate machines and lost no disk.

    python -m benchmarks.fault_check.host_audit HOST_DIRECTORY OBSERVED_FILE

OBSERVED_FILE is the output of `fault_observer.py --payloads`. Host 0 also has the history.
"""

import base64
import json
import sys
from pathlib import Path

from .audit import Audit
from .files import decode_events, read_history
from .history import audit_history, group_events


def main() -> None:
    directory, observed_path = (Path(argument).resolve() for argument in sys.argv[1:])
    audit = Audit([directory])
    audit.local_satellites = [int(path.name) for path in directory.glob("satellites/*")]
    for row in decode_events(observed_path.read_bytes()):
        if "payload" not in row:
            continue
        index, payload = row["index"], base64.b64decode(row["payload"])
        if index == len(audit.payloads):
            audit.add_entry(payload)
        else:  # A restarted observer has read it again.
            audit.require_valid(audit.payloads[index] == payload, "P2 entry is unchanged", index)
    if (directory / "commit-log.sqlite").exists():
        audit.audit_final_stores(summary := json.loads((directory / "summary.json").read_bytes()))
        audit_history(audit, group_events(read_history([directory])), summary)
    else:
        audit.audit_stopped_job()
    print(json.dumps({"violations": audit.violations, "comparisons": audit.counts}))
    sys.exit(bool(audit.violations))


if __name__ == "__main__":
    main()
