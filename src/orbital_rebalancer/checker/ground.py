"""Checks the ground as an owner: its files (P1), its rounds (P3) and the time that they take."""

import math
from collections import defaultdict
from itertools import pairwise

import numpy as np

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.checker.energy.charges import RELATIVE_TOLERANCE, compute_nominal_ratio
from orbital_rebalancer.checker.energy.training_charges import compute_absent_work
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S, Epoch
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.tiles.ownership import Ownership
from orbital_rebalancer.checker.tiles.tile_set import (
    TileSet,
    count_tiles,
    find_repeated,
    format_tiles,
)
from orbital_rebalancer.records.ground import (
    RECORDS_NAME,
    TILE_IDS_NAME,
    GroundRound,
    describe_lost_file,
)
from orbital_rebalancer.records.history import GroundTrained, UnscheduledFault
from orbital_rebalancer.records.references import build_references, compute_digests
from orbital_rebalancer.records.tiles import CHECKSUM_BYTES, list_id_runs, verify_records
from orbital_rebalancer.records.work import CODEC_FLOPS
from orbital_rebalancer.scenario.schema import Scenario


class GroundCheck:
    """The other rules cover the routes of the ground's tiles, and the satellites' copies."""

    def __init__(
        self,
        scenario: Scenario,
        log: LogReplay,
        ownership: Ownership,
        history: History,
        findings: Findings,
    ) -> None:
        self._scenario, self._log, self._history, self._findings = scenario, log, history, findings
        self._ownership, self._tiles = ownership, ownership.tiles[log.satellite_count]
        self._trainings: dict[int, list[GroundTrained]] = defaultdict(list)
        for event in history.list_events(GroundTrained):
            self._trainings[event.epoch].append(event)

    @property
    def trained_epochs(self) -> set[int]:
        return set(self._trainings)

    def verify_files(self) -> list[tuple[int, int, int]]:
        """Return (first, stop, sum of the references) of the intact tiles, within their classes."""
        pieces, log = [], self._log
        if self._tiles.changes and self._scenario.ground.tiles_per_s is None:
            message = "the ground owns tiles, but ground.tiles_per_s is not set"
            self._findings.add_violation("unplanned-handoff", message)
        unverified = TileSet(self._ownership.owned[log.satellite_count].list_ranges())
        causes = {event.cause for event in self._history.list_events(UnscheduledFault)}
        destroyed = TileSet()
        for epoch, change in self._tiles.changes:
            if unexplained := destroyed.find_absent(change.lost):
                self._findings.add_missing_evidence(
                    "unexplained-loss-report",
                    f"epoch {epoch}: the ground reports a loss of {format_tiles(unexplained)}",
                    self._history.has_gap(None, epoch),
                )
            commit = log.epochs[epoch - 1].commit
            name = commit.ground_files.tiles if commit and commit.ground_files else ""
            # What returns to the ground is in the file of an earlier commit.
            received = TileSet(change.returned).find_absent(change.received)
            pieces += self._verify_file(epoch, name, received, unverified)
            if describe_lost_file(name) in causes:
                destroyed.add(received)
        self._findings.counts["missing_tile_count"] += count_tiles(unverified.list_ranges())
        files = log.head.commit.ground_files if log.head.commit else None
        if files and not log.models.load_tensors(files.buffer):
            self._report_lost_file(files.buffer)
        return pieces

    def _report_lost_file(self, name: str) -> None:
        message, is_shared = (
            f"tensors/{name} is missing or damaged",
            not self._history.is_single_host,
        )
        self._findings.add_missing_evidence("tensor-file-lost", message, is_shared)

    def _verify_file(
        self, epoch: int, name: str, received: Ranges, unverified: TileSet
    ) -> list[tuple[int, int, int]]:
        """Return the pieces of the file's tiles among unverified, and remove them from that."""
        tensors, findings = self._log.models.load_tensors(name), self._findings
        if name and not tensors:
            self._report_lost_file(name)
            return []
        tile_ids, references = np.zeros(0, np.int64), np.zeros(0, np.uint64)
        if tensors:
            tile_ids, records = tensors[TILE_IDS_NAME], tensors[RECORDS_NAME]
            is_intact = verify_records(records, tile_ids)
            tile_ids, pixels = tile_ids[is_intact], records[is_intact, :-CHECKSUM_BYTES]
            references = build_references(tile_ids, compute_digests(pixels))
        if absent := TileSet(list_id_runs(tile_ids)).find_absent(received):
            message = f"epoch {epoch}: the ground takes over {format_tiles(absent)}"
            findings.add_violation("receipt-before-sync", f"{message}, but has not stored them")
            return []
        received = [part for bounds in received for part in unverified.find_present([bounds])]
        unverified.remove(received)
        findings.counts["verified_tile_count"] += count_tiles(received)
        return [
            (*bounds, int(references[slice(*tile_ids.searchsorted(bounds))].sum()))
            for bounds in received
        ]

    def check_rounds(self) -> None:
        log, report = self._log, self._findings.add_violation
        for number in sorted(self._trainings):
            logged = log.plans.get((number, 0))
            if logged is None or not logged.plan.schedule.ground_round:
                report("unlogged-plan", f"epoch {number}: the ground trained without a plan")
        for epoch in log.epochs:
            if not (ground_round := epoch.plans[0].schedule.ground_round):
                continue
            if error := self._describe_wrong_charge(epoch, ground_round):
                report("uncharged-ground-time", f"epoch {epoch.number}: {error}")
            for event in self._trainings.get(epoch.number, ()):
                self._check_training(epoch, ground_round, event)
            self._check_contributions(epoch)

    def _describe_wrong_charge(self, epoch: Epoch, ground_round: GroundRound) -> str:
        """The stage's rules and wrong-training-charge verify the operations in epoch.spec."""
        ground, spec, schedule = self._scenario.ground, epoch.spec, epoch.plans[0].schedule
        if ground.tiles_per_s is None or spec is None or (work := spec.trainer_work) is None:
            return "the ground trains without ground.tiles_per_s, or without recorded operations"
        counts = np.array([ground_round.sample_counts.sum(), 1])
        codec_flops = CODEC_FLOPS * (spec.value_count + spec.exact_count + work.decoded_value_count)
        flop_s = compute_nominal_ratio(self._scenario, self._log) / ground.flops
        tile_flops = counts @ np.add(work.tile_flops, (work.pass_flops, 0))
        absent_work = float(compute_absent_work(spec, counts[0]))
        required_s = (tile_flops / work.whole_pass_flops - absent_work) / ground.tiles_per_s
        required_s += flop_s * (counts @ np.array(work.parameter_flops) + codec_flops)
        duration_s = ground_round.end_s - ground_round.start_s
        tolerances = {"rel_tol": RELATIVE_TOLERANCE, "abs_tol": TIME_TOLERANCE_S}
        if not math.isclose(duration_s, required_s, **tolerances):
            return f"the ground is charged {duration_s} s for samples that take {required_s} s"
        end_s = ground_round.end_s + flop_s * spec.server_flops + ground.round_overhead_s
        if (
            ground_round.start_s < schedule.start_s
            or end_s > schedule.deadline_s + TIME_TOLERANCE_S
        ):
            return "the ground's training, step and ground.round_overhead_s do not fit the epoch"
        return ""

    def _check_training(
        self, epoch: Epoch, ground_round: GroundRound, event: GroundTrained
    ) -> None:
        subject, report = f"epoch {epoch.number}: the ground trained", self._findings.add_violation
        owned = self._tiles.seek_commit(self._ownership.tree.parents[epoch.number])
        if unowned := owned.find_absent(event.ranges):
            report("trained-unowned-tile", f"{subject} on another owner's {format_tiles(unowned)}")
        if missing := self._tiles.missing.find_present(event.ranges):
            report("trained-absent-tile", f"{subject} on its lost {format_tiles(missing)}")
        if repeated := find_repeated(event.ranges):
            report("tile-trained-twice", f"{subject} twice on {format_tiles(repeated)}")
        if (count := count_tiles(event.ranges)) > (limit := ground_round.sample_counts.sum()):
            report("training-too-fast", f"{subject} on {count} tiles in the time of {limit}")
        if not epoch.plans[0].schedule.get_recipe().replay_share:  # which may fill any quota
            tiles, classes = TileSet(event.ranges), list(pairwise(self._log.class_offsets))
            planned = np.flatnonzero(ground_round.sample_counts).tolist()
            if uncovered := [key for key in planned if not tiles.find_present([classes[key]])]:
                report("class-not-covered", f"{subject} on no tile of the classes {uncovered}")
        base = epoch.base.round_count, epoch.spec.broadcast_hash if epoch.spec else 0
        if (event.model_version, event.model_hash) != base:
            report("wrong-base-model", f"{subject} from another model than version {base[0]}")

    def _check_contributions(self, epoch: Epoch) -> None:
        if epoch.round is None:
            return
        events, ground = self._trainings.get(epoch.number, ()), self._log.satellite_count
        rows = epoch.round.contributions.tolist()
        if rows not in ([(ground, count_tiles(item.ranges), item.checksum)] for item in events):
            self._findings.add_missing_evidence(
                "contribution-not-trained",
                f"epoch {epoch.number}: the round's terms {rows} are not one update of the ground",
                len(rows) == 1 and self._history.has_gap(None, epoch.number),
            )
        self._findings.counts["contribution_count"] += len(rows)
