"""Long durations as text."""

import re

from orbital_rebalancer.base.errors import InputError

_UNITS_S = {"": 1, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86400}


def parse_duration(name: str, text: str) -> float:
    """Return the seconds of a text such as "6h" or "90". An error names the option name."""
    match = re.fullmatch(r"\s*(\d+\.?\d*(?:e\+?\d\d?)?|\.\d+)\s*([a-z]*)\s*", text.lower())
    if not (match and match[2] in _UNITS_S and float(match[1])):
        raise InputError(
            f"{name} {text!r}: expected a positive time, such as 900s, 30min, 6h or 1d."
        )
    return float(match[1]) * _UNITS_S[match[2]]


def format_hours(time_s: float) -> str:
    """Return a suffix such as " (5 h 17 min)" for a time in seconds, or "" below one hour."""
    hour_count, minute_count = divmod(round(time_s / 60), 60)
    return f" ({hour_count:,} h {minute_count} min)" if time_s >= 3600 else ""
