"""Time the built-in predictor and its marginal gains, on one core.

python benchmarks/predictor/gains_speed.py
"""

import time
import timeit
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

from orbital_rebalancer.prediction.gains import compute_class_gains
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.scenario.schema import Scenario

BREAKPOINTS = (0, 3, 6, 12, 25, 38, 51, 102, 20000)


def measure_ms(function):
    return 1000 * np.median(timeit.repeat(function, timer=time.process_time, repeat=5, number=1))


def main():
    threadpool_limits(1)
    predictor = build_predictor(Scenario(), 10)
    for count in (60, 600, 6000):
        held = 20000 * np.random.default_rng(0).dirichlet(np.full(10, 0.1), count)
        rounds_ms = measure_ms(partial(predictor.predict_rounds, held / 40))
        gains_ms = measure_ms(
            partial(compute_class_gains, predictor, held, 512, "quota", BREAKPOINTS)
        )
        print(f"{count} satellites: prediction {rounds_ms:.2f} ms, gains {gains_ms:.0f} ms")


if __name__ == "__main__":
    main()
