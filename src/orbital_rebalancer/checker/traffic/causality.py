"""Checks that nothing is forwarded, trained on or committed before it has arrived."""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.hops import Traffic
from orbital_rebalancer.checker.traffic.routes import RouteCheck
from orbital_rebalancer.records.arrays import CHUNK_COUNT, HopKind


class CausalityCheck:
    """Arrival times are early by TIME_TOLERANCE_S. Format version 1 charged no light time."""

    def __init__(self, log: LogReplay, traffic: Traffic, routes: RouteCheck) -> None:
        self._log, self._traffic, self._routes = log, traffic, routes
        self._hops = hops = traffic.hops
        self._plans = traffic.plans
        has_light = np.array([plan.format_version > 1 for plan in self._plans], bool)
        self.light_s = traffic.contacts["light_s"] * has_light[traffic.hop_plans] - TIME_TOLERANCE_S
        rates_bps = traffic.contacts["rate_bps"]
        self._chunk_s = hops["bits"] / CHUNK_COUNT / np.where(rates_bps > 0, rates_bps, np.inf)
        self._first_chunks_s = hops["start_s"] + self._chunk_s + self.light_s
        self._arrivals_s = hops["end_s"] + self.light_s
        self._is_stripe = (hops["kind"] == HopKind.MODEL) & (hops["transfer"] >= 0)
        self._is_model = hops["has_model"] & (hops["kind"] != HopKind.REDUCE) & ~self._is_stripe

    def check_order(self, trainings: RecordArray, findings: Findings) -> None:
        """Check every used hop, and the (satellite, epoch, start_s, end_s) rows of trainings."""
        self._check_attempt_bounds()
        self._check_plans()
        self._check_reports()
        self._check_tiles()
        self._check_deliveries(trainings)
        self._check_trainings(trainings, self._check_models(), findings)

    def _find_used(self, end: str) -> IntArray:
        """Return the used hops that have a satellite at end."""
        return np.flatnonzero(self._traffic.is_used & (self._hops[end] < self._log.satellite_count))

    def _check_attempt_bounds(self) -> None:
        """No hop precedes its plan, and a report reaches the leader by the plan's deadline."""
        traffic, hops, report = self._traffic, self._hops, self._routes.report_hops
        bounds_s = [(plan.schedule.start_s, plan.schedule.deadline_s) for plan in self._plans]
        starts_s, deadlines_s = np.reshape(bounds_s, (-1, 2))[traffic.hop_plans].T
        is_early = traffic.used_start_s < starts_s - TIME_TOLERANCE_S
        report("causality", np.flatnonzero(is_early), "precedes the start_s of its plan")
        is_late = traffic.used_end_s + self.light_s > deadlines_s
        is_late &= (hops["kind"] == HopKind.REDUCE) & (hops["target"] >= self._log.satellite_count)
        report("causality", np.flatnonzero(is_late), "arrives after the deadline_s of its plan")

    def _check_plans(self) -> None:
        traffic, routes, used = self._traffic, self._routes, self._find_used("source")
        parents = routes.broadcast_hops[traffic.hop_plans[used], self._hops["source"][used]]
        is_streamed = self._is_model[used] & self._is_model[parents]
        ready_s = np.where(is_streamed, self._first_chunks_s[parents], self._arrivals_s[parents])
        is_early = (parents < 0) | (traffic.used_start_s[used] < ready_s)
        routes.report_hops("causality", used[is_early], "precedes the sender's plan")
        unsent = np.unique(parents[(parents >= 0) & ~traffic.is_used[parents]])
        routes.report_unsent("causality", unsent, "was not sent, but its target acted")

    def _check_reports(self) -> None:
        traffic, hops, used = self._traffic, self._hops, self._find_used("target")
        used = used[hops["kind"][used] != HopKind.TILES]  # transfers.py checks their receipts
        reports = self._routes.reduce_hops[traffic.hop_plans[used], hops["target"][used]]
        arrivals_s = traffic.used_end_s[used] + self.light_s[used]
        is_streamed = hops["has_model"][used] & (hops["kind"][used] == HopKind.REDUCE)
        ready_s = np.where(is_streamed, self._first_chunks_s[used], arrivals_s)
        is_late = ready_s > traffic.used_start_s[reports]
        is_late |= arrivals_s + self._chunk_s[reports] > hops["end_s"][reports]
        is_late &= (reports >= 0) & traffic.is_used[reports]
        self._routes.report_hops("causality", used[is_late], "arrives too late for the report")

    def _check_tiles(self) -> None:
        """Streams flow at a constant rate, so their first and last tiles bound the others."""
        hops, plans = self._hops, self._traffic.hop_plans
        indices = np.flatnonzero(hops["kind"] == HopKind.TILES)
        inbound, outbound = indices[:-1], indices[1:]
        is_relayed = self._traffic.is_used[outbound] & (plans[inbound] == plans[outbound])
        is_relayed &= hops["transfer"][inbound] == hops["transfer"][outbound]
        is_early = hops["start_s"][outbound] < hops["start_s"][inbound] + self.light_s[inbound]
        is_early |= hops["end_s"][outbound] < self._arrivals_s[inbound]
        self._routes.report_hops("causality", outbound[is_relayed & is_early], "precedes its tiles")

    def _check_stripes(self) -> FloatArray:
        """Return, per plan and node, the time at which it has every stripe."""
        traffic, indices = self._traffic, np.flatnonzero(self._is_stripe)
        hops, plans = self._hops[indices], traffic.hop_plans[indices].tolist()
        inbound, outbound = (
            zip(plans, hops[end].tolist(), hops["transfer"].tolist(), strict=True)
            for end in ("target", "source")
        )
        arrivals_s = dict(zip(inbound, self._arrivals_s[indices].tolist(), strict=True))
        is_early = hops["start_s"] < [arrivals_s.get(key, np.inf) for key in outbound]
        is_early &= traffic.is_used[indices] & (hops["source"] < self._log.satellite_count)
        self._routes.report_hops("causality", indices[is_early], "precedes its stripe")
        complete_s = np.full(self._routes.broadcast_hops.shape, np.inf)
        for plan, node in (key[:2] for key in arrivals_s if key[2] == 0):
            stripes = range(max(len(self._plans[plan].schedule.stripe_bounds) - 1, 1))
            complete_s[plan, node] = max(arrivals_s.get((plan, node, i), np.inf) for i in stripes)
        return complete_s

    def _check_models(self) -> FloatArray:
        """Return, per plan and node, the time at which it has the whole model."""
        traffic, hops, indices = self._traffic, self._hops, np.flatnonzero(self._is_model)
        last_chunks_s = self._check_stripes()
        first_chunks_s = last_chunks_s.copy()
        targets = traffic.hop_plans[indices], hops["target"][indices]
        first_chunks_s[targets] = self._first_chunks_s[indices]
        last_chunks_s[targets] = self._arrivals_s[indices]
        used = np.intersect1d(indices, self._find_used("source"), assume_unique=True)
        sources = traffic.hop_plans[used], hops["source"][used]
        is_early = traffic.used_start_s[used] < first_chunks_s[sources]
        is_early |= hops["end_s"][used] < last_chunks_s[sources] + self._chunk_s[used]
        self._routes.report_hops("causality", used[is_early], "precedes the sender's model")
        return last_chunks_s

    def _check_deliveries(self, trainings: RecordArray) -> None:
        """A satellite that trained, or forwarded a whole stream, was sent all that it needed."""
        traffic, hops = self._traffic, self._hops
        sources, targets = (
            traffic.hop_plans * traffic.node_count + hops[end] for end in ("source", "target")
        )
        trainers = traffic.find_plans(trainings["epoch"], 0) * traffic.node_count
        users = [trainers + trainings["satellite"], sources[self._is_model & traffic.is_complete]]
        is_needed = np.isin(targets, np.concatenate(users))
        is_needed &= self._is_model | (self._is_stripe & ~np.isin(targets, targets[self._is_model]))
        stripes = np.flatnonzero(self._is_stripe)
        outbound, inbound = (
            nodes[stripes] * CHUNK_COUNT + hops["transfer"][stripes] for nodes in (sources, targets)
        )
        is_needed[stripes] |= np.isin(inbound, outbound[traffic.is_complete[stripes]])
        unsent = np.flatnonzero(is_needed & ~traffic.is_complete)
        self._routes.report_unsent("causality", unsent, "ended early, but its model was used")

    def _check_trainings(
        self, trainings: RecordArray, model_arrivals_s: FloatArray, findings: Findings
    ) -> None:
        cells = self._traffic.find_plans(trainings["epoch"], 0), trainings["satellite"]
        reports = self._routes.reduce_hops[cells]
        is_valid = (reports >= 0) & (model_arrivals_s[cells] <= trainings["start_s"])
        if is_valid.any():
            is_valid &= trainings["end_s"] <= self._hops["start_s"][reports] + TIME_TOLERANCE_S
        for satellite, epoch, start_s, end_s in trainings[~is_valid].tolist():
            findings.add_violation(
                "causality",
                f"epoch {epoch}: satellite {satellite} trained from {start_s} to {end_s} s, which "
                "is not between its model's arrival and its report",
            )
