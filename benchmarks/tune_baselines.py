"""Tunes FedAvg and FedBuff on a scenario, by replaying recorded schedules with other settings.

    python benchmarks/tune_baselines.py SCENARIO TRIALS RESULTS TRACES JOB_COUNT [KEY=VALUE ...]

Each line of TRIALS is a JSON pair of objects of scenario keys. An in-memory run with the first
object records, in the directory TRACES, which tiles were trained on and when. The replay adds the
second object, and appends the validation accuracy at MARKS_S to RESULTS. It subsamples an update
with more than training.max_samples_per_round tiles.
journal/fedbuff-tuning.md compares replays with real runs.
"""

import fcntl
import json
import multiprocessing
import pickle
import sys
from bisect import bisect_right
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits
from xxhash import xxh3_64_hexdigest

from orbital_rebalancer.base.arrays import ByteArray, IntArray, Ranges
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.base.ranges import list_tile_ids, merge_ranges
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import build_job
from orbital_rebalancer.records.history import Trained
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.updates import WeightedSum
from orbital_rebalancer.scenario.loader import load_scenario, parse_overrides
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.training.algorithms.fedbuff import compute_staleness_weight
from orbital_rebalancer.training.algorithms.interface import LocalTask
from orbital_rebalancer.training.client_round import ClientInput, SharedClient
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.round import apply_update, build_broadcast
from orbital_rebalancer.training.sampler import compute_sample_counts
from orbital_rebalancer.training.server_state import get_published_parameters, initialize_state

MARKS_S = [3600 * hour for hour in (3, 6, 12, 18, 22, 22.5, 23, 23.5, 24)]


class Update(NamedTuple):
    base_s: float
    """When its model was chosen."""
    arrival_s: float
    """The updates of a synchronous round arrive together."""
    ranges: Ranges


def build_trial_job(path: Path, overrides: dict[str, Any]) -> Job:
    inputs = load_inputs(load_scenario(path, overrides | {"planner.pilot": False}))
    return build_job(inputs, "trial", inputs.profile)


def record_updates(job: Job) -> list[Update]:
    """Run job with one-tile trainings, and return its updates in the order of their arrival."""
    cluster = InProcessCluster(job, evaluate=lambda _: np.zeros(job.dataset.spec.class_count))
    with patch.object(LocalTask, "iterate_batches", lambda task, _: [task.order[:1]]):
        while cluster.run_step():
            pass
    tiles = {(e.satellite, e.epoch): e.ranges for e in cluster.events if isinstance(e, Trained)}
    updates, bases_s, starts_s = [], {}, {}
    for record in cluster.read_records():
        if isinstance(record, Plan) and not record.attempt:
            schedule = record.schedule
            hops = {
                tuple(row[:2]): row[2:]
                for row in schedule.hops[["source", "target", "start_s", "end_s"]].tolist()
            }
            for satellite, base_epoch, *_ in (
                schedule.exchange.sessions.tolist() if schedule.exchange else ()
            ):
                if base_epoch == record.epoch:
                    starts_s[satellite] = min(
                        row[0] for key, row in hops.items() if key[1] == satellite
                    )
                bases_s[satellite, record.epoch] = starts_s.get(satellite)
        elif isinstance(record, Commit) and record.exchange:
            for item in record.exchange.arrivals:
                end_s = max(row[1] for key, row in hops.items() if key[0] == item.satellite)
                updates.append(Update(bases_s[item.key], end_s, item.ranges))
        elif isinstance(record, Commit) and record.model:
            for satellite in record.model.contributions["satellite"].tolist():
                updates.append(
                    Update(schedule.start_s, record.time_s, tiles[satellite, record.epoch])
                )
    return updates


def load_updates(path: Path, directory: Path, overrides: dict[str, Any]) -> list[Update]:
    fixed = dict(sorted(overrides.items()))
    file = directory / xxh3_64_hexdigest(json.dumps(fixed).encode())
    with file.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not file.exists():
            updates = record_updates(build_trial_job(path, fixed))
            file.write_bytes(pickle.dumps(list(map(tuple, updates))))
        return list(map(Update._make, pickle.loads(file.read_bytes())))


