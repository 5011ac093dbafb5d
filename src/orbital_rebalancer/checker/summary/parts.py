"""Verifies that the parts in summary.json add up to its totals, which other rules verify."""

import math
from collections.abc import Mapping

import msgspec

from orbital_rebalancer.checker.findings import Findings

_FIRST_FORMAT_VERSION = 8
_PARTS = {
    "mission_time_s": (
        "arithmetic_s", "link_s", "contact_wait_s", "energy_wait_s", "store_and_forward_s",
        "recovery_s",
    ),
    "energy_wh": (
        "round_energy_wh", "failed_energy_wh", "move_energy_wh", "restoration_hop_energy_wh",
        "abandoned_energy_wh", "surplus_energy_wh", "bundle_energy_wh",
    ),
    "lost_tile_count": ("returned_tile_count", "restored_tile_count", "missing_tile_counts"),
}  # fmt: skip
_TOLERANCE = 1e-6


def _read_amount(summary: Mapping[str, object], key: str) -> float:
    """Return a number, the sum of a value per satellite, or NaN if key has neither."""
    try:
        value = msgspec.convert(summary.get(key), float | dict[str, float])
    except ValueError:
        return math.nan
    return float(sum(value.values()) if isinstance(value, dict) else value)


def check_summary_parts(summary: Mapping[str, object], findings: Findings) -> None:
    """Add nothing if the records already disagree, since a wrong total would count twice."""
    is_reported = findings.build_result(0).promises["records"] == "violated"
    if is_reported or summary.get("format_version") in range(_FIRST_FORMAT_VERSION):
        return
    for total_key, part_keys in _PARTS.items():
        total, parts = (
            _read_amount(summary, total_key),
            [_read_amount(summary, key) for key in part_keys],
        )
        if min(parts) < -_TOLERANCE or not math.isclose(sum(parts), total, abs_tol=_TOLERANCE):
            values = ", ".join(
                f"{key} = {part}" for key, part in zip(part_keys, parts, strict=True)
            )
            message = f"summary.json has {total_key} = {total}, but its parts are {values}"
            findings.add_violation("summary-mismatch", message)
