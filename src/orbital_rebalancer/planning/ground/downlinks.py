"""Schedules the plan that fills the free downlinks for some time.

Its reports return at once, and its tiles outlast the epoch as reservations. So the ground trains at
its own pace meanwhile, in epochs without any plan for the satellites.
"""

import math
from bisect import bisect_left
from dataclasses import replace as replace_fields

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.ground.routes import (
    SCARCE_SHARE,
    DownlinkRouter,
    Request,
    reserve_request,
)
from orbital_rebalancer.planning.restoration_planner import (
    RESERVED_HOP_COUNT,
    SPENDABLE_ENERGY_SHARE,
)
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.packing import continue_transfers
from orbital_rebalancer.planning.routing.paths import label_components
from orbital_rebalancer.planning.routing.reservations import Reservations
from orbital_rebalancer.planning.routing.restoration import restore_missing_tiles
from orbital_rebalancer.planning.routing.router import PackedTransfers
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.scheduling.control_size import reserve_sizes
from orbital_rebalancer.planning.scheduling.epoch import (
    NO_TENSORS,
    RoundDraft,
    draft_forest,
    fit_draft,
)
from orbital_rebalancer.planning.scheduling.forest import ForestSearch
from orbital_rebalancer.planning.scheduling.links import Links, get_leader_links, get_links
from orbital_rebalancer.planning.scheduling.waiting import MAX_WAIT_S
from orbital_rebalancer.planning.spending import EnergyBudgetError, compute_schedule_energy
from orbital_rebalancer.records.arrays import HOP, TRAINING
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.records.transfers import count_transferred
from orbital_rebalancer.scenario.schema import Scenario

MIN_WINDOW_TILE_COUNT, MAX_WINDOW_TILE_COUNT = 4, 12
MIN_WINDOW_S, MAX_WINDOW_S = 5.0, 60.0
"""A plan reserves a downlink for half of the time so far, between the larger bound of each pair."""
LOOKAHEAD_S = 900.0
"""A scarce class may reserve the downlinks that open within this time."""
MIN_FOREST_S = 2.0
FOREST_GROWTH_RATIO = 4
"""A plan gets MIN_FOREST_S to go out and return, and then this ratio more until it succeeds."""
SOURCE_STREAM = 0xD0
"""Separates the random stream of the sources from the seed's other uses."""


def count_class_tiles(snapshot: PlannerInput) -> IntArray:
    """Return the tiles of each class that the ground owns, or that are on their way to it."""
    rows = snapshot.open_transfers.list_unsettled()
    rows = rows[rows["target"] >= len(snapshot.silent)]
    counts = np.bincount(rows["class_index"], rows["tile_count"], snapshot.held_counts.shape[1])
    return counts.astype(np.int64) + (
        0 if snapshot.ground_counts is None else snapshot.ground_counts
    )


def _delay_busy_links(links: Links, snapshot: PlannerInput) -> Links:
    """Return each contact from the end of its last reservation on."""
    hops, start_s = snapshot.open_transfers.hops, links.start_s.clip(snapshot.time_s)
    ends_s = dict(np.sort(hops, order="end_s")[["contact", "end_s"]].tolist())
    for row in np.flatnonzero(np.isin(links.contact, hops["contact"])).tolist():
        start_s[row] = max(start_s[row], ends_s[int(links.contact[row])])
    return links._replace(start_s=start_s).select(start_s < links.end_s)


def _reserve_restorations(state: RoutingState, reservations: Reservations) -> None:
    """Continue the partial tiles from the archive, and then send further ones."""
    rows = state.open_transfers.rows
    transfers = replace(state.open_transfers, rows=rows[rows["source"] >= len(state.held_counts)])
    continue_transfers(replace(state, open_transfers=transfers), reservations)
    restore_missing_tiles(state, reservations)


class _FreeLinkSearch(ForestSearch):
    """A plan or a report on a reserved link would displace tiles."""

    def _load_links(self, end_s: float) -> None:
        super()._load_links(end_s)
        self.links = _delay_busy_links(self.links, self.snapshot)


