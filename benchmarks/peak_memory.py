"""Run a command of orbital-rebalancer, and print its times and the peak of its summed PSS in MiB.

python benchmarks/peak_memory.py check RUN_DIRECTORY
"""

import json
import resource
import subprocess
import sys
import time

import psutil
from resource_estimates import COMMAND, measure_memory_bytes

SAMPLE_INTERVAL_S = 0.2


def main():
    started_s, peak_bytes = time.perf_counter(), 0
    with psutil.Popen([*COMMAND, *sys.argv[1:]], stdout=subprocess.DEVNULL) as command:
        while command.poll() is None:
            peak_bytes = max(peak_bytes, measure_memory_bytes(command))
            time.sleep(SAMPLE_INTERVAL_S)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    result = {
        "exit_status": command.returncode,
        "wall_s": round(time.perf_counter() - started_s, 1),
        "cpu_s": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_mib": peak_bytes >> 20,
        "largest_rss_mib": usage.ru_maxrss >> 10,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
