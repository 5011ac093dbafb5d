"""Time Flower's simulation engine on this project's trainer and samples.

Flower is not a dependency. Install it in an environment of its own, prepare a workload with
sgd_workload.py, and run in a network namespace that has only loopback:

    python -m venv FLOWER_ENV && FLOWER_ENV/bin/pip install . 'flwr[simulation]==1.42.0'
    mkdir STUB_HOME && echo '{}' > STUB_HOME/ray_bootstrap_config.yaml
    unshare -n sh -c 'ip link set lo up && exec "$@"' sh \
        env HOME=STUB_HOME FLWR_TELEMETRY_ENABLED=0 FLWR_DISABLE_UPDATE_CHECK=1 \
        RAY_USAGE_STATS_ENABLED=0 OPENBLAS_NUM_THREADS=1 taskset -c 0-7 \
        FLOWER_ENV/bin/python benchmarks/flower_peer.py WORKLOAD_DIRECTORY --run RUN_DIRECTORY

The environment must have compiled bytecode (uv needs --compile-bytecode), or Ray starts slowly.
With --samples 0 the clients return the model untrained and the server skips evaluation.

The configuration favours Flower: one Ray worker per core (the default is one per two), the model as
one array, data and trainer cached in each worker, no client-side evaluation, and no log output.
It runs plain FedAvgM on as many rounds and samples as the run, without any preconditioner.
"""

import json
import logging
import os
import socket
import sys
import time
from pathlib import Path

import numpy as np
import psutil
from sgd_workload import load_workload, parse_arguments, run_local_sgd

from orbital_rebalancer.records.recipe import Recipe

REQUIRED_ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "RAY_USAGE_STATS_ENABLED": "0",
}


def require_isolation():
    """Exit unless Flower and Ray can contact nothing outside this process tree."""
    problems = [
        f"set {name}={value}"
        for name, value in REQUIRED_ENVIRONMENT.items()
        if os.environ.get(name) != value
    ]
    interface_names = [name for _, name in socket.if_nameindex()]
    if interface_names != ["lo"]:
        problems.append(f"run under `unshare -n`: found the interfaces {interface_names}")
    if not (Path.home() / "ray_bootstrap_config.yaml").is_file():
        # Without this file Ray queries cloud metadata addresses, even with usage statistics off.
        problems.append("point HOME at a directory that has a stub ray_bootstrap_config.yaml")
    if problems:
        sys.exit("refusing to start Flower:\n  " + "\n  ".join(problems))
    os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"  # use loopback, with no route lookup


def build_client_app(directory, sample_count):
    from flwr.app import ArrayRecord, Message, MetricRecord, RecordDict
    from flwr.clientapp import ClientApp

    app = ClientApp()

    @app.train()
    def train_model(message, context):
        arrays, weight = message.content["arrays"], 1
        if sample_count:
            workload = load_workload(directory)
            satellite = context.node_config["partition-id"]
            round_index = message.content["config"]["server-round"]
            rng = np.random.default_rng([workload.scenario.seed, satellite, round_index])
            tiles, labels = workload.draw_samples(satellite, sample_count, rng)
            (parameters,) = arrays.to_numpy_ndarrays()
            if weight := len(labels):
                delta = run_local_sgd(workload.trainer, parameters, tiles, labels, rng)
                arrays = ArrayRecord([parameters + delta])
        content = RecordDict({"arrays": arrays, "metrics": MetricRecord({"num-examples": weight})})
        return Message(content, reply_to=message)

    return app


def build_server_app(arguments, result):
    """Return the app. It fills result as it runs."""
    from flwr.app import ArrayRecord
    from flwr.serverapp import ServerApp
    from flwr.serverapp.strategy import FedAvgM

    workload = load_workload(arguments.workload)
    satellite_count = len(workload.label_counts)
    app = ServerApp()

    def record_replies(contents, weight_key):
        result["reply_count"] += len(contents)
        if arguments.samples:
            result["trained_sample_count"] += sum(
                content["metrics"][weight_key] for content in contents
            )

    def evaluate_model(round_index, arrays):
        if arguments.samples:
            recalls = workload.trainer.evaluate(*arrays.to_numpy_ndarrays(), *workload.validation)
            result["accuracies"].append(round(recalls.mean(), 4))
        result["round_ends_s"].append(round(get_process_age_s(), 3))

    @app.main()
    def run_rounds(grid, context):
        strategy = FedAvgM(
            fraction_evaluate=0.0,
            min_train_nodes=satellite_count,
            min_available_nodes=satellite_count,
            server_momentum=Recipe().server_momentum,
            train_metrics_aggr_fn=record_replies,
        )
        arrays = ArrayRecord([workload.trainer.initialize(workload.scenario.seed)])
        strategy.start(grid, arrays, arguments.rounds, evaluate_fn=evaluate_model)

    return app


def get_process_age_s():
    return time.clock_gettime(time.CLOCK_BOOTTIME) - (
        psutil.Process().create_time() - psutil.boot_time()
    )


def main():
    arguments = parse_arguments(__doc__.splitlines()[0])
    require_isolation()
    from flwr.simulation import run_simulation

    logging.getLogger("flwr").setLevel(logging.ERROR)
    satellite_count = len(load_workload(arguments.workload).label_counts)
    result = {"reply_count": 0, "trained_sample_count": 0, "accuracies": [], "round_ends_s": []}
    run_simulation(
        build_server_app(arguments, result),
        build_client_app(arguments.workload, arguments.samples),
        satellite_count,
        backend_config={
            "init_args": {"num_cpus": arguments.core_count, "num_gpus": 0, "address": "local"},
            "client_resources": {"num_cpus": 1, "num_gpus": 0},
        },
    )
    expected_count = satellite_count * arguments.rounds
    if result["reply_count"] != expected_count:
        sys.exit(f"Flower aggregated {result['reply_count']} replies, expected {expected_count}")
    round_durations_s = np.diff(result["round_ends_s"])
    steady_durations_s = round_durations_s[1:] if arguments.rounds > 1 else round_durations_s
    summary = {
        "wall_time_s": round(get_process_age_s(), 3),
        "median_round_s": round(np.median(steady_durations_s), 3),
        "core_count": arguments.core_count,
        "round_count": arguments.rounds,
    }
    print(json.dumps(summary | result))


if __name__ == "__main__":
    main()
