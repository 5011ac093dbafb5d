"""The part of Schedule.planner_state that records the planner's searches and their results."""

from typing import Any, Literal

import msgspec

SearchKind = Literal["strategy", "successor"]
SearchResults = dict[tuple[SearchKind, float], Any]
"""By kind and start time, the result of each search that is running or in use."""


class _Decision(msgspec.Struct):
    search_s: float | None = None
    action: Any = None


class _Path(msgspec.Struct):
    search_s: float | None = None
    starts_s: Any = None
    leaders: Any = None


class _PlannerState(msgspec.Struct):
    decision: _Decision | None = None
    pending_decision: _Decision | None = None
    path: _Path | None = None


def decode_search_results(planner_state: bytes) -> SearchResults:
    """Return no result if planner_state is empty or malformed."""
    try:
        state = msgspec.msgpack.decode(planner_state, type=_PlannerState)
    except msgspec.DecodeError:
        return {}
    results: SearchResults = {
        ("strategy", decision.search_s): decision.action
        for decision in (state.pending_decision, state.decision)
        if decision is not None and decision.search_s is not None
    }
    if state.path is not None and state.path.search_s is not None:
        results["successor", state.path.search_s] = state.path.starts_s, state.path.leaders
    return results
