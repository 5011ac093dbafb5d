"""Time a run's SGD steps alone, in a process pool with one worker per core.

    taskset -c 0-7 python benchmarks/bare_sgd.py WORKLOAD_DIRECTORY --run RUN_DIRECTORY

This is a lower bound on a run's wall-clock time: there is no barrier between rounds, no tile is
read, no update is sent, and the timer starts after imports. See sgd_workload.py for the directory.
"""

import json
import multiprocessing
import time
from functools import cache, partial

import numpy as np
from sgd_workload import load_workload, parse_arguments, run_local_sgd


@cache
def load_inputs(directory, sample_count):
    """Return the parameters, tiles and labels that every call reuses."""
    workload = load_workload(directory)
    satellite = workload.label_counts.sum(axis=1).argmax()
    samples = workload.draw_samples(satellite, sample_count, np.random.default_rng(0))
    return workload.trainer.initialize(0), *samples


def train_once(directory, sample_count, seed):
    parameters, tiles, labels = load_inputs(directory, sample_count)
    run_local_sgd(
        load_workload(directory).trainer, parameters, tiles, labels, np.random.default_rng(seed)
    )
    return len(labels)


def main():
    arguments = parse_arguments(__doc__.splitlines()[0])
    load_inputs(arguments.workload, arguments.samples)
    call_count = arguments.rounds * len(load_workload(arguments.workload).label_counts)
    task = partial(train_once, arguments.workload, arguments.samples)
    start_s = time.perf_counter()
    with multiprocessing.get_context("fork").Pool(arguments.core_count) as pool:
        trained_sample_count = sum(pool.imap_unordered(task, range(call_count), chunksize=8))
    result = {
        "wall_time_s": round(time.perf_counter() - start_s, 3),
        "core_count": arguments.core_count,
        "round_count": arguments.rounds,
        "trained_sample_count": trained_sample_count,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
