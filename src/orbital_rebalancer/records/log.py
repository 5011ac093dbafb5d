"""Entries of the commit log.

The sequence is Genesis, then per epoch one Plan, any amendments (Plan with attempt > 0) and one
Commit, and at last Finish. A Continuation after it reopens the job.
previous_hash is the SHA-256 of the payload of the preceding entry of the same chain.

After a Lease, satellites lead. The time service records their entries, of every fork, as they are
written. These are provisional until a Delivery commits them: records/chain.py separates the two.
A Finish or Continuation during a lease is no link, so the leader's entries still extend the chain.
Neither is the Lease of a rescuer.

The entries of records/facts.py lie between these, and belong to no chain.

format_version is the one that wrote the entry: a log that was resumed after an upgrade has several.
"""

from collections.abc import Iterable
from enum import IntEnum
from typing import Any, Literal

import msgspec

from orbital_rebalancer.base.arrays import (
    BoolArray,
    FloatArray,
    IntArray,
    RecordArray,
)
from orbital_rebalancer.records.captures import CaptureReport
from orbital_rebalancer.records.codec import FORMAT_VERSION, build_decoder, encode
from orbital_rebalancer.records.exchange import ExchangeOutcome
from orbital_rebalancer.records.facts import FactRecord, Inventories
from orbital_rebalancer.records.facts import StoppingLimits as StoppingLimits
from orbital_rebalancer.records.ground import GroundFiles
from orbital_rebalancer.records.schedule import MeasuredRate, Schedule
from orbital_rebalancer.records.tensor_files import TensorFiles
from orbital_rebalancer.records.transfers import ROW_BITS
from orbital_rebalancer.records.upgrade import build_version_1_recipe, upgrade_log_fields
from orbital_rebalancer.records.work import TrainerWork
from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings


class Admission(IntEnum):
    """How much of its part of a plan a satellite can afford. Each level drops more actions."""

    ALL = 0
    NO_TRANSFERS = 1
    RELAY_ONLY = 2  # only BROADCAST and REDUCE hops


class Genesis(msgspec.Struct, frozen=True, kw_only=True, tag="genesis"):
    """The state at mission time 0.

    Class c owns the tile ids from initial_counts[:, :c].sum(). Within a class, ids are assigned
    to the satellites in order.
    """

    format_version: int
    job_id: str
    """Hash of the scenario and the data set."""
    node_names: tuple[str, ...]
    class_names: tuple[str, ...]
    initial_counts: IntArray
    record_byte_count: int
    parameter_count: int
    files: TensorFiles
    """Of model version 0."""
    levels_wh: FloatArray
    has_archive: bool = True
    """Whether the ground can restore lost tiles (ground.archive)."""
    run_id: str = ""
    """Random, and so unique to this run. Empty before format version 8."""
    limits: StoppingLimits | None = None
    """They hold until another entry has limits. None before format version 8."""
    class_offsets: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET
    """If the tiles are captured, each class's first id and the id count."""
    initial_ranges: tuple[tuple[int, int, int], ...] | msgspec.UnsetType = msgspec.UNSET
    """With class_offsets, (satellite, first, stop) of the tiles that initial_counts counts."""


class RoundSpec(msgspec.Struct, frozen=True, kw_only=True):
    """The real sizes and operation counts of a round, from which its charges follow."""

    broadcast_hash: int
    """XXH3-64 of the bytes that every trainer starts from."""
    broadcast_byte_count: int
    exact_count: int
    value_count: int
    """The lengths of both parts of a PackedUpdate."""
    sample_cost: float = 1.0
    fixed_sample_cost: float = 0.0
    """A satellite's time per sample and per round, in samples of plain SGD."""
    server_flops: float = 0.0
    trainer_work: TrainerWork | None = None
    """The operations behind both costs. None before format version 8."""


