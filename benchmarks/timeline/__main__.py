"""Run a command, and print where its wall-clock time went.

    python benchmarks/timeline run SCENARIO --output DIRECTORY --check

journal/where-the-time-goes.md explains the tables. Tracing adds about 4% to the times.
TRACED_FUNCTIONS may name further functions, as in tracing.py. SPAN_FILE saves the raw spans.
"""

import os
import resource
import tempfile

from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT


def main():
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)  # before NumPy is imported
    import numpy as np
    from tables import print_tables
    from tracing import Recorder, install_traces

    from orbital_rebalancer.cli import main as cli

    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        install_traces(recorder := Recorder(directory))
        try:
            cli.main()
        finally:
            wall_s = recorder.read_clocks()[0]
            usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
            cpu_s = sum(usage.ru_utime + usage.ru_stime for usage in usages)
            print(f"\n{wall_s:.2f} s, and {cpu_s:.1f} s of CPU time")
            spans = recorder.read_spans()
            if path := os.environ.get("SPAN_FILE"):
                np.savez_compressed(path, spans=spans)
            print_tables(spans, len(os.sched_getaffinity(0)))


if __name__ == "__main__":
    main()
