"""The planner's input and output for one epoch."""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.records.arrays import TRAINING, HopKind
from orbital_rebalancer.records.captures import ReportedCaptures
from orbital_rebalancer.records.exchange import Exchange, ExchangeState
from orbital_rebalancer.records.ground import GroundRound
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.transfers import OpenTransfers

MeasuredRate = tuple[int, int, float]
"""(node, node, true rate over the planned one) of a link.

Equal nodes stand for a satellite's processor, or for the slowest link that a station has used.
"""
MAX_REPORTED_RATE_COUNT = 6
"""A report has room for this many."""


class PlannerInput(msgspec.Struct, frozen=True, kw_only=True):
    """The committed state from which an epoch is planned.

    Count arrays have the shape (satellite_count, class_count).
    """

    epoch: int
    """The epoch to plan. The first is 1. A chain skips the epochs of other forks."""
    time_s: float
    round_count: int
    """Rounds in the leader's chain."""
    held_counts: IntArray
    """Tiles that a satellite owns and holds intact."""
    missing_counts: IntArray
    """Tiles that a satellite owns and has lost."""
    range_counts: IntArray
    """Id ranges that a plan lists for each satellite. They set the size of its part."""
    levels_wh: FloatArray
    silent: BoolArray
    """The suspects among the silent satellites. They only receive probes."""
    unconfirmed: tuple[int, ...] = ()
    """The other silent satellites. They take part, but no round depends on their updates."""
    failed_links: tuple[tuple[int, int], ...]
    """Node pairs whose link failed recently, in either direction."""
    accuracies: tuple[float, ...]
    """Validation accuracy of versions 1, 2, ..., without the newest version.

    The lag lets the leader plan an epoch while the one before it executes.
    """
    planner_state: bytes
    """Schedule.planner_state of the previous epoch. Empty before the first."""
    open_transfers: OpenTransfers = msgspec.field(default_factory=OpenTransfers)
    """Their tiles still count for their sources."""
    spent_wh: float = 0.0
    """What the leader knows that all satellites have spent, besides their idle load.

    Under a budget, a leading satellite adds its reserve for bundles.
    """
    leader: int | None = None
    """The satellite that leads this epoch, or None for the ground."""
    standbys: tuple[int, ...] = ()
    """Those of the previous epoch. Any other standby first needs the server's whole state."""
    version_rounds: tuple[int, ...] | None = None
    """The round count of each of accuracies. None means 1, 2, ..."""
    retained_counts: IntArray | None = None
    """Per satellite, the copies that it no longer owns but may not delete yet.

    It is None only if no release remains to be executed either.
    """
    has_trained: BoolArray | None = None
    """Per satellite, whether it has contributed to a round since it last lost tiles."""
    follows_outage: bool = False
    """Whether leader has just restarted or replaced another. It may have missed a contact."""
    follows_rescue: bool = False
    """Whether leader has just started from the last version, with an empty optimizer."""
    needs_rescuer: bool = False
    """Whether the ground only asks who should replace a silent leader."""
    has_kept_model: bool = False
    """Whether satellites keep the newest version, so that a lease needs no uplink of it."""
    unrestorable_counts: IntArray | None = None
    """Per satellite, the missing tiles without an archive. They need storage if they come back."""
    possibly_leased: tuple[int, ...] = ()
    """The satellites that an epoch of an ended lease may still occupy. They would refuse a plan."""
    slow_rates: tuple[MeasuredRate, ...] = ()
    """What recent reports have measured."""
    loss_share: float = 0.0
    """The share of the reports that recent rounds have repeatedly lost, before any amendment."""
    last_loss_share: float = 0.0
    """The share that the last round has lost, before any amendment."""
    has_broken_sums: bool = False
    """Whether the sums of recent rounds have repeatedly broken off on their way."""
    repair_end_s: float | None = None
    """For an amendment in orbit, when the leader's step begins."""
    captures: ReportedCaptures | None = None
    """Set if the satellites capture their tiles during the job."""
    missing_ground_count: int = 0
    """The ground's tiles that no file has. They can return only from a satellite's copy."""
    ground_counts: IntArray | None = None
    """The ground's tiles by class, if it owns any."""
    exchange: ExchangeState | msgspec.UnsetType = msgspec.UNSET
    """Set after the first epoch of FedBuff."""