class Plan(msgspec.Struct, frozen=True, kw_only=True, tag="plan"):
    """An epoch's plan, or with attempt > 0 an amendment that collects reports again."""

    format_version: int = FORMAT_VERSION
    previous_hash: bytes
    epoch: int
    attempt: int
    schedule: Schedule
    shipments: RecordArray
    """SHIPMENT rows: the tile ids of each transfer, in sending order."""
    targets: BoolArray
    """Satellites whose own report is collected. The others only relay."""
    planning_wall_s: float
    round: RoundSpec | None = None
    """Set in the first plan of an epoch that trains."""
    delivered_epoch: int | None = None
    """Set by a leader in orbit. Read it with get_delivered_epoch."""

    def get_delivered_epoch(self) -> int:
        """Return the last epoch that the leader knows to be committed or abandoned for good."""
        return self.epoch - 1 if self.delivered_epoch is None else self.delivered_epoch


class ModelVersion(msgspec.Struct, frozen=True, kw_only=True):
    """An evaluated model. One that was trained in orbit has no contributions of its own."""

    version: int
    files: TensorFiles
    update_checksum: int
    """Of the sum that was applied."""
    contributions: RecordArray
    """CONTRIBUTION rows."""
    recalls: FloatArray
    """Validation recall per class."""
    accuracy: float
    """Class-balanced validation accuracy."""
    loss: float | None = None
    """Mean training loss of the round's samples."""
    is_recovery: bool = False
    """Whether the server reacted to a divergence or a stall."""


class RoundOutcome(msgspec.Struct, frozen=True, kw_only=True):
    """A round that a satellite led. The fields are those of ModelVersion."""

    update_checksum: int
    contributions: RecordArray
    loss: float | None = None
    is_recovery: bool = False


MissedHop = tuple[int, int, int]
"""(HopKind, source, target) of a hop whose receiver timed out."""


