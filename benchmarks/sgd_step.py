"""Time one SGD step of patch_cnn against the sgemm roofline, on one core.

Usage: python benchmarks/sgd_step.py [--processes 20] [--samples 256,2048]

The step runs in forked processes that take turns on the core, so each wakes with cold caches as a
satellite does (--processes 1 keeps them warm). Each turn is paired with sgemm calls just before
it, so the ratios hold on a host whose speed varies. All times are CPU times.
"""

import argparse
import gc
import multiprocessing
import os
import resource
import time

import numpy as np
import psutil
from sgd_workload import run_local_sgd
from threadpoolctl import threadpool_info, threadpool_limits

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.models.kernels import allocate_aligned
from orbital_rebalancer.training.trainer import build_trainer

SPEC = TileSpec(tuple("0123456789"), 16, 3, (88.0, 97.0, 104.0), (40.0, 40.0, 40.0))
BATCH_SIZE = 32
# Three products per layer (forward, weight gradient, input gradient), but two for the first.
STEP_FLOP = 2 * BATCH_SIZE * (2 * 64 * 12 * 32 + 3 * (16 * 128 * 64 + 64 * 64 + 64 * 10))
VALIDATION_COUNT = 2700
SGEMM_SHAPES = {"large": (960, 960, 960), "in-cache": (64, 128, 64)}


def time_call(function, *arguments):
    start_s = time.thread_time()
    function(*arguments)
    return time.thread_time() - start_s


def build_roofline_timer(row_count, inner_count, column_count):
    """Return a function that measures the time of STEP_FLOP at this shape's sgemm rate."""
    flop = 2 * row_count * inner_count * column_count
    call_count = max(1, 10**9 // flop)
    left, right = (
        allocate_aligned(row_count, inner_count),
        allocate_aligned(inner_count, column_count),
    )
    left[:] = right[:] = 1
    # A stride of zero repeats the product on the same memory within one NumPy call.
    product = allocate_aligned(row_count, column_count)
    products = np.lib.stride_tricks.as_strided(
        product, (call_count, *product.shape), (0, *product.strides)
    )
    lefts = np.broadcast_to(left, (call_count, *left.shape))
    return lambda: time_call(np.matmul, lefts, right, products) * STEP_FLOP / (flop * call_count)


def serve_turns(connection, trainer, parameters, tiles, labels):
    rng = np.random.default_rng(0)
    connection.send(None)
    while sample_count := connection.recv():
        fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        duration_s = time_call(
            run_local_sgd, trainer, parameters, tiles[:sample_count], labels[:sample_count], rng
        )
        fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt - fault_count
        connection.send((duration_s * BATCH_SIZE / sample_count, fault_count))


def measure_steps(connections, sample_count, turn_count, roofline_timers):
    rows = []
    for turn in range(-2 * len(connections), turn_count):
        rooflines_s = [measure() for measure in roofline_timers] if turn >= 0 else []
        connection = connections[turn % len(connections)]
        connection.send(sample_count)
        rows.append((*connection.recv(), *rooflines_s))
    step_s, fault_counts, *rooflines_s = np.array(rows[-turn_count:]).T
    print(
        f"{sample_count} samples a call: {np.median(step_s) * 1e6:.0f} us a step "
        f"(best {step_s.min() * 1e6:.0f}), {np.median(fault_counts):.0f} page faults a call"
    )
    for name, roofline_s in zip(SGEMM_SHAPES, rooflines_s, strict=True):
        print(
            f"  {np.median(roofline_s / step_s):.1%} of the {name} sgemm roofline "
            f"({np.median(roofline_s) * 1e6:.0f} us, "
            f"{STEP_FLOP / np.median(roofline_s) / 1e9:.0f} GFLOP/s)"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--processes", type=int, default=20)
    parser.add_argument("--samples", default="256,2048", help="samples a call, comma-separated")
    parser.add_argument("--turns", type=int, default=100)
    arguments = parser.parse_args()
    sample_counts = [int(count) for count in arguments.samples.split(",")]
    threadpool_limits(1)
    os.sched_setaffinity(0, {psutil.Process().cpu_num()})
    print(f"BLAS kernel {threadpool_info()[0].get('architecture')}, {STEP_FLOP / 1e6:.1f} MFLOP")

    trainer = build_trainer(load_scenario(None, {"training.batch_size": BATCH_SIZE}), SPEC)
    parameters = trainer.initialize(0)
    rng = np.random.default_rng(0)
    tile_count = max(VALIDATION_COUNT, *sample_counts)
    records = rng.integers(0, 200, (tile_count, SPEC.record_byte_count), np.uint8)
    tiles, labels = records[:, : SPEC.pixel_byte_count], rng.integers(0, 10, tile_count)
    roofline_timers = [build_roofline_timer(*shape) for shape in SGEMM_SHAPES.values()]

    gc.freeze()
    context = multiprocessing.get_context("fork")
    connections, children = [], []
    for _ in range(arguments.processes):
        connection, child_connection = context.Pipe()
        child_arguments = (child_connection, trainer, parameters, tiles, labels)
        child = context.Process(target=serve_turns, args=child_arguments, daemon=True)
        child.start()
        connection.recv()
        connections.append(connection)
        children.append(psutil.Process(child.pid))
    idle_bytes = children[-1].memory_full_info().uss
    for sample_count in sample_counts:
        measure_steps(connections, sample_count, arguments.turns, roofline_timers)
    added_bytes = children[-1].memory_full_info().uss - idle_bytes
    if len(children) > 1:  # a single child also owns every page that the parent has rewritten
        print(f"training adds {added_bytes / 2**20:.2f} MiB of private memory to a forked process")
    for connection in connections:
        connection.send(0)

    validation = (tiles[:VALIDATION_COUNT], labels[:VALIDATION_COUNT])
    durations_s = [time_call(trainer.evaluate, parameters, *validation) for _ in range(20)]
    print(f"evaluate: {np.median(durations_s) * 1e6:.0f} us")


if __name__ == "__main__":
    main()
