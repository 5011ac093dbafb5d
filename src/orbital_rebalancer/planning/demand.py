"""The interface between a policy and the router."""

from collections.abc import Callable
from itertools import pairwise
from typing import Self, TypeAlias

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.scenario.schema import Scenario

PRIORITY_LEVELS = np.array([0, 12, 25, 37, 50, 62, 75, 87, 100, 150, 200, 400, 800, 2**40])
"""Held counts at which the priority of a mandatory request halves."""

MIN_SENDER_TILE_COUNT = 400
"""A mandatory demand takes a longer path rather than leave a sender with fewer tiles of a class."""


class PolicyContext(msgspec.Struct, frozen=True, kw_only=True):
    """What a policy may read. Count arrays have the shape (satellite_count, class_count)."""

    scenario: Scenario
    predictor: Predictor
    time_s: float
    round_count: int
    initial_counts: IntArray
    held_counts: IntArray
    sample_totals: IntArray
    """Samples that each satellite is expected to draw in each remaining round."""
    round_s: float
    remaining_s: float
    """Predicted mission time to the target if nothing more moves."""
    arrival_s: float
    """Delay until tiles that are requested now can be trained on."""
    hop_cost_s: float = 0.0
    """Typical cost of one tile on one hop, from Router.estimate_hop_cost."""
    leader: int | None = None
    contacts: RecordArray = np.zeros(0, CONTACT)
    """The CONTACT rows of the next minutes."""
    cohort_shares: FloatArray = np.zeros(0)
    """Share of those minutes in which each satellite is connected to the leader."""
    levels_wh: FloatArray = np.zeros(0)
    spare_wh: FloatArray = np.zeros(0)
    """Each battery's level, and the part of it above the reserves."""
    tiles_per_s: FloatArray = np.zeros(0)


class Demand(msgspec.Struct, frozen=True, kw_only=True):
    """Piecewise-constant marginal values, as (satellite_count, class_count, segment_count) arrays.

    Satellite n accepts request_counts[n, c, k] more tiles of class c, each of which saves
    request_gains_s[n, c, k] of mission time. It gives up offer_counts[n, c, k] tiles, each at a
    loss of offer_losses_s[n, c, k]. The router fills the best segments first.
    """

    request_counts: IntArray
    request_gains_s: FloatArray
    offer_counts: IntArray
    offer_losses_s: FloatArray
    is_mandatory: bool = False
    """Deliver every request whatever its cost. Gains only rank requests; losses count hops."""
    ignores_load: bool = False
    """Use the nearest offer and the shortest path, whatever else uses that path."""
    reason: MoveReason | None = None
    """Stored with the transfers that serve this demand."""

    @classmethod
    def from_counts(
        cls, held_counts: IntArray, request_counts: ArrayLike, offer_counts: ArrayLike
    ) -> Self:
        """Request and offer fixed counts. Each receiver's rarest class has the highest priority."""
        requests = _convert_counts(request_counts, held_counts, "request_counts")
        offers = np.minimum(_convert_counts(offer_counts, held_counts, "offer_counts"), held_counts)
        segment_counts = np.zeros((*requests.shape, len(PRIORITY_LEVELS) - 1), np.int64)
        limits = held_counts + requests
        max_limit = limits.max(where=requests > 0, initial=0)
        for index, (first, stop) in enumerate(pairwise(PRIORITY_LEVELS)):
            if first < max_limit:  # A floor of few tiles has no request in the later segments.
                counts = np.minimum(limits, stop) - np.maximum(held_counts, first)
                segment_counts[..., index] = np.maximum(counts, 0)
        priorities = 0.5 ** np.arange(segment_counts.shape[-1])
        offers[requests > 0] = 0
        surplus_counts = np.clip(held_counts - MIN_SENDER_TILE_COUNT, 0, offers)
        return cls(
            request_counts=segment_counts,
            request_gains_s=np.broadcast_to(priorities, segment_counts.shape),
            offer_counts=np.stack([surplus_counts, offers - surplus_counts], -1),
            offer_losses_s=np.broadcast_to([0.0, 1.0], (*offers.shape, 2)),
            is_mandatory=True,
        )

    @classmethod
    def from_targets(cls, held_counts: IntArray, target_counts: ArrayLike) -> Self:
        """Request what is missing to target_counts, and offer what exceeds them."""
        targets = _convert_counts(target_counts, held_counts, "target_counts")
        return cls.from_counts(held_counts, targets - held_counts, held_counts - targets)

    @property
    def is_empty(self) -> bool:
        """Whether no class has both a request and an offer."""
        return not (self.request_counts.any((0, 2)) & self.offer_counts.any((0, 2))).any()


Policy: TypeAlias = Callable[[PolicyContext], Demand]
"""Decides which tiles should move. It must depend on the context only, so that runs can resume."""


def _convert_counts(counts: ArrayLike, held_counts: IntArray, name: str) -> IntArray:
    """Broadcast counts to the shape of held_counts, round them and replace negatives by 0."""
    try:
        values = np.broadcast_to(np.asarray(counts, np.float64), held_counts.shape)
    except ValueError as error:
        raise InputError(
            f"planner.policy: {name} must be numbers that broadcast to (satellite_count, "
            f"class_count) = {held_counts.shape}: {error}"
        ) from error
    if np.isnan(values).any():
        raise InputError(f"planner.policy: {name} contains NaN")
    return np.asarray(np.rint(values.clip(0, held_counts.sum())), np.int64)
