"""Counts work instead of timing it."""

import sys


def count_executed_lines(function):
    """Call function, and return how many lines of Python it has executed."""
    line_count, previous_tracer = 0, sys.gettrace()

    def trace_frame(frame, event, argument):
        nonlocal line_count
        line_count += event == "line"
        return trace_frame

    sys.settrace(trace_frame)
    try:
        function()
    finally:
        sys.settrace(previous_tracer)
    return line_count