class DownlinkScheduler:
    """Every method is a pure function of its arguments."""

    def __init__(self, scenario: Scenario, world: World) -> None:
        self._scenario, self._world, self._count = scenario, world, world.satellite_count
        self._tile_bits = 8.0 * scenario.data.tile_bytes

    def find_next_opening(self, snapshot: PlannerInput) -> float:
        """Return when a downlink next opens or becomes free, or an uplink opens."""
        time_s = snapshot.time_s
        links = get_links(self._world, time_s, time_s + MAX_WAIT_S)
        links = _delay_busy_links(links.select(~links.is_crosslink(self._count)), snapshot)
        return float(links.start_s[links.start_s > time_s].min(initial=time_s + MAX_WAIT_S))

    def schedule_downlinks(
        self, snapshot: PlannerInput, max_class_count: int, polls_all: bool, has_uplinks: bool
    ) -> Schedule | None:
        """Return an epoch without a round, or None if no free downlink leads to any satellite.

        Unless polls_all, its plan goes only to the satellites that the tiles need. With
        has_uplinks, it also restores lost tiles, and the epoch lasts until their uplinks end.
        Raise EnergyBudgetError if the budget pays for no such epoch.
        """
        time_s, count = snapshot.time_s, self._count
        links = self._list_links(snapshot, time_s + MIN_FOREST_S)
        downlinks = links.select((links.target >= count) & (links.start_s < time_s + MIN_FOREST_S))
        is_table = not self._world.contacts.is_computed  # Its uplinks may lack a downlink.
        if not (len(downlinks.contact) or is_table or snapshot.silent.any()):
            return None
        window_s = self._choose_window(time_s, downlinks)
        requests = self._select_requests(snapshot, None, window_s, max_class_count)
        contacts = self._world.contacts.rows[[key for item in requests for key in item.contacts]]
        transfer_counts = np.bincount(contacts["source"], minlength=count)
        if has_uplinks:
            transfer_counts += RESERVED_HOP_COUNT * np.count_nonzero(
                snapshot.missing_counts, axis=1
            )
        elif requests and len(downlinks.contact):
            is_needed = (transfer_counts > 0) | polls_all
            is_needed[downlinks.source] = True
            if draft := self._draft_plan(snapshot, is_needed, transfer_counts, 0.0):
                reservations = self._build_reservations(snapshot, draft, window_s)[1]
                if sum(reserve_request(reservations, request) for request in requests):
                    return self._build_schedule(snapshot, draft, reservations)
        # The plan needs other relays, or only a report can reveal tiles or clear a suspect.
        may_wait = is_table and len(snapshot.open_transfers.hops) == 0
        max_wait_s = self._scenario.training.contact_wait_s if may_wait else 0.0
        transfer_counts = np.maximum(transfer_counts, 1)
        if draft := self._draft_plan(snapshot, np.ones(count, bool), transfer_counts, max_wait_s):
            state, reservations = self._build_reservations(snapshot, draft, window_s, has_uplinks)
            if has_uplinks:  # They come first, because a full plan drops its last transfers.
                _reserve_restorations(state, reservations)
            for request in self._select_requests(snapshot, draft, window_s, max_class_count):
                reserve_request(reservations, request)
            return self._build_schedule(snapshot, draft, reservations)
        return None

    def _choose_window(self, time_s: float, downlinks: Links) -> float:
        tile_s = self._tile_bits / downlinks.rate_bps.min(initial=math.inf)
        min_s = max(MIN_WINDOW_TILE_COUNT * tile_s, MIN_WINDOW_S)
        max_s = max(MAX_WINDOW_TILE_COUNT * tile_s, MAX_WINDOW_S)
        return float(min(max(time_s / 2, min_s), max_s, 2 * MAX_WAIT_S))

    def _list_links(self, snapshot: PlannerInput, end_s: float, has_uplinks: bool = False) -> Links:
        links = get_leader_links(self._world, snapshot, snapshot.time_s, end_s)
        links = links.select(((links.source < self._count) | has_uplinks) & (links.rate_bps > 0))
        return _delay_busy_links(links, snapshot)

    def _list_route_links(
        self, snapshot: PlannerInput, plan_end_s: float, window_s: float, has_uplinks: bool
    ) -> Links:
        """Return the links that are open during the plan, and later downlinks that they lead to."""
        world, count, open_s = self._world, self._count, plan_end_s + MIN_FOREST_S
        counts = count_class_tiles(snapshot)
        is_scarce = counts.min() < SCARCE_SHARE * counts.mean()
        links = self._list_links(snapshot, open_s + is_scarce * LOOKAHEAD_S, has_uplinks)
        is_open = links.start_s < open_s
        labels = label_components(links.select(is_open), len(world.node_names))
        is_later = (links.target >= count) & np.isin(labels[links.source], labels[count:])
        ends_s = np.maximum(links.start_s * ~is_open, plan_end_s) + window_s
        if has_uplinks:  # Their receipts need a later plan, and a free downlink for its reports.
            ends_s = ends_s.clip(max=(plan_end_s + self._scenario.training.horizon_s) / 2)
        links = links._replace(end_s=np.minimum(links.end_s, ends_s.clip(max=world.contacts.end_s)))
        return links.select(is_open | is_later)

    def _draft_plan(
        self,
        snapshot: PlannerInput,
        is_needed: BoolArray,
        transfer_counts: IntArray,
        max_wait_s: float,
    ) -> RoundDraft | None:
        """Return the shortest epoch with members among is_needed[N], or with probes.

        Beyond the time that its messages take, it waits up to max_wait_s for contacts.
        """
        sizes = reserve_sizes(snapshot, NO_TENSORS, transfer_counts)
        plans, reports = (size._replace(satellite_bits=size[0] * is_needed) for size in sizes[:2])
        sizes = sizes._replace(plans=plans, reports=reports)
        links = get_links(self._world, snapshot.time_s, snapshot.time_s)
        is_ground_link = ~links.is_crosslink(self._count)
        rate_bps = links.rate_bps[is_ground_link & (links.rate_bps > 0)].min(initial=math.inf)
        wait_s = MIN_FOREST_S + float(plans.satellite_bits.sum() + plans.shared_bits) / rate_bps
        max_wait_s = max(max_wait_s, FOREST_GROWTH_RATIO * wait_s)
        max_wait_s = min(max_wait_s, self._scenario.training.horizon_s - snapshot.time_s)

        def draft_reports(search: ForestSearch) -> RoundDraft:
            forest = search.build_forest(snapshot.time_s + search.max_wait_s)
            if len(forest.members) and not snapshot.silent.any():  # Probes need the slack.
                slack_s = forest.compute_slack(np.zeros(self._count))
                forest = replace_fields(forest, deadline_s=forest.deadline_s - slack_s)
            return draft_forest(search, forest, np.zeros(0, TRAINING))

        while True:
            search = _FreeLinkSearch(self._world, snapshot, sizes, min(wait_s, max_wait_s))
            search.may_join[: self._count] &= is_needed
            draft = fit_draft(search, draft_reports)
            assert draft, "a forest without members is always affordable"
            draft = draft.add_probes(self._world, self._hide_busy_suspects(snapshot, draft))
            if len(draft.hops) or wait_s >= max_wait_s or not is_ground_link.any():
                return draft if len(draft.hops) else None
            wait_s *= FOREST_GROWTH_RATIO

    def _hide_busy_suspects(self, snapshot: PlannerInput, draft: RoundDraft) -> PlannerInput:
        """A probe takes any link, so a suspect gets none while it has a reservation."""
        hops = snapshot.open_transfers.hops
        hops = hops[hops["start_s"] < draft.forest.deadline_s]
        is_busy = np.isin(np.arange(self._count), (hops["source"], hops["target"]))
        return replace(snapshot, silent=snapshot.silent & ~is_busy)

    def _build_reservations(
        self,
        snapshot: PlannerInput,
        draft: RoundDraft | None,
        window_s: float,
        has_uplinks: bool = False,
    ) -> tuple[RoutingState, Reservations]:
        """Without draft, every satellite that is no suspect is assumed to have its plan at once."""
        world, time_s, count = self._world, snapshot.time_s, self._count
        margins_wh: FloatArray = snapshot.levels_wh - world.energy.get_floors(time_s)
        starts_s, plan_end_s = np.where(snapshot.silent, math.inf, time_s), time_s
        if draft is not None:
            margins_wh, starts_s = draft.margins_wh, draft.forest.arrivals_s[:count]
            plan_end_s = draft.forest.deadline_s
        links = self._list_route_links(snapshot, plan_end_s, window_s, has_uplinks)
        end_s = float(links.end_s.max(initial=plan_end_s))
        sent_counts, _, restored_counts = count_transferred(
            snapshot.open_transfers.list_unsettled(), snapshot.held_counts.shape
        )
        state = RoutingState(
            start_s=time_s,
            end_s=end_s,
            window_start_s=starts_s.clip(max=end_s),
            window_end_s=np.full(count, end_s),
            reserved_hops=np.zeros(0, HOP) if draft is None else draft.hops,
            held_counts=snapshot.held_counts - sent_counts,
            missing_counts=snapshot.missing_counts - restored_counts,
            free_tile_counts=np.zeros(count, np.int64),
            energy_budgets_wh=SPENDABLE_ENERGY_SHARE * margins_wh.clip(0),
            failed_links=snapshot.failed_links,
            epoch=snapshot.epoch,
            open_transfers=snapshot.open_transfers,
        )
        return state, Reservations(world, links, state, self._tile_bits)

    def _select_requests(
        self, snapshot: PlannerInput, draft: RoundDraft | None, window_s: float, max_count: int
    ) -> list[Request]:
        state, reservations = self._build_reservations(snapshot, draft, window_s)
        data, rng = self._scenario.data, None
        if data.plane_images or data.has_manifest:  # The nearest tiles would not cover all regions.
            rng = np.random.default_rng([self._scenario.seed, SOURCE_STREAM, snapshot.epoch])
        rows = self._world.contacts.rows[contacts := reservations.links.contact]
        is_short = (rows["end_s"] - rows["start_s"]).clip(max=window_s) < reservations.costs.tile_s
        later_s = (draft.forest.deadline_s if draft else snapshot.time_s) + MIN_FOREST_S
        arguments = count_class_tiles(snapshot), max_count, later_s, {*contacts[is_short].tolist()}
        return list(DownlinkRouter(state, reservations, rng).select_requests(*arguments))

    def _build_schedule(
        self, snapshot: PlannerInput, draft: RoundDraft, reservations: Reservations
    ) -> Schedule:
        """Keep the transfers that training.energy_budget_wh pays for, unless that is none."""
        hops, transfers, spans = reservations.build_tables()

        def build_prefix(count: int) -> Schedule:
            tables = hops[hops["transfer"] < count], transfers[:count], spans[:count]
            schedule = draft.build_schedule(snapshot, PackedTransfers(FlowPlan(), *tables))
            uplink_ends_s = tables[0]["end_s"][tables[0]["source"] >= self._count]
            return replace(schedule, deadline_s=uplink_ends_s.max(initial=schedule.deadline_s))

        if (budget_wh := self._scenario.training.energy_budget_wh) is None:
            return build_prefix(len(transfers))

        def is_excessive(count: int) -> bool:
            energy_wh = compute_schedule_energy(self._world.energy, build_prefix(count))
            return snapshot.spent_wh + energy_wh > budget_wh

        count = bisect_left(range(len(transfers) + 1), True, key=is_excessive) - 1
        if count < min(len(transfers), 1):
            raise EnergyBudgetError(budget_wh, snapshot.spent_wh, "no further downlink fits")
        return build_prefix(count)