def group_steps(updates: list[Update], buffer_size: int | None) -> list[list[Update]]:
    """Without buffer_size, a step takes the updates that arrive together."""
    steps: list[list[Update]] = [[]]
    buffered: set[int] = set()
    for update in updates:
        buffer = steps[-1]
        if buffer_size is None:
            if buffer and buffer[0].arrival_s != update.arrival_s:
                steps.append([])
            steps[-1].append(update)
        elif buffered.isdisjoint(tile_ids := list_tile_ids(update.ranges).tolist()):
            buffer.append(update)
            buffered.update(tile_ids)
            if len(buffer) == buffer_size:
                buffered.clear()
                steps.append([])
    return steps if buffer_size is None else steps[:-1]


def replay_updates(job: Job, updates: list[Update]) -> dict[str, Any]:
    scenario, model, training = job.scenario, job.trainer.model, job.scenario.training
    (recipe,) = list_recipes(scenario, model.layout, job.world)
    size = training.get_buffer_size(job.world.satellite_count) if training.is_asynchronous else None
    offsets, validation = np.array(job.class_offsets), job.dataset.validation
    rng, client = np.random.default_rng(scenario.seed), SharedClient()

    def count_classes(update: Update) -> IntArray:
        return np.diff(list_tile_ids(update.ranges).searchsorted(offsets))

    def draw_sample(update: Update) -> Update:
        held, limit = count_classes(update), training.max_samples_per_round
        if held.sum() <= limit:
            return update
        (counts,) = compute_sample_counts(held[None], limit, training.get_sampler(), rng)
        classes = np.split(list_tile_ids(update.ranges), held.cumsum()[:-1])
        tile_ids = np.concatenate(list(map(partial(rng.choice, replace=False), classes, counts)))
        return update._replace(ranges=merge_ranges((item, item + 1) for item in tile_ids.tolist()))

    steps = group_steps(list(map(draw_sample, updates)), size)
    ends_s = [step[-1].arrival_s for step in steps]
    users: dict[int, list[Update]] = {}
    for step in steps:
        for update in step:
            users.setdefault(bisect_right(ends_s, update.base_s), []).append(update)
    state = initialize_state(job.trainer.initialize(scenario.seed))
    broadcasts: dict[int, ByteArray] = {}
    accuracies, stalenesses = [], []
    for version, step in enumerate([*steps, []]):
        while len(accuracies) < len(MARKS_S) and (
            not step or MARKS_S[len(accuracies)] < ends_s[version]
        ):
            recalls = job.trainer.evaluate(
                get_published_parameters(state), validation.tiles, validation.labels
            )
            accuracies.append(round(float(recalls.mean()), 4))
        if not step:
            break
        if version in users:
            counts = np.array([count_classes(update) for update in users[version]])
            broadcasts[version] = build_broadcast(model.layout, state, recipe, counts)
        terms, weights = [], []
        for update in step:
            base, tile_ids = bisect_right(ends_s, update.base_s), list_tile_ids(update.ranges)
            labels = offsets.searchsorted(tile_ids, "right") - 1
            tiles = job.archive.render_tiles(tile_ids)[:, : job.dataset.spec.pixel_byte_count]
            inputs = ClientInput(tiles, labels, rng, {})
            terms.append(client.compute_update(model, recipe, broadcasts[base], inputs).update)
            stalenesses.append(version - base)
            weights.append(compute_staleness_weight(version - base, training.staleness_exponent))
        total = add_updates(terms)
        if size is not None:
            fields = msgspec.structs.asdict(total)
            total = WeightedSum(**fields, terms=tuple(terms), weights=np.array(weights))
        state = apply_update(model.layout, state, recipe, total).state
    return {
        "accuracies": accuracies,
        "step_count": len(steps),
        "update_count": len(stalenesses),
        "mean_staleness": round(float(np.mean(stalenesses)), 1),
    }


def run_trial(
    path: Path, directory: Path, common: dict[str, Any], trial: list[dict[str, Any]]
) -> dict[str, Any]:
    updates = load_updates(path, directory, common | trial[0])
    job = build_trial_job(path, common | trial[0] | trial[1])
    try:
        return {"trial": trial} | replay_updates(job, updates)
    except DivergenceError:
        return {"trial": trial, "accuracies": None}


def main() -> None:
    path, trials_path, results_path, directory = map(Path, sys.argv[1:5])
    trials = [json.loads(line) for line in trials_path.read_text().splitlines()]
    directory.mkdir(exist_ok=True)
    run = partial(run_trial, path, directory, parse_overrides(sys.argv[6:]))
    with threadpool_limits(1), multiprocessing.Pool(int(sys.argv[5]), maxtasksperchild=1) as pool:
        for result in pool.imap_unordered(run, trials):
            with results_path.open("a") as file:
                print(json.dumps(result), file=file)


if __name__ == "__main__":
    main()
