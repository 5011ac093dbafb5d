"""Schedules one epoch's sessions. The epoch ends when the buffer can be full.

A model or an update that does not fit is cut into slices, so a slow link neither starves nor delays
the others. An epoch lasts at least for one slice of each session that is due at its start.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.fedbuff.routes import Link, Route, is_overtaken, list_routes
from orbital_rebalancer.planning.scheduling.budget import SLACK_WH
from orbital_rebalancer.planning.scheduling.control_size import HEADER_BITS, bound_control_bits
from orbital_rebalancer.records.arrays import HOP, LOAD, TRAINING, TRANSFER, HopKind
from orbital_rebalancer.records.exchange import SESSION, Exchange, ExchangeState
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.records.updates import SLICE_ALIGNMENT
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import RoundCost
from orbital_rebalancer.training.sampler import compute_sample_counts

MARGIN_S = 1e-5
"""Separates consecutive actions, so that their order holds in floating point."""
POLL_INTERVAL_S = 30.0
"""Between the polls of a failed link, or of a satellite without a tile that the ground knows of."""
MIN_AFFORDABLE_UPLINK_S = 10.0
"""A satellite charges until it can use a link for this long, or for the rest of its tensor."""
MAX_DELAY_SHARE = 0.1
"""Of the time since a satellite's last session."""
TRAINING_BUDGET_SHARE = 0.5
"""Of SessionScheduler.max_session_wh, for a model and its training. The rest returns the update."""
MAX_PASS_S = 900.0
"""A satellite that stays in contact for longer returns its update at once."""
RANGE_BITS = 8 * 19
"""The most that one range of an update's tiles encodes to."""
SAMPLE_COUNT_STREAM = 0xFEDB


class SessionCosts(NamedTuple):
    """The round of one recipe, and the real sizes of its broadcast and of an update."""

    recipe: Recipe
    cost: RoundCost
    broadcast_byte_count: int
    update_byte_count: int


@dataclass
class _Session:
    """A session that fits into its two contacts, at least without a slice of the model."""

    satellite: int
    uplink: Link
    downlink: Link
    start_s: float
    plan_bits: float
    control_bits: float
    """Of the report, without an update."""
    update_epoch: int
    is_poll: bool
    available_j: float
    switch_s: float = math.inf
    """When a faster route opens."""
    report_bits: float = 0.0
    update_bounds: tuple[int, int | None] = (0, None)
    """The first_byte and stop_byte of a row of Exchange.update_slices."""
    first_byte: int = 0
    byte_count: int = 0
    slice_s: float = 0.0
    sample_count: int = 0
    training_s: float = 0.0
    has_ending_contact: bool = False
    """Whether a contact ends before the epoch does."""

    @property
    def completes_update(self) -> bool:
        return bool(self.update_epoch) and self.update_bounds[1] is None

    @property
    def plan_s(self) -> float:
        """The duration of the BROADCAST hop without a slice."""
        return self.plan_bits / self.uplink.get_rate_bps(self.is_poll) + MARGIN_S

    @property
    def report_s(self) -> float:
        return self.report_bits / self.downlink.get_rate_bps(self.is_poll) + MARGIN_S

    @property
    def plan_arrival_s(self) -> float:
        return self.start_s + self.plan_s + self.slice_s + self.uplink.light_s + MARGIN_S

    @property
    def report_start_s(self) -> float:
        return max(self.plan_arrival_s, self.downlink.start_s)

    @property
    def report_arrival_s(self) -> float:
        return self.report_start_s + self.report_s + self.downlink.light_s + MARGIN_S


