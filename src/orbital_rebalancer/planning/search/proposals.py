"""The few decisions that the search proposes for a roll-out.

The proposals of "planned" include those of "none" unchanged, so its forecast is never later. They
include those of BASELINE_POLICIES wherever better data could shorten the job.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.planning.leadership.leader_path import LeaderPath, PathRules
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.planning.search.action_search import Search
from orbital_rebalancer.planning.search.actions import Decision
from orbital_rebalancer.planning.search.strategy import BASELINE_POLICIES, Strategy
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.predictor import get_region_map
from orbital_rebalancer.records.schedule import PlannerInput

MAX_GROUND_RATIO = 2.0
"""The ground gets its own timeline unless it needs this multiple of the time in orbit."""


class Proposal(NamedTuple):
    """A decision, with the cost model's estimate as its outcome."""

    decision: Decision
    path: LeaderPath
    """Empty if the ground leads."""
    has_move: bool = False
    """Whether "planned" chooses to move tiles. A fixed policy has no choice."""


class Proposer:
    """Has one search for the ground, and one for each distinct path of a leader in orbit."""

    def __init__(
        self,
        strategy: Strategy,
        snapshot: PlannerInput,
        state: PlannerState,
        excluded: tuple[int, ...],
    ) -> None:
        """No path has a leader among excluded."""
        self._strategy, self._snapshot, self._state = strategy, snapshot, state
        self._policy = strategy.scenario.planner.policy
        self._rules = PathRules(excluded=excluded)
        contacts = strategy.leaders.world.contacts
        self._table_end_s = 0.0 if contacts.is_computed else contacts.end_s
        choices = strategy.list_aggregators(snapshot, state)
        paths = self._list_paths() if True in choices else []
        first = replace(state, path=paths[0]) if paths else state
        remaining_s = state.predict_remaining_time(strategy.scenario.training, snapshot.time_s)
        time_s = remaining_s = remaining_s if state.review_s else 0.0
        if paths:  # The path search has already looked as far as the job on the present tiles.
            is_finished = paths[-1].finish_s <= paths[-1].end_s + paths[-1].slot_s
            ratio = 1.0 if is_finished else TUNING.span_ratio
            time_s = max(time_s, (paths[-1].end_s - snapshot.time_s) / ratio)
        search = strategy.build_search(snapshot, first, time_s, has_path=True)
        self._span_s = float(np.ptp(next(iter(search.models.values())).cohorts.timeline.bounds_s))
        self._searches = [search.select(key) for key in reversed(choices)]
        if len(choices) == 2 and self._is_ground_competitive():
            # The leader's path must not set the span, or the same job would have two forecasts.
            self._searches[1] = strategy.build_search(snapshot, state, remaining_s, choices=[False])
        self._searches += [self._build_search(path) for path in paths[1:]]

    def list_required(self) -> list[Proposal]:
        """Return the proposals of the policy. Those of "planned" move nothing."""
        policy = None if self._policy == "planned" else self._policy
        return [self._propose_policy(search, policy, False) for search in self._searches]

    def list_moves(self) -> list[Proposal]:
        """Return the further proposals of "planned" that the cost model expects to gain."""
        if self._policy != "planned":
            return []
        decisions = [
            (search, search.decide(self._strategy.baseline_targets, True))
            for search in self._searches
        ]
        moves = [_build_proposal(search, item, True) for search, item in decisions if item.reason]
        return [*self._list_carried_tiles(), *moves]

    def list_baselines(self, is_in_orbit: bool) -> list[Proposal]:
        """Return the proposals that BASELINE_POLICIES have for that aggregator."""
        names = (
            BASELINE_POLICIES
            if self._state.decision.search_s is None
            else [self._state.decision.policy]
        )
        return [
            self._propose_policy(search, name, True)
            for name in filter(None, names if self._policy == "planned" else ())
            for search in self._searches
            if is_in_orbit in search.models
        ]

    def list_cheaper(self, proposal: Proposal, overspending_cost: float) -> list[Proposal]:
        """Return alternatives to a proposal whose roll-out exceeds training.energy_budget_wh."""
        decision, proposals = proposal.decision, []
        for search in self._searches:
            if decision.action.is_in_orbit not in search.models:
                continue
            cheaper = search.reduce_budget(decision.outcome, overspending_cost)
            if self._policy == "planned":
                other = cheaper.decide(self._strategy.baseline_targets, True)
                proposals.append(_build_proposal(cheaper, other, other.reason is not None))
            else:
                proposals.append(self._propose_policy(cheaper, self._policy, False))
        return [item for item in proposals if item.decision.action != decision.action]

    def _is_ground_competitive(self) -> bool:
        """Return whether the ground could beat the leader in orbit, if neither moved tiles."""
        orbit, ground = (search.decide({}, False) for search in self._searches)
        return ground.ideal_s < MAX_GROUND_RATIO * orbit.outcome.time_s

    def _propose_policy(self, search: Search, policy: str | None, has_move: bool) -> Proposal:
        decision = replace(search.decide({}, False), policy=policy if has_move else None)
        if policy and self._strategy.get_policy(decision):
            proposal = _build_proposal(search, decision, has_move)
            preview = replace(self._state, decision=decision, path=proposal.path)
            demand = self._strategy.compute_demand(self._snapshot, preview, 0.0, 0.0)
            changes = demand.request_counts.sum(2) - demand.offer_counts.sum(2)
            targets = np.maximum(self._snapshot.held_counts + changes, 0)
            decision = replace(
                search.decide({f"policy {policy}": targets}, False), policy=decision.policy
            )
        return _build_proposal(search, decision, has_move)

    def _list_paths(self) -> list[LeaderPath]:
        """Return the paths without carried tiles that differ in their leaders."""
        paths = [path := self._search_path(self._rules)]
        if path.has_slow_groups or self._state.path.rules.ignores_slow_links:
            other = self._search_path(replace(self._rules, ignores_slow_links=True))
            paths += [other] if other.has_slow_groups and other.leaders != path.leaders else []
        horizon_s = self._strategy.scenario.training.horizon_s
        if horizon_s < min(path.finish_s, self._table_end_s):
            other = self._search_path(replace(self._rules, ends_at_horizon=True))
            paths += [other] if other.leaders != path.leaders else []
        if self._strategy.may_follow_table(self._snapshot):
            other = self._search_path(replace(self._rules, follows_table=True))
            paths = [other, *paths] if other.leaders != path.leaders else paths
        return paths

    def _list_carried_tiles(self) -> list[Proposal]:
        """Let tiles travel with the leader if the mesh is split, and they could save time."""
        models = [search.models[True] for search in self._searches if True in search.models]
        if not models or (unmoved := models[0].cohorts.path) is None:
            return []
        world, snapshot, timeline = models[0].world, self._snapshot, models[0].cohorts.timeline
        count, links = world.satellite_count, get_links(world, snapshot.time_s, unmoved.end_s)
        size = timeline.sum_components(np.ones(timeline.labels.shape)).mean()
        if size > count / 2 or not links.is_crosslink(count).any():
            return []
        path = self._search_path(replace(self._rules, has_carried_tiles=True))
        # The path without carried tiles is searched as if it covered all regions.
        has_regions = get_region_map(self._strategy.get_current_option(self._state).predictor)
        is_promising = (
            has_regions or self._state.path.carried_tile_count or self._is_sooner(path, unmoved)
        )
        if not (path.leaders and is_promising):
            return []
        search = self._build_search(path)
        decision = search.decide_carried_tiles()
        time_s = max(path.finish_s - snapshot.time_s, decision.outcome.time_s)
        decision = replace(decision, outcome=decision.outcome._replace(time_s=time_s))
        return [_build_proposal(search, decision, True)]

    def _is_sooner(self, path: LeaderPath, other: LeaderPath) -> bool:
        start_s, ratio = self._snapshot.time_s, math.exp(TUNING.min_carried_tile_gain)
        return ratio * (path.finish_s - start_s) < other.finish_s - start_s

    def _search_path(self, rules: PathRules) -> LeaderPath:
        path = self._state.path
        path = path if rules == path.rules else replace(path, rules=rules, expiry_s=0.0)
        return self._strategy.update_path(self._snapshot, replace(self._state, path=path))

    def _build_search(self, path: LeaderPath) -> Search:
        state = replace(self._state, path=path)
        return Search({True: self._strategy.build_model(self._snapshot, state, True, self._span_s)})


def _build_proposal(search: Search, decision: Decision, has_move: bool) -> Proposal:
    path = search.models[decision.action.is_in_orbit].cohorts.path
    return Proposal(decision, path or LeaderPath(), has_move)
