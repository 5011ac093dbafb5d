"""The ground's side of FedBuff: it uplinks slices, fills the buffer and takes the steps.

Invariants: the buffer's updates have disjoint tiles, a step uses only those whose satellites own
all their tiles (P3), and a commit names no update, slice or uplink without a durable file.
"""

import msgspec
import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.base.ranges import (
    count_tiles,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from orbital_rebalancer.protocol.effects import Effects, Record
from orbital_rebalancer.protocol.ground.version_store import VersionStore
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.messages import (
    PlanHeader,
    PlanMessage,
    PlanParts,
    ReportMessage,
    RoundHeader,
    SessionOrder,
    Tag,
    Tick,
)
from orbital_rebalancer.protocol.plan_parts import forward_plan, list_hops
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.records.arrays import CONTRIBUTION, HopKind
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.exchange import (
    BufferedUpdate,
    DiscardReason,
    ExchangeOutcome,
    ExchangeState,
)
from orbital_rebalancer.records.history import Published
from orbital_rebalancer.records.log import Commit, Plan, RoundSpec
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.updates import PackedUpdate, WeightedSum, join_slices
from orbital_rebalancer.training.algorithms.fedbuff import compute_staleness_weight
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.cost import compute_nominal_ratio, count_buffer_flops
from orbital_rebalancer.training.sampler import compute_expected_samples

_UPDATE_DECODER: msgspec.msgpack.Decoder[PackedUpdate] = build_decoder(PackedUpdate)


def owns_tiles(ownership: Ownership, satellite: int, ranges: Ranges) -> bool:
    rows = np.flatnonzero(ownership.owners == satellite)
    owned = zip(ownership.bounds[rows].tolist(), ownership.bounds[rows + 1].tolist(), strict=True)
    return not subtract_ranges(ranges, merge_ranges(owned))


def shares_tiles(update: BufferedUpdate, buffer: list[BufferedUpdate]) -> bool:
    """Every update in buffer is of tiles that its satellite owns, as is update."""
    own = (other for other in buffer if other.satellite == update.satellite)
    return any(intersect_ranges(update.ranges, other.ranges) for other in own)


class FedBuffServer:
    """One term's part in the epochs that have an Exchange. It only caches what files hold."""

    def __init__(self, config: LeaderConfig, versions: VersionStore) -> None:
        self._config, self._scenario, self._versions = config, config.scenario, versions
        self._buffer_size = config.scenario.training.get_buffer_size(len(config.genesis.levels_wh))
        self._described: tuple[tuple[int, bytes], Schedule] | None = None
        self._broadcasts: dict[int, ByteArray] = {}
        """By base_epoch."""
        self._updates: dict[tuple[int, int], PackedUpdate] = {}
        """By BufferedUpdate.key."""
        self._slices: dict[str, PackedUpdate] = {}
        """By the file of a PartialUpdate."""
        self._messages: list[ReportMessage] = []

    def describe_round(self, schedule: Schedule, committed: CommittedState) -> RoundSpec | None:
        """Like ModelServer.describe_round, for any schedule."""
        if not (schedule.exchange and schedule.recipe):
            return self._versions.describe_round(schedule, self._scenario)
        spec = self._versions.describe_round(
            self._get_fleet_schedule(schedule, committed), self._scenario
        )
        assert spec is not None, "an epoch with sessions has a broadcast"
        flops = count_buffer_flops(schedule.recipe, self._config.model.layout, self._buffer_size)
        return replace(spec, server_flops=spec.server_flops + flops)

    def _get_fleet_schedule(self, schedule: Schedule, committed: CommittedState) -> Schedule:
        """Return schedule with the whole fleet's samples, which a broadcast describes.

        The result stays the same object while its broadcast does, which is then encoded once.
        """
        training, counts = self._scenario.training, committed.ownership.counts[0]
        key = committed.round_count, counts.tobytes()
        if self._described is None or self._described[0] != key:
            samples = compute_expected_samples(
                counts, training.sample_limit, training.get_sampler()
            )
            self._described = key, replace(schedule, sample_counts=samples.round().astype(np.int64))
        return self._described[1]

    def list_ticks(
        self, tag: Tag, schedule: Schedule, committed: CommittedState, ticks: list[Tick]
    ) -> list[Tick]:
        """Return the clock for the training satellites that neither schedule nor ticks reach."""
        if not (committed.exchange and self._scenario.faults.has_faults):
            return []
        hops, interval_s = schedule.hops, (schedule.start_s, schedule.deadline_s)
        reached = {*hops["target"][hops["kind"] == HopKind.BROADCAST].tolist()}
        reached.update(tick.satellite for tick in ticks)
        return [
            Tick(tag, satellite, *interval_s, False, [], None, self._config.slot)
            for satellite in committed.exchange.select_trainings()["satellite"].tolist()
            if satellite not in reached
        ]

    def publish_plan(
        self, tag: Tag, plan: Plan, header: PlanHeader, parts: PlanParts, committed: CommittedState
    ) -> Effects[None]:
        """Send each satellite its part, its session's order and its slice."""
        schedule, state = plan.schedule, committed.get_exchange()
        assert schedule.exchange, "the caller publishes the other plans"
        yield Record(Published(*tag, header.model_version))
        rows = {row[0]: row[1:] for row in schedule.exchange.sessions.tolist()}
        if any(row[0] == plan.epoch for row in rows.values()):
            fleet_schedule = self._get_fleet_schedule(schedule, committed)
            self._broadcasts[plan.epoch] = yield from self._versions.publish_broadcast(
                fleet_schedule
            )
        ratio = compute_nominal_ratio(self._config.model.layout, self._scenario)
        header = replace(
            header, round=RoundHeader(encode(schedule.get_recipe()), nominal_ratio=ratio)
        )
        hops = list_hops(schedule.hops[schedule.hops["kind"] == HopKind.BROADCAST])
        for send in forward_plan(tag, header, parts, None, hops, 0):
            base_epoch, first_byte, stop_byte, update_epoch, _ = rows[send.target]
            client, data = state.clients[send.target], None
            if (
                base_epoch
                and (broadcast := (yield from self._load_broadcast(state, base_epoch))) is not None
            ):
                data = broadcast[first_byte:stop_byte]
            is_watched = update_epoch and self._scenario.faults.has_faults
            order = SessionOrder(
                base_epoch,
                header.model_version if base_epoch == plan.epoch else int(client["base_version"]),
                first_byte,
                update_epoch,
                (state.get_update(send.target, update_epoch)[1] or plan.epoch) if is_watched else 0,
                schedule.exchange.get_update_bounds(send.target),
            )
            assert isinstance(send.message, PlanMessage)
            message = replace(send.message, header=replace(header, session=order), first_piece=data)
            yield replace(send, message=message)

    def _load_broadcast(self, state: ExchangeState, epoch: int) -> Effects[ByteArray | None]:
        """Without the file, the satellite does not confirm its slice, and the uplink restarts."""
        if epoch not in self._broadcasts:
            for data in (yield from self._versions.load_report(state.broadcast_files[epoch])):
                self._broadcasts[epoch] = np.frombuffer(data, np.uint8)
        return self._broadcasts.get(epoch)

    def add_report(self, message: ReportMessage) -> None:
        if message.session is not None:
            self._messages.append(message)

    def complete_commit(
        self, plan: Plan, commit: Commit, committed: CommittedState
    ) -> Effects[Commit]:
        """Add the epoch's updates to the buffer, take a step if it is full, and store the rest."""
        schedule, state = plan.schedule, committed.get_exchange()
        assert schedule.exchange, "the caller completes the other commits"
        messages = sorted(self._messages, key=lambda message: (message.time_s, message.source))
        self._messages, arrivals, confirmed, diverged_count = [], [], [], 0
        update_epochs = dict(schedule.exchange.sessions[["satellite", "update_epoch"]].tolist())
        slices: dict[int, PackedUpdate] = {}
        for message in messages:
            satellite, report = message.source, message.session
            assert report is not None
            confirmed += [satellite] * report.has_slice
            diverged_count += report.has_diverged
            if (piece := message.last_piece) is None:
                continue
            if schedule.exchange.get_update_bounds(satellite)[1] is not None:
                slices[satellite] = piece
            else:
                update = BufferedUpdate(
                    satellite=satellite,
                    epoch=update_epochs[satellite],
                    base_version=state.get_update(satellite, update_epochs[satellite])[0],
                    checksum=report.checksum,
                    ranges=report.ranges,
                )
                names = state.get_partial_update(*update.key).files
                if (whole := (yield from self._join_slices(names, piece))) is not None:
                    arrivals.append(update)
                    self._updates[update.key] = whole
        buffer, discards = yield from self._fill_buffer(committed, (*state.buffer, *arrivals))
        outcome = ExchangeOutcome(discards=discards)
        size = schedule.exchange.step_size or self._buffer_size
        if diverged_count:
            commit = replace(commit, diverged_count=diverged_count)
        elif schedule.recipe and len(buffer) >= size:
            commit, outcome = yield from self._take_step(
                schedule, commit, outcome, buffer[:size], committed
            )
            buffer = buffer[size:]
        self._updates = {update.key: self._updates[update.key] for update in buffer}
        for index, update in enumerate(arrivals):
            if update.key in self._updates:
                name = yield from self._versions.store_report([encode(self._updates[update.key])])
                arrivals[index] = replace(update, file=name)
        sessions, name = schedule.exchange.sessions, ""
        started = sessions["satellite"][sessions["base_epoch"] == plan.epoch].tolist()
        if set(confirmed).intersection(started) - {*schedule.training["satellite"].tolist()}:
            name = yield from self._versions.store_report([self._broadcasts[plan.epoch].tobytes()])
        kept = {plan.epoch, *state.broadcast_files}.intersection(self._broadcasts)
        self._broadcasts = {epoch: self._broadcasts[epoch] for epoch in kept}
        outcome = replace(
            outcome,
            confirmed=tuple(sorted(confirmed)),
            broadcast_file=name,
            arrivals=tuple(arrivals),
            slice_files=(yield from self._store_slices(state, slices)),
        )
        return replace(commit, exchange=outcome)

    def _store_slices(
        self, state: ExchangeState, slices: dict[int, PackedUpdate]
    ) -> Effects[tuple[tuple[int, str], ...]]:
        """Make each satellite's new slice durable, and return ExchangeOutcome.slice_files."""
        names = {name for update in state.partial_updates.values() for name in update.files}
        self._slices = {name: self._slices[name] for name in names.intersection(self._slices)}
        rows = []
        for satellite, piece in slices.items():
            name = yield from self._versions.store_report([encode(piece)])
            self._slices[name] = piece
            rows.append((satellite, name))
        return tuple(rows)

    def _join_slices(
        self, names: tuple[str, ...], last_slice: PackedUpdate
    ) -> Effects[PackedUpdate | None]:
        """Return the update whose earlier slices are in the files names, or None if one is lost."""
        for name in names:
            if name not in self._slices:
                if not (fragments := (yield from self._versions.load_report(name))):
                    return None
                self._slices[name] = _UPDATE_DECODER.decode(fragments[0])
        return join_slices([*(self._slices[name] for name in names), last_slice])

    def _fill_buffer(
        self, committed: CommittedState, updates: tuple[BufferedUpdate, ...]
    ) -> Effects[tuple[list[BufferedUpdate], tuple[tuple[int, int, DiscardReason], ...]]]:
        """Return the updates that may count, and ExchangeOutcome.discards for the others."""
        buffer: list[BufferedUpdate] = []
        discards: list[tuple[int, int, DiscardReason]] = []
        for update in updates:
            if update.key not in self._updates:
                for data in (yield from self._versions.load_report(update.file)):
                    self._updates[update.key] = _UPDATE_DECODER.decode(data)
            if not owns_tiles(committed.ownership, update.satellite, update.ranges):
                discards.append((*update.key, "owner"))
            elif shares_tiles(update, buffer):
                discards.append((*update.key, "buffer"))
            elif update.key not in self._updates:
                discards.append((*update.key, "lost"))
            else:
                buffer.append(update)
        return buffer, tuple(discards)

    def _take_step(
        self,
        schedule: Schedule,
        commit: Commit,
        outcome: ExchangeOutcome,
        updates: list[BufferedUpdate],
        committed: CommittedState,
    ) -> Effects[tuple[Commit, ExchangeOutcome]]:
        exponent, applied = self._scenario.training.staleness_exponent, []
        for update in updates:
            staleness = committed.round_count - update.base_version
            applied.append((*update.key, staleness, compute_staleness_weight(staleness, exponent)))
        terms = tuple(self._updates[update.key] for update in updates)
        # The sum is divided by len(terms), and each update counts 1 / buffer_size in any step.
        weights = np.array([row[-1] for row in applied]) * (len(terms) / self._buffer_size)
        total = WeightedSum(
            **msgspec.structs.asdict(add_updates(terms)), terms=terms, weights=weights
        )
        rows = [(item.satellite, count_tiles(item.ranges), item.checksum) for item in updates]
        contributions = np.array(rows, CONTRIBUTION)
        model = yield from self._versions.apply_round(schedule.get_recipe(), total, contributions)
        return replace(commit, model=model), replace(outcome, applied=tuple(applied))
