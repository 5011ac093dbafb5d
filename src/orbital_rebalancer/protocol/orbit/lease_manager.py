"""The ground's side of a lease: it grants, commits what arrives, answers and sends rescuers.

Silence alone revokes nothing. The ground lets a rescuer lead under the same lease, from the
committed head, and commits whichever fork extends that head first.
"""

import math
from collections.abc import Sequence
from typing import cast

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.planning.spending import EPOCH_NEED_PREFIX
from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.stopping import Stop
from orbital_rebalancer.protocol.orbit.bundle_forwarder import BundleForwarder, join_fragments
from orbital_rebalancer.protocol.orbit.bundles import (
    Bundle,
    CheckpointOrder,
    Heartbeat,
    ModelRequest,
    Report,
    compute_expiry_s,
)
from orbital_rebalancer.protocol.orbit.calls import (
    Acknowledge,
    Arrival,
    Call,
    Status,
    Transmit,
    Wake,
)
from orbital_rebalancer.protocol.orbit.entry_codec import decompress_entry
from orbital_rebalancer.protocol.orbit.grants import GrantSender, GroundOutbox
from orbital_rebalancer.protocol.orbit.heartbeats import add_heartbeat
from orbital_rebalancer.protocol.orbit.lease_state import LeaseState
from orbital_rebalancer.protocol.orbit.report_order import Extension, is_obsolete, list_extensions
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.lease_rules import MESSAGE_BUDGET_SHARE, MIN_HEARTBEAT_INTERVAL_S
from orbital_rebalancer.records.log import Checkpoint, Commit, Delivery, Lease, Succession
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.training.convergence import TARGET_STREAK

HEARTBEAT_SLACK_S = 2.0
PROBATION_TIMEOUT_COUNT = 2
MAX_WAITING_COUNT = 16
SILENCE_REASON = "no heartbeat arrived, and a probe was not answered"
RETURN_REASON = "the leader gave it back"

_STATE_DECODER = build_decoder(LeaseState)
_REPORT_DECODER = build_decoder(Report)


