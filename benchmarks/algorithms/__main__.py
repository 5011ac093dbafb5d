"""Compare and tune training algorithms without links (journal/training-algorithms.md).

    python benchmarks/algorithms SOURCE "data.skew=shards samples=20" algorithm=kfac algorithm=soap
    python benchmarks/algorithms SOURCE algorithm=kfac data.skew=ocean data.skew=shards \\
        --tune "server_learning_rate=0.08 server_momentum=0.5"

Each argument lists key=value pairs: fields of cases.Case, dotted scenario keys and Recipe fields.
The first applies to every variant.
"""

import argparse
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from cases import Case, build_case, load_images, run_case
from scipy.stats import gmean
from search import search_values
from threadpoolctl import threadpool_limits

from orbital_rebalancer.scenario.loader import parse_value


def parse_values(text):
    return {key: parse_value(value) for key, value in (pair.split("=") for pair in text.split())}


def format_results(results):
    rounds = [
        f"{result['round_count'] or f'miss({max(accuracies, default=0):.2f})'}"
        for result in results
        for accuracies in [result["accuracies"]]
    ]
    means = {
        key: gmean([result[key] for result in results]) for key in ("time_s", "score_s", "cpu_s")
    }
    return (
        " ".join(f"{key} {value:.1f}" for key, value in means.items())
        + f" recoveries {sum(result['recovery_count'] for result in results)}"
        + f" rounds {' '.join(rounds)}"
    )


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("source")
    parser.add_argument("common")
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--tune", help="the keys to search, with their start values")
    parser.add_argument("--generations", type=int, default=8)
    parser.add_argument("--seeds", type=int, default=3, help="how many, from 100")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--curves", action="store_true", help="print the first seed's accuracies")
    arguments = parser.parse_args()
    threadpool_limits(1)
    common = {"data.source": arguments.source, "horizon_s": Case.horizon_s}
    common |= parse_values(arguments.common)
    variants = [common | parse_values(text) for text in arguments.variants]
    for variant in variants:
        load_images(build_case(variant))
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("fork")) as executor:
        if arguments.tune:
            start = parse_values(arguments.tune)
            for scores, values in search_values(executor, variants, start, arguments.generations):
                print(scores.round(1), *(f"{key}={values[key]}" for key in values), flush=True)
            return
        seeds = range(100, 100 + arguments.seeds)
        cases = [variant | {"seed": seed} for variant in variants for seed in seeds]
        results = executor.map(run_case, cases)
        for text in arguments.variants:
            group = [next(results) for _ in seeds]
            print(f"{text}: {format_results(group)}", flush=True)
            if arguments.curves:
                print(*(f"{accuracy:.2f}" for accuracy in group[0]["accuracies"]))


main()
