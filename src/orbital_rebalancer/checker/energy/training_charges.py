"""Checks that a trainer is charged exactly its operations, at the same scale as the server."""

import math

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.checker.energy.charges import RELATIVE_TOLERANCE, compute_nominal_ratio
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.records.log import Commit, RoundSpec
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.work import CODEC_FLOPS
from orbital_rebalancer.scenario.schema import Scenario

FIRST_FORMAT_WITH_WORK = 8
MIN_VALIDITY_S, VALIDITY_EPOCH_COUNT = 120.0, 4
"""A slow report expires after that time, or after that multiple of its epoch if that is longer."""


def check_training_charges(
    scenario: Scenario, log: LogReplay, tiles_per_s: FloatArray, findings: Findings
) -> None:
    """Check each round's costs against its operations, and its TRAINING rows against its costs."""
    median_tiles_per_s = float(np.median(tiles_per_s))
    flop_s = compute_nominal_ratio(scenario, log) / scenario.get_satellite_flops(median_tiles_per_s)
    factors = _collect_speed_factors(log)
    for epoch in log.epochs:
        plan, spec = epoch.plans[0], epoch.spec
        if spec is None or plan.format_version < FIRST_FORMAT_WITH_WORK:
            continue
        speeds = tiles_per_s.copy()
        for satellite, (factor, _) in factors.get(id(epoch.base.commit), {}).items():
            speeds[satellite] *= factor
        for error in (
            _describe_wrong_costs(spec, flop_s * median_tiles_per_s),
            _describe_long_training(spec, plan.schedule, speeds),
        ):
            if error:
                findings.add_violation("wrong-training-charge", f"epoch {epoch.number}: {error}")


def compute_absent_work(spec: RoundSpec | None, sample_counts: IntArray | int) -> FloatArray:
    """Return the part of fixed_sample_cost that is for first tiles beyond sample_counts."""
    absent = np.zeros(np.shape(sample_counts))
    if spec and (work := spec.trainer_work):
        for tile_count, flops in work.first_tile_flops:
            absent += np.maximum(tile_count - sample_counts, 0) * flops / work.whole_pass_flops
    return absent


def _collect_speed_factors(log: LogReplay) -> dict[int, dict[int, tuple[float, float]]]:
    """Return, by a commit's id, the factor and expiry of each valid slow report on its chain."""
    factors: dict[int, dict[int, tuple[float, float]]] = {}
    for state in log.states.values():
        if isinstance(commit := state.record, Commit) and state.parent:
            earlier = factors.get(id(state.parent.commit), {})
            kept = {
                node: (factor, expiry_s)
                for node, (factor, expiry_s) in earlier.items()
                if not commit.reported[node] and expiry_s + TIME_TOLERANCE_S > commit.time_s
            }
            epoch_s = commit.time_s - log.epochs[commit.epoch - 1].plans[0].schedule.start_s
            expiry_s = commit.time_s + max(MIN_VALIDITY_S, VALIDITY_EPOCH_COUNT * epoch_s)
            factors[id(commit)] = kept | {
                node: (factor, expiry_s)
                for node, peer, factor in commit.get_measured_rates()
                if node == peer and factor > 0 and 0 <= node < log.satellite_count
            }
    return factors


def _describe_wrong_costs(spec: RoundSpec, samples_per_flop: float) -> str:
    if (work := spec.trainer_work) is None:
        return "the plan does not record a trainer's operations"
    codec_flops = CODEC_FLOPS * (spec.value_count + spec.exact_count + work.decoded_value_count)
    if not spec.server_flops >= codec_flops:
        return f"the server's {spec.server_flops:g} operations omit the codecs' {codec_flops}"
    first_flops = sum(abs(tile_count * flops) for tile_count, flops in work.first_tile_flops)
    if not first_flops <= work.tile_flops[1] * (1 + RELATIVE_TOLERANCE):
        return (
            f"the first tiles take {first_flops:g} of a round's {work.tile_flops[1]:g} operations"
        )
    for name, cost, tile_flops, parameter_flops in zip(
        ("sample_cost", "fixed_sample_cost"),
        (spec.sample_cost, spec.fixed_sample_cost),
        np.add(work.tile_flops, (work.pass_flops, 0)),
        np.add(work.parameter_flops, (0, codec_flops)),
        strict=True,
    ):
        expected = tile_flops / work.whole_pass_flops + samples_per_flop * parameter_flops
        if not math.isclose(cost, expected, rel_tol=RELATIVE_TOLERANCE):
            return f"{name} is {cost:g} samples, but its operations take {expected:g}"
    return ""


def _describe_long_training(spec: RoundSpec, schedule: Schedule, tiles_per_s: FloatArray) -> str:
    """contributions.py reports a training that is too short."""
    satellites = schedule.training["satellite"]
    counts = schedule.sample_counts[satellites].sum(1)
    work = spec.fixed_sample_cost + spec.sample_cost * counts - compute_absent_work(spec, counts)
    durations_s = schedule.training["end_s"] - schedule.training["start_s"]
    excess_s = durations_s - work / tiles_per_s[satellites]
    if excess_s.max(initial=0) <= TIME_TOLERANCE_S:
        return ""
    return (
        f"satellite {satellites[excess_s.argmax()]} is charged {excess_s.max():g} s more than its "
        "samples take"
    )