class SessionScheduler:
    """Gives every satellite in contact with a station at most one session."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        costs: SessionCosts,
        snapshot: PlannerInput,
        state: ExchangeState,
        step_size: int,
    ) -> None:
        self._scenario, self._world, self._snapshot, self._state = scenario, world, snapshot, state
        self._recipe, self._cost, self._broadcast_byte_count, self._update_byte_count = costs
        self._bits_per_byte = self._cost.broadcast_bits / self._broadcast_byte_count
        self._ground_s = scenario.ground.round_overhead_s + self._cost.server_s + MARGIN_S
        self._tile_counts, self._step_size = snapshot.held_counts.sum(axis=1), step_size
        self.max_session_wh = math.inf
        """What one session and its training may cost, even if the battery allows more."""

    def build_schedule(self, restoration_s: float) -> Schedule:
        """The epoch ends by restoration_s, or else as soon as the sessions on their way allow."""
        start_s, training = self._snapshot.time_s, self._scenario.training
        missing_count = self._step_size - len(self._state.buffer)
        min_deadline_s = start_s + self._ground_s
        if missing_count <= 0:
            return self._convert_sessions([], min_deadline_s)
        deadline_s = min_deadline_s + training.contact_wait_s
        deadline_s = min(deadline_s, training.horizon_s, self._world.contacts.end_s)
        deadline_s = max(deadline_s, min_deadline_s)
        sessions = self._list_sessions(deadline_s)
        # A session that has to wait for a later epoch is due at the start of that.
        due = (item for item in sessions if max(item.start_s, item.downlink.start_s) <= start_s)
        due = (item for item in due if self._may_extend_epoch(item))
        min_deadline_s = max([min_deadline_s, *map(self._find_min_deadline_s, due)])
        min_deadline_s = min(min_deadline_s, deadline_s)
        arrivals_s = sorted(
            self._find_earliest_arrival_s(item) for item in sessions if item.completes_update
        )
        if len(arrivals_s) >= missing_count:
            full_s = arrivals_s[missing_count - 1] + self._ground_s + MARGIN_S
            deadline_s = max(full_s, min_deadline_s)
        sessions = self._fit_sessions(sessions, deadline_s)
        next_s = min(map(self._find_next_session_s, sessions), default=math.inf) + MARGIN_S
        begun = (item for item in sessions if item.update_epoch and item.start_s < restoration_s)
        next_s = min(
            next_s, max([restoration_s + MARGIN_S, *map(self._find_min_deadline_s, begun)])
        )
        if max(next_s, min_deadline_s) < deadline_s - self._ground_s:
            sessions = self._fit_sessions(sessions, deadline_s := max(next_s, min_deadline_s))
        return self._convert_sessions(sessions, deadline_s)

    def _list_sessions(self, end_s: float) -> list[_Session]:
        """Return each satellite's earliest session that ends by end_s."""
        snapshot, world = self._snapshot, self._world
        if not (routes := list_routes(world, snapshot, self._state, end_s)):
            return []
        prepaid = world.energy.build_loads(
            snapshot.open_transfers.hops, self._state.select_trainings()
        )
        idle = world.energy.debit_loads(
            snapshot.levels_wh, snapshot.time_s, end_s, np.empty(0, LOAD), prepaid
        )
        spare_j = np.minimum(idle.margins_wh - SLACK_WH, self.max_session_wh) * HOUR_S
        plan_bits, report_bits = np.add(bound_control_bits(snapshot, 2, 0, 0), HEADER_BITS)
        sessions = (
            self._find_session(
                satellite,
                routes[satellite],
                float(plan_bits[satellite]),
                float(report_bits[satellite]),
                float(spare_j[satellite]),
                end_s,
            )
            for satellite in routes
        )
        return list(filter(None, sessions))

    def _find_session(
        self,
        satellite: int,
        routes: list[Route],
        plan_bits: float,
        report_bits: float,
        spare_j: float,
        end_s: float,
    ) -> _Session | None:
        """Take the route that can start first, then the one that failed least recently or never.

        Among equal ones take the fastest.
        """
        snapshot, client = self._snapshot, self._state.clients[satellite]
        update_epoch, due_s = int(client["update_epoch"]), snapshot.time_s
        if overdue_epoch := int(client["overdue_epoch"]):
            update_epoch = overdue_epoch
        elif update_epoch:
            training = client["start_s"], client["end_s"], client["pass_end_s"]
            due_s = max(due_s, self._get_due_s(satellite, *training))
        is_silent = bool(snapshot.silent[satellite]) or satellite in snapshot.unconfirmed
        is_empty = bool(snapshot.captures) and not (update_epoch or self._tile_counts[satellite])
        if is_empty:
            due_s = max(due_s, client["session_s"] + POLL_INTERVAL_S)

        def find_start_s(route: Route) -> float:
            return float(max(due_s, route.uplink.start_s, route.failure_s + POLL_INTERVAL_S))

        def rank_route(route: Route) -> tuple[float, float, float]:
            uplink_s = self._cost.broadcast_bits / route.uplink.get_rate_bps(False)
            exchange_s = uplink_s + self._cost.update_bits / route.downlink.get_rate_bps(False)
            return max(find_start_s(route), route.downlink.start_s), route.failure_s, exchange_s

        ranked = sorted(zip(map(rank_route, routes), routes, strict=True), key=lambda row: row[0])
        for rank, route in ranked:
            is_poll = is_silent or is_empty or route.needs_poll
            session = _Session(
                satellite,
                route.uplink,
                route.downlink,
                find_start_s(route),
                plan_bits,
                report_bits,
                0 if is_poll else update_epoch,
                is_poll,
                spare_j,
            )
            if self._fit_session(session, end_s) and not self._is_overtaken(session):
                faster = (other for other, _ in ranked if other[2] < rank[2] and other[1] < 0)
                starts_s = (other[0] for other in faster if other[0] > rank[0])
                session.switch_s = min(starts_s, default=math.inf)
                return session
        return None

    def _is_overtaken(self, session: _Session) -> bool:
        """Whether the rest of session's update, or else of its model, can await a faster pass."""
        if session.is_poll:
            return False
        link, bits = session.uplink, self._cost.broadcast_bits
        first_byte = session.first_byte
        if session.update_epoch:
            link, bits = session.downlink, self._cost.update_bits
            first_byte = session.update_bounds[0]
        link = link._replace(start_s=max(link.start_s, session.start_s))
        bits -= first_byte * self._bits_per_byte
        return is_overtaken(self._world, self._snapshot, self._state, link, bits)

    def _fit_sessions(self, sessions: list[_Session], deadline_s: float) -> list[_Session]:
        """Give each session the longest slices that deadline_s allows. Keep the useful ones."""
        return [session for session in sessions if self._fit_session(session, deadline_s)]

    def _fit_session(self, session: _Session, deadline_s: float) -> bool:
        """The rest of an update comes first. If that does not fit, a slice of it is all."""
        satellite, energy, downlink = session.satellite, self._world.energy, session.downlink
        self._set_update_slice(session, None)
        self._set_slice(session, 0.0, 0.0)
        spare_j = session.available_j - session.plan_s * energy.receive_w[satellite]
        transmit_w = energy.transmit_w[satellite]
        if spare_j < min(session.report_s, MIN_AFFORDABLE_UPLINK_S) * transmit_w:
            return False
        max_report_s = spare_j / transmit_w if transmit_w else math.inf
        if (max_slice_s := session.uplink.end_s - session.start_s - session.plan_s) < 0:
            return False
        arrival_s = deadline_s - self._ground_s * bool(session.update_epoch)
        session.has_ending_contact = min(session.uplink.end_s, downlink.end_s) < arrival_s
        latest_s = min(downlink.end_s, arrival_s - downlink.light_s - MARGIN_S) - session.report_s
        if session.report_start_s <= latest_s and session.report_s <= max_report_s:
            max_slice_s = min(max_slice_s, latest_s - session.plan_arrival_s)
            spare_j -= session.report_s * transmit_w
            max_j = TRAINING_BUDGET_SHARE * self.max_session_wh * HOUR_S
            self._set_slice(session, max_slice_s, min(spare_j, max_j))
            return bool(session.byte_count or session.update_epoch or session.is_poll)
        if not session.update_epoch or (min_count := self._count_min_update_bytes(session)) is None:
            return False
        end_s = min(downlink.end_s, deadline_s - downlink.light_s - MARGIN_S)
        report_s = min(end_s - session.report_start_s, max_report_s) - MARGIN_S
        bits = report_s * downlink.get_rate_bps(False) - session.control_bits
        rest_count = self._update_byte_count - session.update_bounds[0]
        byte_count = int(min(bits / self._bits_per_byte, rest_count - 1))
        self._set_update_slice(session, byte_count := byte_count - byte_count % SLICE_ALIGNMENT)
        return byte_count >= min_count

    def _set_update_slice(self, session: _Session, byte_count: int | None) -> None:
        """Request the next byte_count bytes of the update, or else its rest and its tile ranges."""
        session.report_bits = session.control_bits
        if not session.update_epoch:
            return
        first = self._state.get_partial_update(session.satellite, session.update_epoch).byte_count
        session.update_bounds = first, None if byte_count is None else first + byte_count
        if byte_count is None:
            range_count = min(self._scenario.training.sample_limit, 2**16)
            rest_bits = self._cost.update_bits - first * self._bits_per_byte
            session.report_bits += rest_bits + RANGE_BITS * range_count
        else:
            session.report_bits += byte_count * self._bits_per_byte

    def _count_min_update_bytes(self, session: _Session) -> int | None:
        """Return the smallest slice of session's update, or None if its rest is no larger.

        A slice costs a session and a file, so it lasts as long as that session's control data, and
        as long as a step, for which the others wait anyway.
        """
        rate_bps = session.downlink.get_rate_bps(False)
        bits = max(self._ground_s * rate_bps, session.plan_s * rate_bps + session.control_bits)
        byte_count = math.ceil(bits / self._bits_per_byte / SLICE_ALIGNMENT) * SLICE_ALIGNMENT
        is_smaller = session.update_bounds[0] + byte_count < self._update_byte_count
        return byte_count if is_smaller else None

    def _may_extend_epoch(self, session: _Session) -> bool:
        """A link whose control data outlasts a step takes at most MAX_DELAY_SHARE of the time."""
        report_s = session.control_bits / session.downlink.get_rate_bps(session.is_poll)
        if session.plan_s + report_s <= self._ground_s:
            return True
        time_s, last_s = self._snapshot.time_s, self._state.clients["session_s"][session.satellite]
        delay_s = self._find_min_deadline_s(session) - time_s
        return bool(delay_s <= MAX_DELAY_SHARE * (time_s - last_s))

    def _find_min_deadline_s(self, session: _Session) -> float:
        """Return the earliest deadline with which session makes progress."""
        least = replace(session, slice_s=0.0)
        if session.update_epoch:
            self._set_update_slice(least, self._count_min_update_bytes(session))
        elif not session.is_poll:
            byte_s = self._bits_per_byte / session.uplink.get_rate_bps(False)
            useful_s = max(session.plan_s + session.report_s, byte_s)
            least.slice_s = min(session.slice_s, math.inf if self._recipe.omits_model else useful_s)
        return least.report_arrival_s + self._ground_s * least.completes_update + MARGIN_S

    def _set_slice(self, session: _Session, max_slice_s: float, spare_j: float) -> None:
        """Set the model's slice, and the training after a last one. spare_j may shorten both."""
        satellite, energy, cost = session.satellite, self._world.energy, self._cost
        client, tile_count = self._state.clients[satellite], int(self._tile_counts[satellite])
        session.byte_count = session.sample_count = 0
        session.slice_s = session.training_s = 0.0
        # A slice deletes every update but the requested one, and one may follow an overdue update.
        if session.is_poll or not (tile_count and max_slice_s) or client["overdue_epoch"]:
            return
        session.first_byte = int(client["byte_count"]) if client["base_epoch"] else 0
        rest_count = self._broadcast_byte_count - session.first_byte
        byte_s = self._bits_per_byte / session.uplink.get_rate_bps(False)
        speed, receive_w = self._world.tiles_per_s[satellite], energy.receive_w[satellite]
        max_count = min(tile_count, self._scenario.training.sample_limit)
        min_count = min(max_count, self._recipe.batch_size)
        sample_j = cost.sample_cost / speed * energy.compute_w[satellite]
        spare_j -= sample_j * (min_count + cost.fixed_sample_cost / cost.sample_cost)
        if spare_j < receive_w * min(rest_count * byte_s, MIN_AFFORDABLE_UPLINK_S):
            return
        slice_s = min(max_slice_s, spare_j / receive_w) if receive_w else max_slice_s
        byte_count = min(int(slice_s / byte_s), rest_count)
        if byte_count < rest_count and self._recipe.omits_model:
            return  # A later epoch may have another recipe, and so another size.
        session.byte_count, session.slice_s = byte_count, byte_count * byte_s
        if byte_count == rest_count:
            spare_j = max(spare_j - session.slice_s * receive_w, 0.0)
            further_count = spare_j / sample_j if sample_j else max_count
            session.sample_count = int(min(min_count + further_count, max_count))
            session.training_s = float(cost.compute_work(session.sample_count) / speed)

    def _find_earliest_arrival_s(self, session: _Session) -> float:
        """Return the report_arrival_s of session without its slice."""
        return replace(session, slice_s=0.0).report_arrival_s

    def _find_pass_end_s(self, session: _Session) -> float:
        """Follow the contacts that continue session's downlink, for at most MAX_PASS_S."""
        link, contacts, end_s = session.downlink, self._world.contacts, session.downlink.end_s
        if end_s < (limit_s := session.plan_arrival_s + MAX_PASS_S):
            indices = contacts.get_overlapping(end_s, limit_s)
            rows = contacts.rows[indices]
            rows = rows[(rows["source"] == link.source) & (rows["target"] == link.target)]
            for row_start_s, row_end_s in rows[["start_s", "end_s"]].tolist():
                end_s = row_end_s if row_start_s <= end_s + MARGIN_S else end_s
        return min(end_s, limit_s)

    def _get_due_s(self, satellite: int, start_s: float, end_s: float, pass_end_s: float) -> float:
        """Return when the update of the training from start_s to end_s may be requested.

        Within one pass it is not requested while the buffer has another one of its satellite,
        because most would be discarded.
        """
        is_prompt = self._scenario.training.same_pass_return or pass_end_s >= start_s + MAX_PASS_S
        is_prompt = is_prompt and all(item.satellite != satellite for item in self._state.buffer)
        return (end_s if is_prompt else max(end_s, pass_end_s)) + MARGIN_S

    def _find_next_session_s(self, session: _Session) -> float:
        """Return when the satellite could need another session, and so another epoch."""
        if session.switch_s < session.report_arrival_s:
            return session.switch_s
        if not session.sample_count:
            has_rest = session.byte_count or session.update_bounds[1]
            is_done = not ((has_rest and session.has_ending_contact) or session.is_poll)
            is_done = is_done and not self._state.clients["overdue_epoch"][session.satellite]
            ground_s = self._ground_s * session.completes_update
            return math.inf if is_done else session.report_arrival_s + ground_s
        start_s, pass_end_s = session.plan_arrival_s, self._find_pass_end_s(session)
        due_s = self._get_due_s(
            session.satellite, start_s, start_s + session.training_s, pass_end_s
        )
        is_same_pass = due_s < pass_end_s
        return max(due_s, session.report_arrival_s + self._ground_s) if is_same_pass else math.inf

    def _convert_sessions(self, sessions: list[_Session], deadline_s: float) -> Schedule:
        snapshot, clients = self._snapshot, self._state.clients
        hops, trainings, rows = [], [], []
        totals = np.zeros(self._world.satellite_count, np.int64)
        for session in sessions:
            satellite, pass_end_s = session.satellite, 0.0
            for kind, link, start_s, duration_s, bits in (
                (
                    HopKind.BROADCAST,
                    session.uplink,
                    session.start_s,
                    session.plan_s + session.slice_s,
                    session.plan_bits + session.byte_count * self._bits_per_byte,
                ),
                (
                    HopKind.REDUCE,
                    session.downlink,
                    session.report_start_s,
                    session.report_s,
                    session.report_bits,
                ),
            ):
                end_s = min(start_s + duration_s, link.end_s)
                ends = link.source, link.target
                hops.append((kind, False, *ends, link.contact, -1, start_s, end_s, bits))
            if session.sample_count:
                start_s, totals[satellite] = session.plan_arrival_s, session.sample_count
                trainings.append((satellite, start_s, start_s + session.training_s))
                pass_end_s = self._find_pass_end_s(session)
            base_epoch = (clients["base_epoch"][satellite] or snapshot.epoch) * bool(
                session.byte_count
            )
            bounds = session.first_byte, session.first_byte + session.byte_count
            rows.append((satellite, base_epoch, *bounds, session.update_epoch, pass_end_s))
        sample_counts = np.zeros_like(snapshot.held_counts)
        if trainings:
            rng = np.random.default_rng([self._scenario.seed, SAMPLE_COUNT_STREAM, snapshot.epoch])
            sampler, trains = self._scenario.training.get_sampler(), totals > 0
            held_counts = snapshot.held_counts[trains]
            sample_counts[trains] = compute_sample_counts(held_counts, totals[trains], sampler, rng)
        return Schedule(
            start_s=snapshot.time_s,
            deadline_s=deadline_s,
            hops=np.array(hops, HOP),
            training=np.array(trainings, TRAINING),
            sample_counts=sample_counts,
            eligible=np.zeros(len(totals), bool),
            transfers=np.zeros(0, TRANSFER),
            recipe=self._recipe,
            exchange=Exchange(
                sessions=np.array(rows, SESSION),
                next_transfer_s=self._state.next_transfer_s,
                step_size=self._step_size,
                update_slices=tuple(
                    (item.satellite, *item.update_bounds)
                    for item in sessions
                    if item.update_bounds != (0, None)
                ),
            ),
        )