class LeaseManager:
    """Each call appends at most one entry that changes its state, so it can be repeated."""

    def __init__(self, config: LeaderConfig, log: GroundLog) -> None:
        self._config, self._log, self._training = config, log, config.scenario.training
        self._overhead_s = config.scenario.ground.round_overhead_s
        self.min_end_s = 0.0
        """Set by the time service. Only the horizon or a table's end closes the lease earlier."""
        self._ground, parts = len(log.committed.silent), log.journal.ground_parts
        state = _STATE_DECODER.decode(parts["lease"]) if "lease" in parts else LeaseState()
        self._forwarder = BundleForwarder(config, self._ground, state.bundle_queue, parts)
        self._outbox = GroundOutbox(config, log, self._forwarder, state)
        self._grants = GrantSender(config, log, self._forwarder, self._outbox, parts)
        self._reports: dict[str, Report] = {
            name: _REPORT_DECODER.decode(parts[name])
            for name in self._list_report_names()
            if name in parts
        }
        self._retain_report_files()

    @property
    def _state(self) -> LeaseState:
        return self._outbox.state

    @property
    def is_leased(self) -> bool:
        return self._log.committed.lease_holder is not None

    @property
    def _is_evaluating(self) -> bool:
        """Whether a report in LeaseState.evaluations may still be committed."""
        is_ending = self._log.stopping.has_result or self._state.is_returned
        return bool(self._state.evaluations) and self.is_leased and not is_ending

    def _get_reports_end_s(self) -> float:
        """Return the time from which no further report can be committed."""
        return math.inf if self._is_evaluating else self._config.downlink_end_s

    def _get_evaluation_end_s(self) -> float:
        """Return when the first of LeaseState.evaluations is complete. Evaluations overlap."""
        arrival_s, name, _ = self._state.evaluations[0]
        has_checkpoint = name in self._state.report_files or self._reports[name].tensors
        return arrival_s + (self._overhead_s if has_checkpoint else 0.0)

    def _retain_report_files(self) -> None:
        """Keep the files that the logged state needs from deletion."""
        files = self._state.report_files.values()
        self._log.server.report_files = list(files) if self._is_evaluating else []

    def _load_reports(self) -> Effects[None]:
        """Read the reports of an earlier term. The leader sends again one whose file is lost."""
        state = self._state
        for name, file_name in list(state.report_files.items()) if self._is_evaluating else ():
            if name in self._reports:
                continue
            if fragments := (yield from self._log.server.load_report(file_name)):
                self._reports[name] = cast("Report", join_fragments(fragments))
            else:
                del state.report_files[name]
                state.evaluations = [item for item in state.evaluations if item[1] != name]

    def _find_accepted_checkpoint(self) -> str:
        """Return the bundle of the newest version, once the present evaluations are complete."""
        state, head_hash = self._state, self._log.head_hash
        checkpoint = state.checkpoint_holders[0][0] if state.checkpoint_holders else ""
        for _, name, _ in state.evaluations if self._is_evaluating else ():
            for item in list_extensions({name: self._reports[name]}, head_hash):
                if item.entries and not item.has_overtaken:
                    head_hash = item.report.head_hash
                    checkpoint = name if item.report.tensors else checkpoint
        return checkpoint

    def _list_report_names(self) -> list[str]:
        state = self._state
        return [name for name, _ in state.waiting] + [name for _, name, _ in state.evaluations]

    def is_suspended(self, time_s: float, ground_recovery_s: float) -> bool:
        """Whether the job ends with the lease open.

        A later horizon then loses no round, and the ground does not lead before ground_recovery_s.
        """
        is_ending = self._log.stopping.has_result or self._state.is_returned
        horizon_s = self._training.horizon_s
        has_passed = horizon_s <= min(time_s, self._get_reports_end_s())
        return self.is_leased and has_passed and (not is_ending or ground_recovery_s > horizon_s)

    def find_stop(self) -> Stop | None:
        """Return why the job ends, if the chain ends with a revocation that implies that.

        A reason that starts with EPOCH_NEED_PREFIX or GRANT_NEED_PREFIX lacks what is spent.
        """
        lease = self._log.head
        is_returned = isinstance(lease, Lease) and lease.reason == RETURN_REASON
        return self._state.stop if is_returned else None

    def _get_due_s(self) -> float:
        """Return when to commit a report, to send a probe, or to end the lease."""
        state = self._state
        if self._is_evaluating:
            return max(self._get_evaluation_end_s(), self.min_end_s)
        is_ending = state.is_stopping or state.is_returned or state.is_probed
        return max(state.due_s, self.min_end_s) if is_ending else state.due_s

    def build_status(self) -> Status:
        state, committed = self._state, self._log.committed
        time_s, due_s = max(state.bundle_queue.clock_s, committed.time_s), math.inf
        if self.is_leased:
            due_s = min(self._get_due_s(), self._training.horizon_s, self._get_reports_end_s())
            due_s = min(due_s, max(self._find_commit_s(self._list_extensions()), time_s))
            if state.number != committed.lease or self._must_stop():
                due_s = time_s
        due_s = state.bundle_queue.clock_s if state.unanswered else due_s
        return Status(state.bundle_queue.clock_s, due_s, list(state.bundle_queue.outbox))

    def grant_lease(self, holder: int) -> Effects[None]:
        return self._append_lease(holder, self._log.committed.time_s, "granted")

    def handle_call(self, call: Call, time_s: float) -> Effects[Status]:
        forwarder, state = self._forwarder, self._state
        parcel = (
            forwarder.find_parcel(call.key) if isinstance(call, Transmit | Acknowledge) else None
        )
        state.bundle_queue.clock_s = time_s
        yield from self._load_reports()
        if isinstance(call, Transmit) and parcel is not None:
            yield from forwarder.transmit_parcel(parcel, call)
        elif isinstance(call, Acknowledge) and parcel is not None:
            if not state.probes.keys().isdisjoint((parcel.bundle, parcel.key)):
                yield from self._note_probe_hop(call)
            yield from forwarder.acknowledge_parcel(parcel, call)
            yield from self._save_state()
        elif isinstance(call, Arrival):
            checkpoint_holders = forwarder.list_common_checkpoint_holders(call.parcel)
            if fragments := (yield from forwarder.accept_parcel(call.parcel, call.data)):
                yield from self._open_bundle(call.parcel.bundle, fragments, checkpoint_holders)
            yield from self._save_state()
        elif isinstance(call, Wake):
            yield from self._handle_wake()
        self._retain_report_files()
        return replace(self.build_status(), committed_checkpoint=self._find_accepted_checkpoint())

    def _open_bundle(
        self, name: str, fragments: list[bytes], checkpoint_holders: tuple[int, ...]
    ) -> Effects[None]:
        state, bundle = self._state, join_fragments(fragments)
        is_open = self.is_leased and not (state.is_stopping or state.is_returned)
        is_open &= bundle.lease == self._log.committed.lease
        needs_evaluation = bool(bundle.tensors and self._overhead_s)
        if isinstance(bundle, Report) and name in self._list_report_names():
            return  # a retry has repeated it
        if isinstance(bundle, Report) and bundle.heartbeat is not None:
            self._handle_bundle(name, bundle.heartbeat, ())
        if isinstance(bundle, ModelRequest) and is_open and state.number == bundle.lease:
            self._note_obstacle((yield from self._grants.answer_request(bundle)))
        elif isinstance(bundle, CheckpointOrder) and is_open:
            self._note_obstacle((yield from self._grants.accept_returned_order(bundle)))
        elif not (
            isinstance(bundle, Report) and is_open and (needs_evaluation or state.evaluations)
        ):
            self._handle_bundle(name, bundle, checkpoint_holders)
        elif not self._is_obsolete(bundle):
            if needs_evaluation:
                state.report_files[name] = yield from self._log.server.store_report(fragments)
            self._reports[name] = bundle
            state.evaluations.append((self._forwarder.time_s, name, checkpoint_holders))

    def _handle_bundle(
        self, name: str, bundle: Bundle, checkpoint_holders: tuple[int, ...]
    ) -> None:
        state = self._state
        if not isinstance(bundle, Heartbeat | Report):
            return
        is_current = self.is_leased and bundle.lease == self._log.committed.lease
        if bundle.leader is None:
            if is_current and state.is_stopping and isinstance(bundle, Heartbeat):
                free_s = bundle.busy_until_s if self._log.stopping.awaits_satellites else 0.0
                state.due_s = max(self._forwarder.time_s, free_s)
            return
        needs_renewal = isinstance(bundle, Heartbeat) and bundle.needs_renewal
        if is_current and not (state.is_stopping or state.is_returned):
            state.avoided_relays = ()
            if isinstance(bundle, Heartbeat):
                self._note_heartbeat(bundle, bundle.leader)
            elif not self._is_obsolete(bundle):
                needs_renewal = bool(state.waiting)
                self._add_waiting_report(name, bundle, checkpoint_holders)
            else:  # The leader of an abandoned fork stops once it has the renewal.
                needs_renewal = bundle.head_hash not in self._log.digests
        if needs_renewal and bundle.leader not in state.unanswered:
            state.unanswered.append(bundle.leader)

    def _is_obsolete(self, report: Report, new_digests: Sequence[bytes] = ()) -> bool:
        """new_digests are those of the entries that the next Delivery commits."""
        log = self._log
        head_hash = new_digests[-1] if new_digests else log.head_hash
        return is_obsolete(
            report, head_hash, lambda item: item in new_digests or item in log.digests
        )

    def _add_waiting_report(
        self, name: str, report: Report, checkpoint_holders: tuple[int, ...]
    ) -> None:
        """During a rescue it waits only briefly, since its commit will abandon the rescuer."""
        state, timeout_s = self._state, self._outbox.compute_interval_s()
        deadline_s = self._forwarder.time_s + (
            MIN_HEARTBEAT_INTERVAL_S if state.suspects else timeout_s
        )
        self._reports[name] = report
        state.waiting = [*state.waiting, (name, checkpoint_holders)][-MAX_WAITING_COUNT:]
        end_s = min(self._training.horizon_s, self._config.downlink_end_s)
        if deadline_s < end_s and not report.is_final:
            state.reorder_deadlines_s[name] = deadline_s

    def _note_heartbeat(self, heartbeat: Heartbeat, leader: int) -> None:
        """That of a fork which can no longer be committed says nothing about the lease.

        One that arrives after its own promise does not show that leader still runs.
        """
        state, time_s, previous = self._state, self._forwarder.time_s, self._state.heartbeats
        if heartbeat.may_extend(self._log.head_hash):
            state.heartbeats = add_heartbeat(previous, heartbeat)
        if state.heartbeats == previous:
            return
        state.expiry_s = compute_expiry_s(self._config.energy, time_s)
        if state.heartbeats[-1] is not heartbeat:
            return
        due_s, supply = heartbeat.next_arrival_s + HEARTBEAT_SLACK_S, state.supply
        is_granting = supply is not None and supply.is_needed and supply.holder != leader
        if due_s <= time_s and (state.rescuer is not None or (is_granting and state.suspects)):
            return
        if supply is not None:
            supply.is_needed = False
        if due_s <= time_s and state.probes and leader == state.leader:
            state.due_s = max(state.due_s, time_s + self._outbox.compute_interval_s())
        else:
            state.suspects = [node for node in state.suspects if node != leader]
            state.watch_leader(leader, due_s)

    def _note_delivery(self, report: Report, head_hash: bytes) -> None:
        """The new head_hash abandons the other forks, and so every rescue from the former head."""
        state, time_s, watched = self._state, self._forwarder.time_s, self._state.heartbeats[-1:]
        if state.probation_end_s and state.supply and state.supply.holder != report.leader:
            state.unanswered = sorted({*state.unanswered, state.supply.holder})
        state.heartbeats = [item for item in state.heartbeats if item.may_extend(head_hash)]
        leader, due_s = report.leader, time_s + self._outbox.compute_interval_s()
        if report.heartbeat is not None:
            state.heartbeats = add_heartbeat(state.heartbeats, report.heartbeat)
        if state.heartbeats and (newest := state.heartbeats[-1]).leader is not None:
            leader, due_s = newest.leader, newest.next_arrival_s + HEARTBEAT_SLACK_S
        if state.heartbeats[-1:] != watched or state.suspects:
            state.watch_leader(leader, due_s)
        if due_s <= time_s and leader in state.suspects:
            # It has failed a probe already. The next rescuer waits only for further reports.
            state.is_probed, state.due_s = True, time_s + MIN_HEARTBEAT_INTERVAL_S
        else:
            state.suspects = []
        state.probation_end_s = 0.0
        self._grants.cancel_supply()

    def _note_probe_hop(self, call: Acknowledge) -> Effects[None]:
        state = self._state
        if call.is_accepted:
            state.refusing_relays = [node for node in state.refusing_relays if node != call.target]
            if not state.is_probed:
                yield from self._note_probe_departure(call.target)
        elif call.is_sent:
            state.is_refused = True
            state.refusing_relays = sorted({*state.refusing_relays, call.target})

    def _note_probe_departure(self, relay: int) -> Effects[None]:
        """The timeout starts again if the probe has reached relay later than planned."""
        state, time_s = self._state, self._forwarder.time_s
        arrival_s = time_s
        if relay != state.leader:
            arrival_s = yield from self._forwarder.predict_arrival_s(relay, state.leader, time_s)
        timeout_s = yield from self._outbox.compute_reply_timeout_s(arrival_s)
        state.is_probed = True
        state.due_s = max(state.due_s, time_s + timeout_s) if timeout_s < math.inf else state.due_s

    def _must_stop(self) -> bool:
        return self._log.stopping.has_result and not self._state.is_stopping

    def _list_extensions(self) -> list[Extension]:
        if not self.is_leased or self._log.stopping.has_result or self._state.is_returned:
            return []
        reports = {name: self._reports[name] for name, _ in self._state.waiting}
        return list_extensions(reports, self._log.head_hash)

    def _find_commit_s(self, extensions: list[Extension]) -> float:
        """Return from when the first of extensions is to be committed.

        Its commit would discard the checkpoints that it has overtaken, and the target needs
        TARGET_STREAK versions. So it waits for them, unless extensions could reach the target.
        """
        if not extensions:
            return math.inf
        checkpoint_count = sum(bool(item.report.tensors) for item in extensions)
        may_reach = self._log.stopping.count_target_streak() + checkpoint_count >= TARGET_STREAK
        if may_reach or not extensions[0].has_overtaken:
            return 0.0
        deadline_s = min(self._state.reorder_deadlines_s.get(item.name, 0.0) for item in extensions)
        return max(deadline_s, self.min_end_s) if deadline_s else 0.0

    def _find_extension(self) -> Extension | None:
        """Return the waiting report that is to be committed now."""
        extensions = self._list_extensions()
        return extensions[0] if self._find_commit_s(extensions) <= self._forwarder.time_s else None

    def _has_outdated_stop(self, report: Report) -> bool:
        """Whether the horizon or the budget has risen since the leader stopped."""
        if not (report.stop and report.stop_limits):
            return False
        horizon_s, budget_wh = report.stop_limits
        if report.stop[1].startswith(EPOCH_NEED_PREFIX):
            return self._outbox.budget_wh > budget_wh
        return report.stop[0] == "horizon" and self._training.horizon_s > horizon_s

    def _accept_return(self, report: Report) -> None:
        state = self._state
        state.is_returned, state.due_s = True, self._forwarder.time_s
        state.stop = None if self._has_outdated_stop(report) else report.stop
        self._outbox.unlogged_wh += report.energy_wh

    def _save_state(self) -> Effects[None]:
        """Append a Delivery, which also commits a report if one extends the head."""
        yield from self._forwarder.outbox.review_parcels()
        log, state, checkpoints = self._log, self._state, []
        head_hash, digests = log.head_hash, []
        if extension := self._find_extension():
            name, report, entries = extension
            checkpoint_holders = dict(state.waiting)[name]
            round_count, loss, suspects = log.committed.round_count, None, log.committed.suspects
            for _, entry in entries:
                record, head_hash = yield from log.journal_entry(decompress_entry(entry))
                digests.append(head_hash)
                if isinstance(record, Succession) and record.cause not in ("lease", "handover"):
                    # Its leader may have conceded, and recruits no standby until it has this news.
                    state.unanswered = sorted({*state.unanswered, report.leader})
                if isinstance(record, Commit):
                    suspects = record.get_suspects()
                if isinstance(record, Commit) and record.round is not None:
                    round_count, loss = round_count + 1, record.round.loss
            if round_count > log.committed.round_count:
                model = yield from log.server.store_checkpoint(report.tensors, round_count, loss)
                data_hash = xxh3_64_intdigest(report.tensors)
                checkpoints.append(
                    Checkpoint(
                        model=model, round_count=round_count, bundle=name, data_hash=data_hash
                    )
                )
                state.checkpoint_holders = [
                    (name, checkpoint_holder, model.version)
                    for checkpoint_holder in checkpoint_holders
                ]
            self._note_delivery(report, head_hash)
            if report.is_final:
                self._accept_return(report)
                state.avoided_relays = (report.leader,) if suspects.any() else ()
            state.waiting.remove((name, checkpoint_holders))
        state.waiting = [
            (name, holders)
            for name, holders in state.waiting
            if not self._is_obsolete(self._reports[name], digests)
        ]
        names = self._list_report_names()
        state.reorder_deadlines_s = {
            name: time_s for name, time_s in state.reorder_deadlines_s.items() if name in names
        }
        self._reports = {name: self._reports[name] for name in names if name in self._reports}
        for checkpoint in checkpoints:
            self._forwarder.outbox.note_committed_checkpoint(checkpoint.bundle)
        saved = log.journal.ground_parts
        parts = {
            name: saved.get(name) or encode(self._reports[name])
            for name in [waiting for waiting, _ in state.waiting]
            + [name for _, name, _ in state.evaluations if name not in state.report_files]
        }
        parts |= self._grants.fragments | self._forwarder.data | {"lease": encode(state)}
        changes = {
            name: parts.get(name)
            for name in sorted(saved.keys() | parts.keys())
            if parts.get(name) != saved.get(name)
        }
        if not changes and extension is None:  # a new coordinator has repeated the call
            return
        energy_wh, self._outbox.unlogged_wh = self._outbox.unlogged_wh, 0.0
        yield from log.append_record(
            Delivery(
                previous_hash=head_hash,
                time_s=self._forwarder.time_s,
                checkpoints=tuple(checkpoints),
                parts=changes,
                energy_wh=energy_wh,
            )
        )

    def _handle_wake(self) -> Effects[None]:
        state, time_s = self._state, self._forwarder.time_s
        if self.is_leased and time_s >= self._training.horizon_s:
            return (yield from self._append_lease(None, time_s, "the horizon has passed"))
        is_ending = state.is_returned or self._find_extension()
        if self.is_leased and time_s >= self._get_reports_end_s() and not is_ending:
            return (yield from self._append_lease(None, time_s, "no report can arrive any more"))
        if self.is_leased and state.number != self._log.committed.lease:
            yield from self._begin_lease()
        elif self.is_leased and self._must_stop():
            state.is_stopping, state.probes, state.rescuer = True, {}, None
            if not state.is_returned:
                state.unanswered = sorted({*state.unanswered, state.leader})
                state.due_s = time_s + self._training.contact_wait_s
        elif self.is_leased and time_s >= self._get_due_s() and not self._find_extension():
            if self._is_evaluating:
                _, name, checkpoint_holders = state.evaluations.pop(0)
                state.report_files.pop(name, None)
                self._handle_bundle(name, self._reports[name], checkpoint_holders)
                return (yield from self._save_state())
            if state.is_stopping or state.is_returned or not (yield from self._handle_silence()):
                return (yield from self._end_lease())
        for leader in state.unanswered:
            yield from self._answer_leader(leader)
        state.unanswered = []
        return (yield from self._save_state())

    def _begin_lease(self) -> Effects[None]:
        committed, previous = self._log.committed, self._state
        assert committed.lease_holder is not None
        self._grants.cancel_supply()
        self._outbox.state = LeaseState(
            previous.bundle_queue,
            committed.lease,
            last_leader=committed.lease_holder,
            checkpoint_holders=previous.checkpoint_holders,
            avoided_relays=previous.avoided_relays,
            expiry_s=compute_expiry_s(self._config.energy, self._forwarder.time_s),
        )
        self._note_obstacle((yield from self._grants.send_grant(committed.lease_holder)))

    def _note_obstacle(self, reason: str) -> None:
        """Unless reason is empty, the holder gets no model. A silent leader may yet be alive."""
        state, time_s = self._state, self._forwarder.time_s
        if reason and not state.rescue_count:
            state.stop, state.is_returned, state.due_s = ("infeasible", reason), True, time_s
        elif reason:
            self._grants.cancel_supply()
            state.leader = state.leader if state.last_leader is None else state.last_leader
            state.expect_heartbeat(time_s + self._outbox.compute_interval_s())

    def _handle_silence(self) -> Effects[bool]:
        """Take the next step: a probe, the search for a rescuer, or its Grant.

        Return False if the lease is to end, because no satellite can or should lead.
        """
        state, time_s = self._state, self._forwarder.time_s
        has_answered = state.supply is not None and state.supply.has_answered
        if state.rescuer is not None:
            if self._log.rescue_s != time_s:  # a new coordinator may repeat the call
                lease = self._build_lease(state.rescuer, time_s, SILENCE_REASON)
                lease = replace(lease, number=state.number, suspect=msgspec.UNSET, is_rescue=True)
                yield from self._log.append_record(lease)
            state.rescue_count += 1
            self._note_obstacle((yield from self._grants.send_grant(state.rescuer)))
        elif not state.is_probed:
            if not (yield from self._choose_rescuer_elsewhere()):
                self._rotate_probe_target()
                yield from self._send_probe()
        elif time_s < state.bundle_queue.reassembly_deadline_s or (
            has_answered and self._grants.is_uplinking
        ):
            state.expect_heartbeat(time_s + self._outbox.compute_interval_s())
        else:
            return (yield from self._choose_rescuer())
        return True

    def _choose_rescuer(self) -> Effects[bool]:
        state, time_s = self._state, self._forwarder.time_s
        if time_s >= state.expiry_s:
            return False
        state.suspects = state.list_silent_leaders()
        schedule = yield from self._plan_rescue()
        if schedule is None:
            state.expect_heartbeat(time_s + self._outbox.compute_interval_s())
            return True
        if schedule.successor is None:
            return False
        yield from self._schedule_rescue(schedule.successor, schedule.deadline_s)
        return True

    def _plan_rescue(self, keeps_committed: bool = True) -> Effects[Schedule | None]:
        excluded = [*self._state.list_silent_leaders(), *self._state.refusing_relays]
        return (yield from self._grants.plan_rescue(excluded, keeps_committed)).schedule

    def _choose_rescuer_elsewhere(self) -> Effects[bool]:
        """Return whether a group without a silent leader gets a rescuer, since no probe can leave.

        The stations may be at fault, so this never ends the lease. See lease_model/probes.py.
        """
        state = self._state
        if not state.is_refused:
            return False
        schedule = yield from self._plan_rescue()
        if (schedule is None or schedule.successor is None) and self._log.committed.silent.any():
            # Nothing else probes those during a lease.
            schedule = yield from self._plan_rescue(keeps_committed=False)
        if schedule is None or schedule.successor is None:
            return False
        for leader in state.list_silent_leaders():
            if (yield from self._grants.are_connected(schedule.successor, leader)):
                return False  # a probe can go that way
        state.suspects = state.list_silent_leaders()
        yield from self._schedule_rescue(schedule.successor, schedule.deadline_s)
        return True

    def _rotate_probe_target(self) -> None:
        """After a refusal, probe the next silent leader, whose group may be reachable again."""
        state = self._state
        if state.is_refused and state.suspects:
            state.suspects = leaders = state.list_silent_leaders()
            state.leader = leaders[(leaders.index(state.leader) + 1) % len(leaders)]

    def _schedule_rescue(self, rescuer: int, grant_s: float) -> Effects[None]:
        state, probation_s = self._state, (yield from self._compute_probation_s())
        state.probation_end_s = max(state.probation_end_s, self._forwarder.time_s + probation_s)
        state.expect_heartbeat(grant_s)
        state.rescuer = yield from self._grants.prefer_checkpoint_holder(rescuer)

    def _compute_probation_s(self) -> Effects[float]:
        """Return for how long the silent leader may still be heard before a rescuer reports.

        The rescuer needs no longer to catch up with what that leader had led when it fell silent.
        """
        time_s, log, heartbeats = self._forwarder.time_s, self._log, self._state.heartbeats
        heard_s = heartbeats[-1].time_s if heartbeats else 0.0
        start_s = max(log.committed.time_s, log.rescue_s if log.rescue_s < heard_s else 0.0)
        lead_s = max(heard_s - start_s, 0.0)
        lead_s += PROBATION_TIMEOUT_COUNT * self._outbox.compute_interval_s()
        timeout_s = yield from self._outbox.compute_reply_timeout_s(time_s)
        return min(PROBATION_TIMEOUT_COUNT * timeout_s, lead_s, time_s - log.committed.time_s)

    def _end_lease(self) -> Effects[None]:
        state, reason = self._state, SILENCE_REASON
        if state.is_stopping:
            reason = "training has stopped"
        elif state.is_returned:
            reason = RETURN_REASON
        yield from self._append_lease(None, self._forwarder.time_s, reason)

    def _append_lease(self, holder: int | None, time_s: float, reason: str) -> Effects[None]:
        return self._log.append_record(self._build_lease(holder, time_s, reason))

    def _build_lease(self, holder: int | None, time_s: float, reason: str) -> Lease:
        committed, state = self._log.committed, self._state
        suspect = state.leader if state.last_leader is None else state.last_leader
        return Lease(
            previous_hash=self._log.head_hash,
            number=committed.lease + 1,
            holder=holder,
            time_s=time_s,
            expiry_s=time_s if holder is None else compute_expiry_s(self._config.energy, time_s),
            levels_wh=committed.predict_idle_levels(self._config.energy, time_s),
            reason=reason,
            suspect=suspect if reason == SILENCE_REASON else msgspec.UNSET,
        )

    def _answer_leader(self, leader: int) -> Effects[None]:
        """A routine answer only informs the leader, so those get MESSAGE_BUDGET_SHARE at most."""
        state, renewal = self._state, self._outbox.build_renewal()
        routing = yield from self._forwarder.route_bundle(leader, renewal, self._log.committed)
        if self.is_leased and leader == state.leader and not (state.is_stopping or state.waiting):
            if state.answer_wh + routing.energy_wh > MESSAGE_BUDGET_SHARE * self._outbox.budget_wh:
                return
            state.answer_wh += routing.energy_wh
        self._forwarder.post_bundle(leader, self._outbox.add_uplink(renewal, routing), routing)

    def _send_probe(self) -> Effects[None]:
        """A probe counts once it has left. Without a station, the lease stays."""
        state, time_s = self._state, self._forwarder.time_s
        renewal = replace(self._outbox.build_renewal(), needs_reply=True)
        routing = yield from self._forwarder.route_bundle(
            state.leader, renewal, self._log.committed
        )
        state.probe_deadline_s = min(state.probe_deadline_s, time_s + self._training.contact_wait_s)
        if time_s < state.probe_deadline_s and not self._outbox.can_afford(routing.energy_wh):
            state.due_s = time_s + self._outbox.compute_interval_s()
            return
        name = self._forwarder.post_bundle(
            state.leader, self._outbox.add_uplink(renewal, routing), routing
        )
        timeout_s = yield from self._outbox.compute_reply_timeout_s(routing.arrival_s)
        if timeout_s == math.inf:
            state.is_probed = True
            return
        state.probes[name] = timeout_s
        state.due_s = time_s + timeout_s