class Schedule(msgspec.Struct, frozen=True, kw_only=True):
    """Every action of one epoch, or of an amendment to it, in mission time.

    - Every hop lies inside its contact and inside [start_s, deadline_s], and lasts at least
      bits / rate_bps. Hops from one node to another never overlap.
    - A satellite that acts has exactly one BROADCAST hop into it and one REDUCE hop out of it.
      Each kind forms a forest rooted at ground stations. The two forests may differ.
    - A hop arrives its contact's light_s after its end. A satellite's other actions start after
      its BROADCAST hop has arrived, and arrive before its REDUCE hop starts.
    - Tensors are the exception: a relay's hop starts after the first of CHUNK_COUNT chunks has
      arrived, and ends one chunk after the last has.
    - Hops on the paths to and from a training satellite have has_model set. With stripe_bounds,
      MODEL hops instead carry whole stripes to one hub, and the model from there.
    - A hop's bits cover its tensor's nominal size and the encoded size of everything else.
    - A transfer's hops are consecutive rows in route order, and no route visits a node twice.
      A relay's hop starts and ends at least one fragment after the hop before it has arrived.
    - TILES hops may go on after the reports and after deadline_s. In a later epoch they yield to
      that epoch's hops.
    - A source sends at most its held_counts, and only a restoration or a downlink has a station.
    - An amendment in orbit has the start_s and deadline_s of its epoch's plan. Its hops lie between
      that plan's last report and its step, on links that no tiles use.
    - No satellite falls below its energy floor or exceeds its storage.
    """

    start_s: float
    deadline_s: float
    """The commit time. Always later than start_s."""
    hops: RecordArray
    """HOP rows."""
    training: RecordArray
    """TRAINING rows. Empty in a transfer-only or idle epoch."""
    sample_counts: IntArray
    """Tiles to sample per satellite and class. Zero for satellites that do not train."""
    eligible: BoolArray
    """The set against which min_participation and class coverage are measured."""
    transfers: RecordArray
    """TRANSFER rows. tile_count is 0 in a row that continues an open transfer."""
    spans: RecordArray | None = None
    """One SPAN row per row of transfers. Read it with scheduled_transfers.get_spans."""
    recipe: Recipe | None = None
    """The round's arithmetic. None without a round."""
    stripe_bounds: tuple[int, ...] = ()
    """Stripe k holds the model's chunks from stripe_bounds[k] to stripe_bounds[k + 1]."""
    paused_satellite_s: float = 0.0
    """Time in this epoch, summed over satellites, in which lack of energy prevents training."""
    plan_age_s: float = 0.0
    """Mission time from the snapshot that the flows were solved on to the last transfer's start."""
    is_restoration: bool = False
    """The epoch follows the target, and only polls the satellites and restores lost tiles."""
    follows_plateau: bool | msgspec.UnsetType = msgspec.UNSET
    """Set if the epoch only restores lost tiles after a plateau. It counts as mission time."""
    planner_state: bytes = b""
    move_reason: MoveReason | None = None
    """Why the transfers were requested, if the policy says."""
    leader: int | None = None
    """PlannerInput.leader. If set, both forests have one root hop, with LOOPBACK_CONTACT."""
    step_s: float = 0.0
    """A leading satellite computes the server's step for this long, until deadline_s."""
    standbys: tuple[int, ...] = ()
    """Satellites that repeat the step, and take over in this order if no next plan arrives."""
    successor: int | None = None
    """The node that leads after this epoch, if it changes. satellite_count is the ground."""
    strategy_search_s: float | None = None
    path_search_s: float | None = None
    """The start_s of the plans whose searches chose this strategy, and this successor."""
    ground_round: GroundRound | msgspec.UnsetType = msgspec.UNSET
    """If set, the ground is the round's only trainer, and training is empty."""
    exchange: Exchange | msgspec.UnsetType = msgspec.UNSET
    """Set in the epochs of FedBuff, whose trainings belong to no round and may outlast them."""

    @property
    def round_training(self) -> RecordArray:
        """The TRAINING rows whose updates this epoch is to collect."""
        return self.training[:0] if self.exchange else self.training

    @property
    def has_round(self) -> bool:
        return len(self.round_training) > 0 or bool(self.ground_round)

    def get_trainer_counts(self) -> IntArray:
        """Return sample_counts, or the one row of the ground if it trains."""
        return self.ground_round.sample_counts[None] if self.ground_round else self.sample_counts

    def get_recipe(self) -> Recipe:
        """Return recipe, or without a round the default, which encodes to nothing."""
        return self.recipe or Recipe()

    def build_step_rows(self) -> RecordArray:
        """Return the TRAINING row of a leading satellite's step, if there is one."""
        row = self.leader, self.deadline_s - self.step_s, self.deadline_s
        return np.array([row] if self.step_s else [], TRAINING)

    def build_compute_rows(self, is_trained: BoolArray | slice = slice(None)) -> RecordArray:
        """Return the TRAINING rows of every computation: training[is_trained] and the step."""
        return np.concatenate((self.training[is_trained], self.build_step_rows()))

    def select_tile_hops(self) -> RecordArray:
        """Return a copy of the rows of hops that carry tiles."""
        tile_hops: RecordArray = self.hops[self.hops["kind"] == HopKind.TILES]
        return tile_hops

    def has_prepaid_hops(self) -> bool:
        """Whether a transfer outlasts the epoch, which is charged for all of it."""
        return bool((self.select_tile_hops()["end_s"] > self.deadline_s).any())
