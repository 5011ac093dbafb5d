"""Prints the CPU time of each stage of a run's report. Usage: report_stages.py RUN_DIRECTORY

The stages run one after the other. `report` runs them in parallel, so on an idle machine with
enough cores its wall-clock time is about the imports plus the longest chain of stages.
"""

import os
import sys
from concurrent.futures import Executor, Future
from pathlib import Path

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.analyses import start_analyses
from orbital_rebalancer.report.run_report import build_run_report
from orbital_rebalancer.report.writer import render_page


def measure_cpu_s() -> float:
    """Return the user and system time of this process and its finished children."""
    return sum(os.times()[:4])


class TimedExecutor(Executor):
    """Calls each task at once, and prints its CPU time."""

    total_s = 0.0

    def submit(self, function, /, *arguments):
        future, start_s = Future(), measure_cpu_s()
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)
        duration_s = measure_cpu_s() - start_s
        self.total_s += duration_s
        name = getattr(arguments[0], "__name__", function.__name__)
        print(f"{duration_s:6.2f} s  {name}", *(item for item in arguments if type(item) is str))
        return future


def main() -> None:
    print(f"{(start_s := measure_cpu_s()):6.2f} s  imports")
    executor = TimedExecutor()
    directory = RunDirectory(Path(sys.argv[1]))
    page = render_page(build_run_report(directory, start_analyses(directory, executor), executor))
    print(f"{measure_cpu_s() - start_s - executor.total_s:6.2f} s  log, map data, tables and page")
    print(f"{len(page) / 1e6:6.2f} MB of HTML")


if __name__ == "__main__":
    main()