class Commit(msgspec.Struct, frozen=True, kw_only=True, tag="commit"):
    """The outcome of an epoch. lost applies before handoffs, and both after the round."""

    format_version: int = FORMAT_VERSION
    previous_hash: bytes
    epoch: int
    time_s: float
    """The last attempt's deadline_s plus outage_s."""
    outage_s: float
    deferred_outage_s: float | msgspec.UnsetType = msgspec.UNSET
    """The part of the outage after the horizon, if any. An extension's first epoch charges it."""
    model: ModelVersion | None
    handoffs: RecordArray
    """SHIPMENT rows with a receipt. The transfer's target now owns and holds these tiles."""
    handoff_epochs: IntArray | None = None
    """Per handoff, the epoch whose plan opened its transfer. None means this epoch."""
    rewinds: tuple[tuple[int, int], ...] = ()
    """(transfer id, fragment from which it is sent again). Fragment 0 closes the transfer."""
    lost: RecordArray
    """OWNED_RANGE rows that their owner reported missing. The owner may be the ground."""
    levels_wh: FloatArray
    """Battery levels at time_s. Each action that was not refused is charged, even a later one."""
    min_levels_wh: FloatArray
    energy_wh: float
    """Charged on top of the idle load, over all satellites."""
    transfer_energy_wh: float
    """The part of energy_wh that TILES hops drew."""
    refusals: tuple[tuple[int, int, Admission], ...]
    """(attempt, satellite, admission) for each reported admission other than ALL."""
    reported: BoolArray
    missed_hops: tuple[tuple[MissedHop, ...] | None, ...] = ()
    """Per attempt, what the stations and the delivered reports name. None if the leader failed."""
    silent: BoolArray
    """Satellites from which no report has arrived since their last plan."""
    suspects: BoolArray | None = None
    """The silent satellites that may have failed, as opposed to being behind a failed relay."""
    failed_links: tuple[tuple[int, int, float], ...]
    """(node, node, mission time until which the planner avoids the link)."""
    wall_s: float = 0.0
    """Wall-clock time since the previous commit of any leader in this term. Only a statistic."""
    leader: int | None = None
    """The satellite that wrote this entry. Its levels are estimates, and its model is None."""
    round: RoundOutcome | None = None
    bundle_energy_wh: float = 0.0
    """The leader's estimate of what its bundles and standbys have spent since the last commit."""
    returns: tuple[tuple[int, int, int], ...] = ()
    """(satellite, first, stop) of missing tiles that pass to an owner with an intact copy."""
    truncated_reports: tuple[int, ...] = ()
    """The satellites with more losses or unlisted copies than their reports had room for."""
    unlisted_copies: tuple[tuple[int, int, int], ...] = ()
    """(satellite, first, stop) of copies that the plan did not list. They are retained from now."""
    measured_rates: tuple[MeasuredRate, ...] | msgspec.UnsetType = msgspec.UNSET
    """The slow links and processors that the reports name, if any."""
    loss_share: float | msgspec.UnsetType = msgspec.UNSET
    """In orbit, the share of the trainers whose update or report the first attempt lost, if any."""
    has_broken_sum: bool | msgspec.UnsetType = msgspec.UNSET
    """In orbit, set if a report of the first attempt arrived without its update."""
    exchange: ExchangeOutcome | msgspec.UnsetType = msgspec.UNSET
    """Set if the plan has an Exchange."""

    ground_files: GroundFiles | msgspec.UnsetType = msgspec.UNSET
    """Set from the first tile on that reaches the ground."""

    captures: tuple[CaptureReport, ...] | msgspec.UnsetType = msgspec.UNSET
    """The tiles that get their first owner, after everything else."""

    def get_measured_rates(self) -> tuple[MeasuredRate, ...]:
        return self.measured_rates or ()

    diverged_count: int | msgspec.UnsetType = msgspec.UNSET
    """Set by the ground if updates have diverged, so that a Finish is the next entry."""

    is_unsent: bool | msgspec.UnsetType = msgspec.UNSET
    """Set if the leading satellite refused its own plan, so that no satellite has debited it."""

    @property
    def settles_charge(self) -> bool:
        """Whether the plan's leader knew its outcome, so that energy_wh replaces the plan's."""
        return bool(self.is_unsent or self.reported.any())

    def find_complete_reports(self) -> BoolArray:
        """Return which satellites have reported all their losses and unlisted copies."""
        is_complete = self.reported.copy()
        is_complete[list(self.truncated_reports)] = False
        return is_complete

    def get_round(self) -> RoundOutcome | ModelVersion | None:
        """Return the round that this epoch completed, wherever it was led."""
        return self.round or self.model

    def get_handoff_ids(self) -> IntArray:
        """Return the transfer id of each handoff."""
        epochs = self.epoch if self.handoff_epochs is None else self.handoff_epochs
        ids: IntArray = (epochs << ROW_BITS) + self.handoffs["transfer"].astype("int64")
        return ids

    def get_suspects(self) -> BoolArray:
        """Return suspects, which format version 1 did not distinguish from silent."""
        return self.silent if self.suspects is None else self.suspects


class Lease(msgspec.Struct, frozen=True, kw_only=True, tag="lease"):
    """The ground ends any earlier lease, closes the open transfers and lets holder lead."""

    format_version: int = FORMAT_VERSION
    previous_hash: bytes
    number: int
    """Counts the Lease entries, from 1."""
    holder: int | None
    """None if the ground leads again."""
    time_s: float
    expiry_s: float
    levels_wh: FloatArray
    """The ground's estimate at time_s."""
    reason: str
    bundle_energy_wh: float = 0.0
    """Before format version 4, what the ending lease's bundles cost beyond its commits."""
    suspect: int | msgspec.UnsetType = msgspec.UNSET
    """The leader that has answered no probe. It is a suspect until it reports again."""
    is_rescue: bool | msgspec.UnsetType = msgspec.UNSET
    """If set, holder is only added to the open lease. The entry is then no link of the chain."""


class Succession(msgspec.Struct, frozen=True, kw_only=True, tag="succession"):
    """A satellite starts to lead. Unless cause is "handover", the open transfers are closed."""

    format_version: int = FORMAT_VERSION
    previous_hash: bytes
    leader: int
    cause: Literal["lease", "handover", "takeover", "restart", "rescue"]
    time_s: float
    levels_wh: FloatArray
    """The leader's estimate at time_s."""


