"""Checks that each round applies its sum once, to the state that its trainers received (P2)."""

import math
from collections import defaultdict
from collections.abc import Collection

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import Epoch, Version
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.records.history import ModelEncoded, StateStored, Stepped
from orbital_rebalancer.records.recipe import FLOAT_BITS
from orbital_rebalancer.records.state_digest import StateDigest, compute_state_digest

FIRST_FORMAT_WITH_EVIDENCE = 3
MIN_GRID_BITS = 6
GRID_STEP_RATIO = 1.15
"""A grid's step may exceed the smallest step that covers the weights by this factor."""


def _is_within_bound(event: ModelEncoded, is_grid: bool) -> bool:
    """Whether the decoded model is as close to the exact one as its width promises."""
    if event.bits >= FLOAT_BITS:
        return event.max_error == 0
    if is_grid:
        half_step = event.max_magnitude / (2.0 ** math.ceil(event.bits) - 1)
        return event.max_error <= GRID_STEP_RATIO * half_step + 2**-26
    relative_bound = min(0.8, math.pow(2, 2.25 - event.bits))
    return event.rms_error <= relative_bound * event.rms_magnitude + event.max_magnitude / 254


class StepCheck:
    """Follows the digests of the server's state along every fork.

    An empty set of digests stands for a state without evidence, which matches any.
    """

    def __init__(self, log: LogReplay, history: History, findings: Findings) -> None:
        self._log, self._history, self._findings = log, history, findings
        self._steps: dict[int, set[Stepped]] = defaultdict(set)
        for step in history.list_events(Stepped):
            self._steps[step.update_checksum].add(step)
        self._encodings: dict[int, list[ModelEncoded]] = defaultdict(list)
        self._roundings: dict[int, set[int]] = defaultdict(set)
        for encoding in history.list_events(ModelEncoded):
            if encoding.bits >= MIN_GRID_BITS and _is_within_bound(encoding, is_grid=True):
                self._roundings[encoding.source_hash].add(encoding.decoded_hash)
            self._encodings[encoding.data_hash].append(encoding)
        self._stored = {event.name: event.digest for event in history.list_events(StateStored)}
        self._results = {0: self._read_digests(log.genesis.files.state)}
        """By epoch, the states after its round."""
        self._versions = self._results.copy()
        """By epoch, the state that the ground stored for its round."""

    def check_rounds(self, trained_epochs: Collection[int]) -> None:
        self._check_applied_sums()
        versions = {version.state.round_epoch: version for version in self._log.versions}
        for epoch in self._log.epochs:
            has_evidence = epoch.plans[0].format_version >= FIRST_FORMAT_WITH_EVIDENCE
            if has_evidence and epoch.spec and epoch.number in trained_epochs:
                bits = epoch.plans[0].schedule.get_recipe().broadcast_bits
                hashes = {state.parameter_hash for state in self._get_bases(epoch)}
                hashes = hashes and hashes | self._list_restart_hashes(epoch)
                self._check_encodings(epoch, "broadcast", epoch.spec.broadcast_hash, hashes, bits)
            if epoch.round is None or epoch.commit is None:
                continue
            has_evidence = epoch.commit.format_version >= FIRST_FORMAT_WITH_EVIDENCE
            if has_evidence:
                self._check_step(epoch, epoch.round.update_checksum)
            if version := versions.get(epoch.number):
                self._check_version(epoch, version, has_evidence)

    def _read_digests(self, name: str) -> set[StateDigest]:
        """Return the digest of a state file, or the recorded one once the file is deleted."""
        if state := self._log.models.load_tensors(name):
            return {compute_state_digest(state)}
        return {self._stored[name]} if name in self._stored else set()

    def _get_bases(self, epoch: Epoch) -> set[StateDigest]:
        return self._results.get(epoch.base.round_epoch, set())

    def _list_restart_hashes(self, epoch: Epoch) -> set[int]:
        """A new leader may restart the optimizer from its chain's version, rounded or not."""
        states = self._versions.get(epoch.base.round_epoch, ()) if epoch.base.has_new_leader else ()
        hashes = {key for state in states for key in (state.parameter_hash, state.published_hash)}
        return hashes.union(*(self._roundings[key] for key in hashes))

    def _report_absent(self, code: str, epoch: Epoch, subject: str) -> None:
        message = f"epoch {epoch.number}: no event describes {subject}"
        durability = self._log.durabilities.get(epoch.number)
        last_epoch = durability.last_epoch if durability else epoch.number
        is_in_gap = self._history.has_gap_between(epoch.number, last_epoch)
        self._findings.add_missing_evidence(code, message, is_in_gap)

    def _check_applied_sums(self) -> None:
        """Every step applies its own sum once, also a standby's and one that no commit names."""
        epochs = {
            item.round.update_checksum: item.number for item in self._log.epochs if item.round
        }
        for checksum, steps in self._steps.items():
            subject = f"epoch {epochs[checksum]}" if checksum in epochs else "outside any round"
            for before, after in sorted((step.before, step.after) for step in steps):
                step_count = after.step_count - before.step_count
                applied = (after.checksum_sum - before.checksum_sum) % 2**64
                if step_count != 1 or applied != checksum:
                    self._findings.add_violation(
                        "wrong-server-step",
                        f"{subject}: the server took {step_count} steps with a total "
                        f"checksum of {applied}, not one with the round's checksum {checksum}",
                    )

    def _check_step(self, epoch: Epoch, checksum: int) -> None:
        code, steps, bases = "wrong-server-step", self._steps[checksum], self._get_bases(epoch)
        if not steps:
            self._report_absent(code, epoch, "the server's step")
        restart_hashes = self._list_restart_hashes(epoch)
        results = {
            step.after
            for step in steps
            if not bases or step.before in bases or step.before.parameter_hash in restart_hashes
        }
        if steps and not results:
            self._findings.add_violation(
                code,
                f"epoch {epoch.number}: the step does not start from the state after round "
                f"{epoch.base.round_count}",
            )
        self._results[epoch.number] = results
        self._findings.counts["server_step_count"] += bool(steps)

    def _check_encodings(
        self, epoch: Epoch, kind: str, data_hash: int, sources: set[int], bits: float | None
    ) -> None:
        """Check a broadcast, or with bits of None a checkpoint, against the hashes in sources."""
        code, events = f"wrong-{kind}", self._encodings[data_hash]
        if not events:
            self._report_absent(code, epoch, f"the {kind}")
        elif sources and sources.isdisjoint(event.source_hash for event in events):
            message = f"epoch {epoch.number}: the {kind} is of another model than its chain's"
            self._findings.add_violation(code, message)
        for event in events:
            is_grid = bits is None or bits >= MIN_GRID_BITS
            if event.bits < (bits or 1) or not _is_within_bound(event, is_grid):
                self._findings.add_violation(
                    code,
                    f"epoch {epoch.number}: the decoded {kind} differs from the model by more "
                    f"than rounding to {bits or event.bits:g} bits explains: {event}",
                )
        self._findings.counts[f"{kind}_count"] += bool(events)

    def _check_whitening(self, epoch: Epoch) -> None:
        events = self._encodings[epoch.spec.broadcast_hash] if epoch.spec else []
        if any(event.is_pretrained for event in events):
            message = f"epoch {epoch.number}: the pretrained model took no server step"
            self._findings.add_violation("wrong-server-step", message)

    def _check_version(self, epoch: Epoch, version: Version, has_evidence: bool) -> None:
        stored = self._versions[epoch.number] = self._read_digests(version.model.files.state)
        results = self._results.get(epoch.number, set())
        if version.model.version == 1 and self._log.models.has_whitening_round:
            self._check_whitening(epoch)
        if checkpoint := version.checkpoint:
            sources = {state.published_hash for state in results}
            self._check_encodings(epoch, "checkpoint", checkpoint.data_hash, sources, None)
            decoded = {event.decoded_hash for event in self._encodings[checkpoint.data_hash]}
            is_wrong = bool(decoded) and not {state.published_hash for state in stored} <= decoded
            code, origin = "wrong-checkpoint", "the checkpoint that arrived"
        else:
            is_wrong = bool(results) and not stored <= results
            code, origin = "wrong-server-step", "the result of the step"
            self._results[epoch.number] = stored
        if has_evidence and not stored:
            self._report_absent(code, epoch, f"the state of version {version.model.version}")
        if is_wrong:
            message = f"epoch {epoch.number}: version {version.model.version} is not {origin}"
            self._findings.add_violation(code, message)
