"""Measures what a call allocates."""

import tracemalloc


def measure_peak_bytes(function, *arguments):
    """Return the most memory that Python and NumPy hold at once during the call."""
    tracemalloc.start()
    try:
        function(*arguments)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