class Checkpoint(msgspec.Struct, frozen=True, kw_only=True):
    """A model that was downlinked after round_count rounds, and so became a version."""

    model: ModelVersion
    round_count: int
    bundle: str
    """The key of the bundle that carried it."""
    data_hash: int
    """XXH3-64 of its encoded bytes."""


class Delivery(msgspec.Struct, frozen=True, kw_only=True, tag="delivery"):
    """At time_s, the ground commits the provisional entries up to previous_hash, if any.

    It is no link of the chain: the next entry has the same previous_hash.
    """

    format_version: int = FORMAT_VERSION
    previous_hash: bytes
    time_s: float
    checkpoints: tuple[Checkpoint, ...] = ()
    """The last one follows the last round that is committed."""
    parts: dict[str, bytes | None] = {}
    """What changed in the ground's timers and parcels. None deletes a part."""
    energy_wh: float = 0.0
    """The ground's estimate of new spending outside the chain: its bundles, and a final report."""


FinishStatus = Literal["reached", "horizon", "infeasible", "plateau", "diverged", "stopped"]


def get_stopping_limits(training: TrainingSettings) -> StoppingLimits:
    return StoppingLimits(training.horizon_s, training.stop_on_plateau, training.energy_budget_wh)


def replace_limits(scenario: Scenario, limits: StoppingLimits) -> Scenario:
    training = msgspec.structs.replace(scenario.training, **msgspec.structs.asdict(limits))
    return msgspec.structs.replace(scenario, training=training)


class Finish(msgspec.Struct, frozen=True, kw_only=True, tag="finish"):
    """The end of the job."""

    format_version: int = FORMAT_VERSION
    previous_hash: bytes
    status: FinishStatus
    reason: str
    limits: StoppingLimits | None = None
    """Only format version 7 set it, if a leader wrote the entry."""


class Continuation(msgspec.Struct, frozen=True, kw_only=True, tag="continuation"):
    """Revokes the preceding Finish: the job goes on training, or restoring tiles."""

    format_version: int = FORMAT_VERSION
    previous_hash: bytes
    polls_satellites: bool = True
    """False if the job is reopened only to copy model files, so that no epoch follows."""
    limits: StoppingLimits | None = None
    """If set, they replace the earlier ones. No other host can then append between the two."""
    leader_id: str = ""
    """Random, so that two copies of a finished log differ from their first new entry on."""


ChainRecord = Genesis | Plan | Commit | Finish | Continuation | Lease | Succession | Delivery
LogRecord = ChainRecord | FactRecord


class _VersionField(msgspec.Struct):
    format_version: int = 1


_DECODER = build_decoder(LogRecord)
_VERSION_DECODER = build_decoder(_VersionField)
_FIELD_DECODER = build_decoder(dict[str, Any])


def decode_log_record(payload: bytes) -> LogRecord:
    """Decode the payload of a commit log entry of any format version."""
    if _VERSION_DECODER.decode(payload).format_version == 1:
        payload = encode(upgrade_log_fields(_FIELD_DECODER.decode(payload)))
    record: LogRecord = _DECODER.decode(payload)
    return record


def find_finish(newest_payloads: Iterable[bytes]) -> Finish | None:
    """Return the Finish of a finished log, given its payloads from the last to the first."""
    for record in map(decode_log_record, newest_payloads):
        if not isinstance(record, Inventories):
            return record if isinstance(record, Finish) else None
    return None


def upgrade_plan(plan: Plan, training: TrainingSettings) -> Plan:
    """Drop the state of an earlier planner, and add the recipe that format version 1 implied."""
    if plan.format_version >= 3:
        return plan
    recipe = plan.schedule.recipe if plan.format_version > 1 else build_version_1_recipe(training)
    schedule = msgspec.structs.replace(plan.schedule, recipe=recipe, planner_state=b"")
    return msgspec.structs.replace(plan, schedule=schedule)
