"""Matches each committed update with the recorded training steps (P3)."""

from bisect import bisect_right
from itertools import chain, pairwise

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.checker.energy.training_charges import compute_absent_work
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S, Epoch
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.traffic.true_rates import RecordedRates
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.log import RoundOutcome, RoundSpec

Samples = dict[tuple[int, int, int], int]
"""The index of the Trained event behind each (satellite, sample_count, checksum)."""


def select_logged_trainings(
    log: LogReplay, history: History, trainings: RecordArray, findings: Findings
) -> RecordArray:
    """Return the TRAINED rows of the epochs that have a plan, and report the others."""
    is_logged = (trainings["epoch"] >= 1) & (trainings["epoch"] <= len(log.epochs))
    for event in map(history.read_event, trainings["index"][~is_logged].tolist()):
        findings.add_violation("unlogged-plan", f"the log has no plan for {event}")
    return trainings if is_logged.all() else trainings[is_logged]


def check_contributions(
    run: RecordedRun,
    epochs: list[Epoch],
    trainings: RecordArray,
    rates: RecordedRates,
    findings: Findings,
) -> None:
    """Check the TRAINED rows of the consecutive epochs, and every round's contributors."""
    if not epochs:
        return
    min_share = run.scenario.training.min_contributor_share
    _check_speeds(epochs, trainings, run.world.tiles_per_s, rates, findings)
    if any(epoch.plans[0].schedule.exchange for epoch in epochs):
        return  # FedBuffCheck follows its updates across the epochs.
    _check_base_models(epochs, trainings, findings)
    order = trainings["epoch"].argsort(kind="stable")
    bounds = trainings["epoch"][order].searchsorted(epochs[0].number + np.arange(len(epochs) + 1))
    for epoch, (first, stop) in zip(epochs, pairwise(bounds), strict=True):
        if epoch.round is not None and not epoch.plans[0].schedule.ground_round:
            rows = trainings.take(order[first:stop])
            keys = rows[["satellite", "sample_count", "checksum"]].tolist()
            samples = dict(zip(keys, rows["index"].tolist(), strict=True))
            _check_participation(epoch, epoch.round, min_share, findings)
            _check_samples(run.log, epoch, epoch.round, samples, run.history, findings)


def _check_base_models(epochs: list[Epoch], trainings: RecordArray, findings: Findings) -> None:
    epoch_indices = trainings["epoch"] - epochs[0].number
    hashes = np.array(
        [epoch.spec.broadcast_hash if epoch.spec else 0 for epoch in epochs], np.uint64
    )
    versions = np.array([epoch.base.round_count for epoch in epochs], np.int64)
    # A plan of format 1 or 2 that a later release executed did not name that broadcast.
    has_hash = [
        epoch.plans[0].format_version >= 3
        or epoch.plans[0].format_version
        == (epoch.commit.format_version if epoch.commit else FORMAT_VERSION)
        for epoch in epochs
    ]
    is_wrong = trainings["model_hash"] != hashes[epoch_indices]
    is_wrong &= np.array(has_hash, bool)[epoch_indices]
    for row in trainings[is_wrong | (trainings["model_version"] != versions[epoch_indices])]:
        epoch = epochs[row["epoch"] - epochs[0].number]
        findings.add_violation(
            "wrong-base-model",
            f"epoch {epoch.number}: satellite {row['satellite']} trained from version "
            f"{row['model_version']} with hash {row['model_hash']}, not from the committed version "
            f"{epoch.base.round_count} with hash {hashes[epoch.number - epochs[0].number]}",
        )


def _get_costs(spec: RoundSpec | None) -> tuple[float, float]:
    """Return the costs of a round and of a sample. A sample costs at least its stage's pass."""
    if spec is None:
        return 0, 1
    pass_cost = work.pass_flops / work.whole_pass_flops if (work := spec.trainer_work) else 1
    return max(spec.fixed_sample_cost, 0), max(spec.sample_cost, pass_cost)


