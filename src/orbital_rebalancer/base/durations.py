"""Long durations as text."""


def format_hours(time_s: float) -> str:
    """Return a suffix such as " (5 h 17 min)" for a time in seconds, or "" below one hour."""
    hour_count, minute_count = divmod(round(time_s / 60), 60)
    return f" ({hour_count:,} h {minute_count} min)" if time_s >= 3600 else ""
