"""Checks that a node leads, steps and commits only with what has reached it (P2)."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import islice
from typing import NamedTuple

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S, ChainState, Version
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.bundles import BundleCheck
from orbital_rebalancer.records.chain import get_author
from orbital_rebalancer.records.history import BundleReceived, ModelEncoded, StepRepeated
from orbital_rebalancer.records.log import Checkpoint, Commit, Lease, Plan, Succession


class Reception(NamedTuple):
    departure_s: float
    arrival_s: float
    kind: str
    origin: int
    tensor_byte_count: int
    head_hash: str | None
    """See BundleReceived."""


class LeaseCheck:
    """A bundle holds the chain that it names, if its origin knew it when the first parcel left."""

    def __init__(
        self,
        log: LogReplay,
        history: History,
        bundles: BundleCheck,
        overhead_s: float,
        findings: Findings,
        is_preinstalled: bool = False,
    ) -> None:
        """overhead_s is ground.round_overhead_s. Before format 8, most checkpoints omitted it."""
        self._overhead_s = overhead_s if log.genesis.format_version >= 8 else 0.0
        self._log, self._history, self._bundles, self._findings = log, history, bundles, findings
        self._ground = log.satellite_count
        self._states = {digest.hex(): state for digest, state in log.states.items()}
        self._receptions: dict[int, list[Reception]] = defaultdict(list)
        """By node, in the order of departure."""
        for event in history.list_events(BundleReceived):
            if bundle := bundles.bundles.get(event.bundle):
                fields = bundle.departure_s, event.time_s, bundle.kind, bundle.origin
                reception = Reception(*fields, bundle.count_tensor_bytes(), event.head_hash)
                self._receptions[event.node].append(reception)
        for receptions in self._receptions.values():
            receptions.sort(key=_get_departure_s)
        self._encodings = {event.data_hash: event for event in history.list_events(ModelEncoded)}
        element_counts = (event.element_count for event in self._encodings.values())
        self._model_byte_count = 4 * max(element_counts, default=0)
        loaded_count = max((event.loaded_count for event in self._encodings.values()), default=0)
        is_pretrained = any(event.is_pretrained for event in self._encodings.values())
        self._needs_initial_weights = (is_pretrained or loaded_count > 0) and not is_preinstalled
        self._initial_byte_count = self._model_byte_count if is_pretrained else 4 * loaded_count
        self._empty_broadcast_hashes = {
            epoch.spec.broadcast_hash
            for epoch in log.epochs
            if epoch.spec and epoch.plans[0].schedule.get_recipe().omits_model
        }
        self._step_ends_s: dict[tuple[int, int], float] = {}
        """By standby and epoch."""
        self._uplinks = sorted(
            (
                reception
                for receptions in self._receptions.values()
                for reception in receptions
                if reception.origin == self._ground
            ),
            key=_get_departure_s,
        )

    def check_entries(self) -> None:
        for step in self._history.repeated_steps:
            self._check_repeated_step(step)
        for state in self._log.states.values():
            if isinstance(state.record, Plan | Commit) and state.parent:
                self._check_author(state.record, state.parent)
            elif isinstance(state.record, Succession) and state.parent:
                self._check_succession(state.record, state.parent)
                self._findings.counts["succession_count"] += 1
        for time_s, states in self._log.deliveries:
            if not self._has_bundle(self._ground, "Report", states[-1], time_s):
                message = (
                    f"at {time_s} s the ground commits an entry of {states[-1].time_s} s, but no "
                    "Report with that entry had arrived"
                )
                self._bundles.report_absent(
                    "commit-before-arrival", message, states[-1].time_s, time_s
                )
        for version in self._log.versions:
            if version.checkpoint:
                self._check_checkpoint(version, version.checkpoint)

    def has_uplink(self, start_s: float, end_s: float) -> bool:
        """Whether a bundle left the ground after start_s, and had arrived by end_s."""
        return any(_select_receptions(self._uplinks, start_s, end_s))

    def _list_receptions(self, node: int, start_s: float, end_s: float) -> Iterator[Reception]:
        return _select_receptions(self._receptions[node], start_s, end_s)

    def _matches_head(self, reception: Reception, predicate: Callable[[ChainState], bool]) -> bool:
        """Apply predicate to the bundle's chain. A history before format 4 does not name it."""
        if reception.head_hash is None:
            return True
        head = self._states.get(reception.head_hash)
        return head is not None and predicate(head)

    def _has_bundle(self, node: int, kind: str, state: ChainState, end_s: float) -> bool:
        """Whether node had received the entry of state by end_s."""
        return any(
            item.kind == kind and self._matches_head(item, lambda head: head.extends_state(state))
            for item in self._list_receptions(node, state.time_s, end_s)
        )

    def _has_tensor(
        self, node: int, round_epoch: int, byte_count: int, start_s: float, end_s: float
    ) -> bool:
        """Whether node had received a tensor of the round of round_epoch by end_s."""
        return any(
            item.tensor_byte_count >= byte_count
            and self._matches_head(item, lambda head: head.round_epoch == round_epoch)
            for item in self._list_receptions(node, start_s, end_s)
        )

    def _get_commit_time_s(self, epoch: int) -> float:
        return self._log.epochs[epoch - 1].plans[-1].schedule.deadline_s if epoch else 0.0

    def _has_state(self, node: int, round_epoch: int, time_s: float) -> bool:
        """Whether node can hold the server's state after the round of round_epoch at time_s."""
        if round_epoch == 0 and not self._needs_initial_weights:
            return True  # they are preinstalled, or follow from the seed
        if round_epoch and self._log.epochs[round_epoch - 1].plans[0].schedule.leader == node:
            return True
        if self._step_ends_s.get((node, round_epoch), math.inf) <= time_s + TIME_TOLERANCE_S:
            return True
        start_s = self._get_commit_time_s(round_epoch)
        spec = self._log.epochs[round_epoch - 1].spec if round_epoch else None
        # The state is in the stage of its round, whose broadcast has as many values.
        encoding = self._encodings.get(spec.broadcast_hash) if spec else None
        byte_count = 4 * encoding.element_count if encoding else self._model_byte_count
        byte_count = byte_count if round_epoch else self._initial_byte_count
        return self._has_tensor(node, round_epoch, byte_count, start_s, time_s)

    def _has_version(self, node: int, round_epoch: int, lease_s: float, time_s: float) -> bool:
        """Whether the model of a lease came with its Grant, or node has relayed that checkpoint."""
        if round_epoch == 0:
            return self._has_state(node, 0, time_s)
        byte_count = self._count_version_bytes(round_epoch)
        return self._has_tensor(node, round_epoch, byte_count, lease_s, time_s) or any(
            bundle.find_completion_s(node) <= time_s
            for version in self._log.versions
            if version.checkpoint and version.state.round_epoch == round_epoch
            if (bundle := self._bundles.bundles.get(version.checkpoint.bundle))
        )

    def _count_version_bytes(self, round_epoch: int) -> int:
        """Return the size of the shortest encoding of a model in the stage of that round."""
        spec = self._log.epochs[round_epoch - 1].spec
        broadcast = self._encodings.get(spec.broadcast_hash) if spec else None
        byte_counts = (
            event.byte_count
            for event in self._encodings.values()
            if broadcast is None or event.element_count == broadcast.element_count
            if event.data_hash not in self._empty_broadcast_hashes
        )
        return min(byte_counts, default=0)

    def _check_repeated_step(self, step: StepRepeated) -> None:
        if (step.epoch, 0) not in self._log.plans:
            self._findings.add_violation("unlogged-plan", f"the log has no plan for {step}")
            return
        epoch, node = self._log.epochs[step.epoch - 1], step.satellite
        commit_s, byte_count = self._get_commit_time_s(step.epoch), epoch.count_update_bytes()
        for subject, has_arrived in (
            ("sum", self._has_tensor(node, step.epoch, byte_count, commit_s, step.start_s)),
            ("previous state", self._has_state(node, epoch.base.round_epoch, step.start_s)),
        ):
            if not has_arrived:
                message = f"{step} starts before the {subject} has reached the standby"
                start_s = self._get_commit_time_s(epoch.base.round_epoch)
                self._bundles.report_absent("causality", message, start_s, step.start_s)
        self._step_ends_s.setdefault((node, step.epoch), step.end_s)

    def _check_author(self, record: Plan | Commit, parent: ChainState) -> None:
        author, lease = get_author(record), parent.lease
        subject = f"epoch {record.epoch}: the {type(record).__name__} of "
        subject += "the ground" if author is None else f"satellite {author}"
        is_other_leader = isinstance(record, Plan) and author != parent.leader
        if is_other_leader or (author is None) != (lease is None):
            message = f"{subject} extends a chain that it does not lead"
            self._findings.add_violation("leader-without-lease", message)
        elif lease and isinstance(record, Plan) and record.schedule.start_s > lease.expiry_s:
            time_s = record.schedule.start_s
            renewal_s = time_s - (lease.expiry_s - lease.time_s)
            uplinks = _select_receptions(self._uplinks, lease.time_s, time_s)
            if not any(uplink.arrival_s >= renewal_s for uplink in uplinks):
                message = f"{subject} starts after lease {lease.number} expired without a renewal"
                self._bundles.report_absent("leader-without-lease", message, renewal_s, time_s)

    def _check_succession(self, succession: Succession, parent: ChainState) -> None:
        leader, time_s, cause = succession.leader, succession.time_s, succession.cause
        subject = f"satellite {leader} starts to lead at {time_s} s ({cause})"
        # Any satellite that has the chain and the model may lead: the ground commits one fork.
        if parent.lease is None:
            message = f"{subject}, but its chain has no lease"
            self._findings.add_violation("leader-without-lease", message)
        elif cause != "rescue" and not self._has_entry(leader, parent, time_s):
            message = f"{subject}, before the entry that it extends has reached it"
            self._bundles.report_absent("leader-without-lease", message, parent.time_s, time_s)
        if cause == "rescue":
            self._check_rescue(succession, parent, subject)
            return
        grant_s = _find_grant_s(parent)
        if not (
            (grant_s is not None and self._has_version(leader, parent.round_epoch, grant_s, time_s))
            or (parent.leader is not None and self._has_state(leader, parent.round_epoch, time_s))
        ):
            message = f"{subject}, before the model of round {parent.round_count} has reached it"
            start_s = self._get_commit_time_s(parent.round_epoch)
            self._bundles.report_absent("leader-without-state", message, start_s, time_s)

    def _check_rescue(self, succession: Succession, parent: ChainState, subject: str) -> None:
        """A rescuer starts from the head for which the ground has logged one, and its version."""
        leader, time_s = succession.leader, succession.time_s
        rescue_s = self._log.rescues_s.get(parent, math.inf)
        if rescue_s > time_s:
            message = (
                f"{subject}, but the ground has named no rescuer for the entry that it extends"
            )
            self._findings.add_violation("leader-without-lease", message)
        elif not any(
            item.kind == "Grant" and self._matches_head(item, lambda head: head is parent)
            for item in self._list_receptions(leader, rescue_s, time_s)
        ):
            message = f"{subject}, before a Grant of the entry that it extends has reached it"
            self._bundles.report_absent("leader-without-lease", message, rescue_s, time_s)
        elif not self._has_version(leader, parent.round_epoch, rescue_s, time_s):
            message = f"{subject}, before the model of round {parent.round_count} has reached it"
            start_s = self._get_commit_time_s(parent.round_epoch)
            self._bundles.report_absent("leader-without-state", message, start_s, time_s)

    def _has_entry(self, node: int, state: ChainState, time_s: float) -> bool:
        """Whether the last entry of state's chain that node did not write reached it in time."""
        while state.parent and (state.record is None or get_author(state.record) == node):
            if isinstance(state.record, Succession):
                return True  # it was checked by itself
            state = state.parent
        if isinstance(state.record, Plan):
            hops = state.record.schedule.hops
            if (hops["end_s"][hops["target"] == node] <= time_s).any():
                return True
        kind = "Grant" if isinstance(state.record, Lease) else "Replication"
        return self._has_bundle(node, kind, state, time_s)

    def _check_checkpoint(self, version: Version, checkpoint: Checkpoint) -> None:
        bundle, subject = self._bundles.bundles.get(checkpoint.bundle), version.model.version
        start_s, encoding = version.state.time_s, self._encodings.get(checkpoint.data_hash)
        if bundle is None or bundle.find_completion_s(self._ground) > version.time_s:
            message = f"version {subject} is committed before {checkpoint.bundle!r} has arrived"
            self._bundles.report_absent("commit-before-arrival", message, start_s, version.time_s)
        elif bundle.find_completion_s(self._ground) + self._overhead_s > version.time_s:
            message = f"version {subject} follows its arrival by under ground.round_overhead_s"
            self._findings.add_violation("uncharged-ground-time", message)
        elif bundle.departure_s < start_s - TIME_TOLERANCE_S or not self._has_state(
            bundle.origin, version.state.round_epoch, bundle.departure_s
        ):
            message = f"version {subject} leaves node {bundle.origin} before that has the model"
            self._bundles.report_absent("causality", message, start_s, bundle.departure_s)
        elif encoding and bundle.count_tensor_bytes() < encoding.byte_count:
            self._findings.add_violation(
                "wrong-nominal-size",
                f"version {subject} has {encoding.byte_count} bytes, but {checkpoint.bundle!r} is "
                f"charged for a tensor of {bundle.count_tensor_bytes()}",
            )


def _find_grant_s(state: ChainState) -> float | None:
    """Return the time of the last Lease or rescued head, unless a round follows it."""
    round_epoch = state.round_epoch
    while state.parent and state.round_epoch == round_epoch:
        if isinstance(state.record, Lease):
            return state.time_s
        if isinstance(state.record, Succession) and state.record.cause == "rescue":
            return state.parent.time_s
        state = state.parent
    return None


def _get_departure_s(reception: Reception) -> float:
    return reception.departure_s


def _select_receptions(
    receptions: list[Reception], start_s: float, end_s: float
) -> Iterator[Reception]:
    """Yield the receptions that left after start_s and had arrived by end_s."""
    first = bisect_left(receptions, start_s - TIME_TOLERANCE_S, key=_get_departure_s)
    stop = bisect_left(receptions, end_s, key=_get_departure_s)
    for reception in islice(receptions, first, stop):
        if reception.arrival_s <= end_s + TIME_TOLERANCE_S:
            yield reception