def _check_speeds(
    epochs: list[Epoch],
    trainings: RecordArray,
    tiles_per_s: FloatArray,
    rates: RecordedRates,
    findings: Findings,
) -> None:
    columns = (trainings[name] for name in ("satellite", "satellite", "start_s", "end_s"))
    durations_s = rates.compute_nominal_durations("slow_processor", *columns)
    max_counts = (durations_s + TIME_TOLERANCE_S) * tiles_per_s[trainings["satellite"]]
    specs = [epoch.spec for epoch in epochs]
    costs = np.reshape([_get_costs(spec) for spec in specs], (-1, 2))
    indices = trainings["epoch"] - epochs[0].number
    fixed_costs, sample_costs = costs[indices].T
    for index, spec in enumerate(specs):
        if spec and spec.trainer_work and spec.trainer_work.first_tile_flops:
            rows = indices == index
            fixed_costs[rows] -= compute_absent_work(spec, trainings["sample_count"][rows])
    is_too_fast = fixed_costs + sample_costs * trainings["sample_count"] > max_counts
    for row, duration_s in zip(trainings[is_too_fast], durations_s[is_too_fast], strict=True):
        findings.add_violation(
            "training-too-fast",
            f"epoch {row['epoch']}: satellite {row['satellite']} trained on {row['sample_count']} "
            f"tiles in the equivalent of {duration_s} s at "
            f"tiles_per_s = {tiles_per_s[row['satellite']]}",
        )


def _check_participation(
    epoch: Epoch, round_record: RoundOutcome, min_participation: float, findings: Findings
) -> None:
    eligible = epoch.plans[0].schedule.eligible
    term_counts = np.bincount(round_record.contributions["satellite"], minlength=len(eligible))
    for satellite in np.flatnonzero(term_counts > 1):
        findings.add_violation(
            "duplicate-contributor",
            f"epoch {epoch.number}: satellite {satellite} has {term_counts[satellite]} terms",
        )
    contributor_count = np.count_nonzero(term_counts[eligible])
    if contributor_count < max(min_participation * eligible.sum() - 1e-9, 1):
        findings.add_violation(
            "no-quorum",
            f"epoch {epoch.number}: {contributor_count} of {eligible.sum()} eligible satellites "
            f"contributed, below min_participation = {min_participation}",
        )


def _check_samples(
    log: LogReplay,
    epoch: Epoch,
    round_record: RoundOutcome,
    samples: Samples,
    history: History,
    findings: Findings,
) -> None:
    sample_counts = epoch.plans[0].schedule.sample_counts
    rows = round_record.contributions.tolist()
    indices = list(map(samples.get, rows))
    is_complete = None not in indices
    for row in () if is_complete else (row for row in rows if row not in samples):
        findings.add_missing_evidence(
            "contribution-not-trained",
            f"epoch {epoch.number}: satellite {row[0]} has no Trained event with {row[1]} "
            f"tiles and checksum {row[2]}",
            history.has_gap(row[0], epoch.number),
        )
    uncovered = set(np.flatnonzero(sample_counts.any(axis=0)).tolist())
    quotas = sample_counts[round_record.contributions["satellite"]]
    if epoch.plans[0].schedule.get_recipe().replay_share:  # a replayed tile may fill any quota
        uncovered -= set(np.flatnonzero(quotas.any(axis=0)).tolist())
    # Each class's largest planned sample is read first, which usually ends the search.
    largest = quotas.argmax(axis=0) if rows else ()
    for index in chain((indices[row] for row in largest), indices):
        if not uncovered:
            break
        for first, stop in () if index is None else history.read_event(index).ranges:
            low, high = (bisect_right(log.class_offsets, end) - 1 for end in (first, stop - 1))
            uncovered.difference_update(range(low, high + 1))
    if uncovered:
        message = f"epoch {epoch.number}: no contributor sampled the classes {sorted(uncovered)}"
        findings.add_missing_evidence("class-not-covered", message, not is_complete)
    findings.counts["contribution_count"] += len(round_record.contributions)
