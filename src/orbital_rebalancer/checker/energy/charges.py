"""Checks that links and the ground segment are charged for what they really did."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.hops import Traffic, report_rows
from orbital_rebalancer.records.arrays import CHUNK_COUNT, CONTROL_BYTES, HopKind
from orbital_rebalancer.scenario.schema import Scenario

MAX_PIECE_HEADER_BYTES = 80
"""The framing of each further message of a tensor, which its nominal size includes."""
RELATIVE_TOLERANCE = 1e-9


def compute_nominal_ratio(scenario: Scenario, log: LogReplay) -> float:
    """Return the nominal model's size over that of the real float32 model."""
    return scenario.training.model_bytes / (4 * log.genesis.parameter_count)


def _count_broadcast_bytes(log: LogReplay, traffic: Traffic) -> IntArray:
    """Return, per hop, the real size of the broadcast or stripe that it carries."""
    counts = [np.empty(0, np.int64)]
    for plan in traffic.plans:
        hops, spec = plan.schedule.hops, log.epochs[plan.epoch - 1].spec
        byte_count = spec.broadcast_byte_count if spec else 0
        bounds = np.array(plan.schedule.stripe_bounds, np.int64) * byte_count // CHUNK_COUNT
        stripe_counts = np.diff(bounds[1:-1], prepend=0, append=byte_count)
        sizes = stripe_counts.take(hops["transfer"], mode="clip")
        counts.append(np.where(hops["transfer"] < 0, byte_count, sizes) * hops["has_model"])
    return np.concatenate(counts)


def check_stream_sizes(
    scenario: Scenario, log: LogReplay, traffic: Traffic, findings: Findings
) -> None:
    """Check the bits of every planned Sent event."""
    model_bytes, nominal_ratio = scenario.training.model_bytes, compute_nominal_ratio(scenario, log)
    streams = traffic.streams[traffic.hops["kind"][traffic.streams["hop"]] != HopKind.TILES]
    hops, first_rows = traffic.hops[streams["hop"]], traffic.sent[streams["first_row"]]
    versions = np.array([plan.format_version for plan in traffic.plans])
    is_version_1: BoolArray = versions[traffic.hop_plans[streams["hop"]]] == 1
    control_byte_counts = streams["byte_count"] - streams["tensor_byte_count"]
    charged_counts = control_byte_counts - MAX_PIECE_HEADER_BYTES * (streams["message_count"] - 1)
    # A stripe is charged its exact share of the broadcast, and is cut at whole bytes.
    tensor_byte_counts = streams["tensor_byte_count"] - (hops["transfer"] >= 0)
    required_bits = 8 * np.where(
        is_version_1,
        np.where(hops["has_model"], model_bytes, CONTROL_BYTES),
        nominal_ratio * tensor_byte_counts + np.maximum(charged_counts, 0),
    )
    is_delivered = streams["is_complete"] | ~hops["has_model"]
    is_wrong = is_delivered & (streams["bits"] < (1 - RELATIVE_TOLERANCE) * required_bits)
    phrase = "begins a hop that is charged less than its tensor and its plan or report"
    report_rows(findings, "wrong-nominal-size", first_rows, is_wrong, phrase)

    # A REDUCE hop with has_model carries no sum if its subtree failed; routes.py checks the others.
    is_wrong = streams["tensor_byte_count"] != _count_broadcast_bytes(log, traffic)[streams["hop"]]
    is_wrong &= is_delivered & ~is_version_1 & (hops["kind"] != HopKind.REDUCE)
    has_slices = np.array([bool(plan.schedule.exchange) for plan in traffic.plans], bool)
    is_wrong &= ~has_slices[traffic.hop_plans[streams["hop"]]]  # FedBuffCheck knows their sizes.
    is_wrong |= control_byte_counts <= 0
    phrase = "begins a hop whose bytes do not fit its tensor"
    report_rows(findings, "implausible-byte-count", first_rows, is_wrong, phrase)


def check_ground_times(
    scenario: Scenario, log: LogReplay, contacts: RecordArray, findings: Findings
) -> None:
    """After the last sum has arrived, a round's plan leaves time for the step and the commit."""
    nominal_ratio = compute_nominal_ratio(scenario, log)
    light_s, ground = np.append(contacts["light_s"], 0.0), scenario.ground
    for plan, _, _ in log.plans.values():
        hops, spec = plan.schedule.hops, log.epochs[plan.epoch - 1].spec
        if spec is None or plan.format_version == 1:
            continue
        sums = hops[hops["has_model"] & (hops["target"] >= log.satellite_count)]
        arrivals_s = sums["end_s"] + light_s[sums["contact"].clip(-1, len(contacts))]
        available_s = plan.schedule.deadline_s - arrivals_s.max(initial=-np.inf)
        required_s = ground.round_overhead_s + nominal_ratio * spec.server_flops / ground.flops
        if plan.schedule.leader is not None:
            if available_s < plan.schedule.step_s - TIME_TOLERANCE_S:
                message = f"epoch {plan.epoch}: the leader's step starts before the sum has arrived"
                findings.add_violation("uncharged-step-time", message)
        elif available_s < required_s - TIME_TOLERANCE_S:
            findings.add_violation(
                "uncharged-ground-time",
                f"epoch {plan.epoch} attempt {plan.attempt} ends {available_s} s after a sum "
                f"arrives, but ground.round_overhead_s and the server's step take {required_s} s",
            )
