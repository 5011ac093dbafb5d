"""Checks FedBuff: its uplinks, its trainings, its buffer (P3), and the time of its steps.

FedBuffCheck first replays the log by itself. That tells each window of epochs which slices,
trainings and updates its events must show.
"""

import math
from dataclasses import dataclass

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.checker.energy.charges import compute_nominal_ratio
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S, Epoch
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.tiles.tile_set import TileSet, count_tiles, format_tiles
from orbital_rebalancer.checker.traffic.hops import Traffic
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.exchange import REACH_S, BufferedUpdate, ExchangeOutcome
from orbital_rebalancer.records.tensor_files import convert_tensors_to_update
from orbital_rebalancer.records.updates import WeightedSum
from orbital_rebalancer.records.work import CODEC_FLOPS

Key = tuple[int, int]
"""The satellite and the epoch of a training."""


@dataclass(slots=True)
class _Training:
    base_epoch: int
    start_s: float
    end_s: float
    update: BufferedUpdate | None = None
    """Set once it has arrived."""
    sliced_byte_count: int = 0
    """The leading bytes of the update that have arrived in earlier slices."""


_Messages = dict[tuple[int, int, int], dict[int, float]]
"""By epoch, HopKind and satellite: the arrival time of each tensor size that was sent in full."""


def _index_messages(traffic: Traffic) -> _Messages:
    streams, messages = traffic.streams[traffic.streams["is_complete"]], _Messages()
    hops, light_s = traffic.hops[streams["hop"]], traffic.contacts["light_s"][streams["hop"]]
    columns = (
        traffic.plan_epochs[traffic.hop_plans[streams["hop"]]],
        hops["kind"],
        np.minimum(hops["source"], hops["target"]),
        streams["tensor_byte_count"],
        hops["end_s"] + light_s,
    )
    rows = zip(*(column.tolist() for column in columns), strict=True)
    for epoch, kind, satellite, byte_count, arrival_s in rows:
        messages.setdefault((epoch, kind, satellite), {})[byte_count] = arrival_s
    return messages


class FedBuffCheck:
    """It does nothing in a job without an Exchange."""

    def __init__(self, run: RecordedRun, findings: Findings) -> None:
        scenario, world, contacts, log, ownership, history, _ = run
        self._scenario, self._log, self._ownership = scenario, log, ownership
        self._light_s, self._findings = np.append(contacts["light_s"], 0.0), findings
        self.is_used = scenario.training.is_asynchronous
        self._has_faults = scenario.faults.has_faults or any(history.fault_events.values())
        self._contacts = contacts
        self._buffer_size = scenario.training.get_buffer_size(log.satellite_count)
        self._session_times_s = np.full(log.satellite_count, -np.inf)
        self._capture_counts = np.zeros(log.satellite_count, np.int64)
        if world.captures:
            self._capture_counts = world.captures.schedule.label_counts.sum(axis=1)
        self._covered_counts = log.genesis.initial_counts.sum(axis=1) * bool(world.captures)
        """By satellite, the captures that the replayed commits cover."""
        self._trainings: dict[Key, _Training] = {}
        self._uplinks: dict[int, tuple[int, int]] = {}
        """By satellite, the base_epoch and the confirmed bytes of its unfinished uplink."""
        self._buffer: list[BufferedUpdate] = []
        self._arrival_epochs: dict[Key, int] = {}
        for epoch in log.epochs:
            outcome = epoch.commit.exchange if epoch.commit else None
            if epoch.plans[0].schedule.exchange:
                self._replay_epoch(epoch, outcome or ExchangeOutcome())
            elif outcome or (epoch.round and self.is_used):
                self._report("wrong-buffer", epoch, "its plan has no sessions, but it uses updates")
            if epoch.plans[0].schedule.exchange and not self.is_used:
                self._report("wrong-buffer", epoch, "it has sessions, but the job is synchronous")
            for report in (epoch.commit.captures or ()) if epoch.commit else ():
                self._covered_counts[report.satellite] = report.stop_number
        findings.unverified["tensor-file-lost"] += sum(
            not log.models.load_tensors(update.file) for update in self._buffer
        )

    def list_base_epochs(self, trained_epochs: set[int]) -> set[int]:
        """Return the epochs whose broadcasts the trainings of trained_epochs have started from."""
        own = {key[1] for key in self._trainings}
        return (trained_epochs - own) | {
            item.base_epoch
            for (_, epoch), item in self._trainings.items()
            if item.update and epoch in trained_epochs
        }

    def _report(self, code: str, epoch: Epoch, phrase: str) -> None:
        self._findings.add_violation(code, f"epoch {epoch.number}: {phrase}")

    def _replay_epoch(self, epoch: Epoch, outcome: ExchangeOutcome) -> None:
        schedule = epoch.plans[0].schedule
        assert schedule.exchange
        trainings = {row[0]: row[1:] for row in schedule.training.tolist()}
        requests: dict[int, int] = {}
        for (
            satellite,
            base_epoch,
            first,
            stop,
            update_epoch,
            _,
        ) in schedule.exchange.sessions.tolist():
            requests[satellite] = update_epoch
            spec = self._log.epochs[base_epoch - 1].spec if 0 < base_epoch <= epoch.number else None
            has_prefix = first == 0 or self._uplinks.get(satellite) == (base_epoch, first)
            if satellite in outcome.confirmed and has_prefix:
                self._uplinks[satellite] = base_epoch, stop
            if spec and has_prefix and stop == spec.broadcast_byte_count and satellite in trainings:
                self._trainings[satellite, epoch.number] = _Training(
                    base_epoch, *trainings.pop(satellite)
                )
        for satellite in trainings:
            phrase = f"satellite {satellite} is to train without all bytes of a broadcast"
            self._report("causality", epoch, phrase)
        for satellite, _ in outcome.slice_files:
            self._add_slice(epoch, (satellite, requests.pop(satellite, 0)))
        arrival_s = schedule.start_s
        for update in outcome.arrivals:
            arrival_s = max(arrival_s, self._add_arrival(epoch, update, requests))
        self._check_arrival_order(epoch, outcome)
        self._apply_discards(epoch, outcome)
        if outcome.applied or epoch.round:
            self._check_step(epoch, outcome)
            self._check_step_time(epoch, arrival_s)
        self._session_times_s[schedule.exchange.sessions["satellite"]] = schedule.deadline_s

    def _add_slice(self, epoch: Epoch, key: Key) -> None:
        """A slice continues the earlier ones, and leaves after the training of its update."""
        schedule, training = epoch.plans[0].schedule, self._trainings.get(key)
        assert schedule.exchange
        first, stop = schedule.exchange.get_update_bounds(key[0])
        subject, hops = f"a slice of the update of satellite {key[0]}", schedule.hops
        if training is None or stop is None or not first == training.sliced_byte_count < stop:
            self._report("contribution-not-sent", epoch, f"{subject} continues no update")
            return
        training.sliced_byte_count = stop
        hops = hops[(hops["kind"] == HopKind.REDUCE) & (hops["source"] == key[0])]
        if (hops["start_s"] < training.end_s - TIME_TOLERANCE_S).any():
            self._report("causality", epoch, f"{subject} leaves before its training ends")

    def _add_arrival(self, epoch: Epoch, update: BufferedUpdate, requests: dict[int, int]) -> float:
        """Append update to the buffer, and return when it has arrived."""
        self._buffer.append(update)
        self._arrival_epochs[update.key] = epoch.number
        subject = f"the update of satellite {update.satellite} from epoch {update.epoch}"
        training, hops = self._trainings.get(update.key), epoch.plans[0].schedule.hops
        hops = hops[(hops["kind"] == HopKind.REDUCE) & (hops["source"] == update.satellite)]
        is_requested = requests.pop(update.satellite, None) == update.epoch and len(hops) == 1
        if training is None or not is_requested:
            self._report("contribution-not-sent", epoch, f"no plan trains and requests {subject}")
            return 0.0
        if training.update is not None:
            self._report("duplicate-contributor", epoch, f"{subject} has arrived before")
        training.update, (hop,) = update, hops
        if hop["start_s"] < training.end_s - TIME_TOLERANCE_S or update.epoch >= epoch.number:
            phrase = f"{subject} leaves at {hop['start_s']} s, before its training ends"
            self._report("causality", epoch, f"{phrase} at {training.end_s} s")
        if update.base_version != (version := self._get_version(training)):
            phrase = f"{subject} started from version {version}, not {update.base_version}"
            self._report("wrong-staleness", epoch, phrase)
        return float(hop["end_s"] + self._light_s.take(hop["contact"], mode="clip"))

    def _check_arrival_order(self, epoch: Epoch, outcome: ExchangeOutcome) -> None:
        """The order decides which updates a step takes, and which of two overlapping ones stays."""
        hops = epoch.plans[0].schedule.hops
        ends_s = dict(hops[hops["kind"] == HopKind.REDUCE][["source", "end_s"]].tolist())
        times_s = [ends_s[item.satellite] for item in outcome.arrivals if item.satellite in ends_s]
        if (np.diff(times_s) < -TIME_TOLERANCE_S).any():
            self._report("wrong-buffer", epoch, "its updates are not in the order of their hops")

    def _get_version(self, training: _Training) -> int:
        return self._log.epochs[training.base_epoch - 1].base.round_count

    def _find_unowned(self, epoch: Epoch, update: BufferedUpdate) -> str:
        if not 0 <= update.satellite < self._log.satellite_count:
            return format_tiles(update.ranges)
        owned = self._ownership.tiles[update.satellite].seek_commit(epoch.base.base_epoch)
        return format_tiles(absent) if (absent := owned.find_absent(update.ranges)) else ""

    def _has_new_term(self, update: BufferedUpdate, epoch: Epoch) -> bool:
        """A term keeps its updates in memory, so only a later term can lose one."""
        log, following = self._log, self._log.plans.get((epoch.number + 1, 0))
        first = log.plans[self._arrival_epochs[update.key], 0].entry_index
        return len(set(log.entry_terms[first : following.entry_index if following else None])) > 1

    def _apply_discards(self, epoch: Epoch, outcome: ExchangeOutcome) -> None:
        """An update may be discarded only for a true reason. _check_step finds omitted discards."""
        reasons, kept, tiles = {row[:2]: row[2] for row in outcome.discards}, [], TileSet()
        for update in self._buffer if reasons else ():
            match reasons.get(update.key):
                case None:
                    kept.append(update)
                    tiles.add(update.ranges)
                    continue
                case "owner":
                    is_justified = bool(self._find_unowned(epoch, update))
                case "buffer":
                    is_justified = bool(tiles.find_present(update.ranges))
                case "lost":
                    is_justified = bool(update.file) and self._has_new_term(update, epoch)
            if not is_justified:
                phrase = f"the update of satellite {update.satellite} is discarded without a cause"
                self._report("wrong-buffer", epoch, phrase)
        self._buffer = kept if reasons else self._buffer
        self._findings.counts["discarded_update_count"] += len(reasons)

    def _count_able_satellites(self, epoch: Epoch) -> int:
        """Count those that are in reach and not silent, and own or will capture an intact tile."""
        count, start_s, rows = self._log.satellite_count, epoch.base.time_s, self._contacts
        rows = rows[(rows["end_s"] > start_s) & (rows["start_s"] < start_s + REACH_S)]
        uplinked = rows["target"][rows["source"] >= count]
        downlinked = rows["source"][rows["target"] >= count]
        is_in_reach = np.isin(np.arange(count), np.intersect1d(uplinked, downlinked))
        is_in_reach |= self._session_times_s >= start_s - REACH_S
        if epoch.base.commit:
            is_in_reach &= ~epoch.base.commit.silent
        is_able = self._covered_counts < self._capture_counts
        for satellite, tiles in enumerate(self._ownership.tiles[:count]):
            owned = tiles.seek_commit(epoch.base.base_epoch).list_ranges()
            is_able[satellite] |= bool(tiles.missing.find_absent(owned))
        return int((is_able & is_in_reach).sum())

    def _check_step(self, epoch: Epoch, outcome: ExchangeOutcome) -> None:
        training, size = self._scenario.training, self._buffer_size
        if 0 < len(outcome.applied) < size and len(outcome.applied) >= self._count_able_satellites(
            epoch
        ):
            size = len(outcome.applied)
        keys, buffered = (
            [row[:2] for row in outcome.applied],
            {item.key: item for item in self._buffer},
        )
        if len(keys) != size or keys != [item.key for item in self._buffer[:size]]:
            phrase = f"the step does not take the first training.buffer_size = {size} updates"
            self._report("wrong-buffer", epoch, phrase)
        self._buffer = [item for item in self._buffer if item.key not in keys]
        tiles, rows = TileSet(), []
        for satellite, number, staleness, weight in outcome.applied:
            subject = f"the update of satellite {satellite} from epoch {number}"
            if (update := buffered.pop((satellite, number), None)) is None:
                phrase = f"{subject} is not in the buffer: it is used up, or has not arrived"
                self._report("duplicate-contributor", epoch, phrase)
                continue
            rows.append((satellite, count_tiles(update.ranges), update.checksum))
            if unowned := self._find_unowned(epoch, update):
                self._report(
                    "trained-unowned-tile", epoch, f"{subject} has another owner's {unowned}"
                )
            if repeated := tiles.find_present(update.ranges):
                self._report(
                    "tile-trained-twice", epoch, f"the step repeats {format_tiles(repeated)}"
                )
            tiles.add(update.ranges)
            expected = epoch.base.round_count - update.base_version
            expected_weight = math.pow(1 + max(expected, 0), -training.staleness_exponent)
            if staleness != expected or not math.isclose(weight, expected_weight):
                phrase = f"{subject} is {expected} steps old and has the weight {expected_weight:g}"
                self._report("wrong-staleness", epoch, f"{phrase}, not {staleness} and {weight:g}")
        if epoch.round is None or epoch.round.contributions.tolist() != rows:
            self._report("update-sum-mismatch", epoch, "the version is not of the step's updates")
        self._findings.counts["contribution_count"] += len(rows)
        share = len(outcome.applied) / self._buffer_size
        self._check_stored_weights(epoch, [row[3] * share for row in outcome.applied])

    def _check_stored_weights(self, epoch: Epoch, weights: list[float]) -> None:
        """The newest version's file holds the arguments of its step."""
        if epoch.number == self._log.head.round_epoch and (
            tensors := self._log.models.load_newest_update()
        ):
            total = convert_tensors_to_update(tensors)
            if not isinstance(total, WeightedSum) or total.weights.tolist() != weights:
                self._report(
                    "wrong-staleness", epoch, "the step applied other weights than the log's"
                )

    def _check_step_time(self, epoch: Epoch, arrival_s: float) -> None:
        """The ground decodes every update, and starts once the last one has arrived."""
        spec, ground, schedule = epoch.spec, self._scenario.ground, epoch.plans[0].schedule
        size, required_s = self._buffer_size, math.inf
        if spec is not None:
            flops = max(spec.server_flops, size * CODEC_FLOPS * spec.value_count)
            ratio = compute_nominal_ratio(self._scenario, self._log)
            required_s = ground.round_overhead_s + ratio * flops / ground.flops
        if (available_s := schedule.deadline_s - arrival_s) < required_s - TIME_TOLERANCE_S:
            phrase = f"it leaves {available_s} s for a step that takes {required_s} s"
            self._report("uncharged-ground-time", epoch, phrase)

    def bound_trainings(self, trainings: RecordArray) -> RecordArray:
        """End a TRAINED row with its epoch, if a later fault may have interrupted it.

        Only an update that has arrived, or a job without faults, shows that none has. The debit
        must cover the whole training in either case.
        """
        if not (self._trainings and self._has_faults):
            return trainings
        trainings = trainings.copy()
        for row in trainings:
            training = self._trainings.get((int(row["satellite"]), int(row["epoch"])))
            if training is not None and training.update is None:
                deadline_s = self._log.epochs[row["epoch"] - 1].plans[0].schedule.deadline_s
                row["end_s"] = min(row["end_s"], deadline_s)
        return trainings

    def check_window(
        self, history: History, traffic: Traffic, trainings: RecordArray, findings: Findings
    ) -> None:
        """Check the sessions and the TRAINED rows of traffic's epochs."""
        epochs = {item.number: item for item in traffic.epochs}
        if not self.is_used:
            return
        sent, recorded = _index_messages(traffic), set[tuple[object, ...]]()
        for row in trainings:
            if (epoch := epochs.get(int(row["epoch"]))) is not None:
                key = int(row["satellite"]), epoch.number
                training, event = self._trainings.get(key), history.read_event(int(row["index"]))
                recorded.add((*key, event.checksum, tuple(event.ranges)))
                self._check_training(epoch, training, row, sent, history, findings)
        for epoch in epochs.values():
            self._check_sessions(epoch, sent, recorded, history, findings)

    def _check_training(
        self,
        epoch: Epoch,
        training: _Training | None,
        row: np.void,
        sent: _Messages,
        history: History,
        findings: Findings,
    ) -> None:
        satellite, exchange = int(row["satellite"]), epoch.plans[0].schedule.exchange
        subject = f"epoch {epoch.number}: satellite {satellite}"
        if (
            not exchange
            or training is None
            or (training.start_s, training.end_s) != (row["start_s"], row["end_s"])
        ):
            findings.add_violation("causality", f"{subject} trained outside a planned interval")
            return
        (session,) = exchange.sessions[exchange.sessions["satellite"] == satellite][:1]
        arrivals_s = sent.get((epoch.number, HopKind.BROADCAST, satellite), {})
        arrival_s = arrivals_s.get(session["stop_byte"] - session["first_byte"], math.inf)
        if arrival_s > training.start_s + TIME_TOLERANCE_S:
            is_in_gap = arrival_s == math.inf and history.has_gap(None, epoch.number)
            message = f"{subject} trained before the last slice of its model had arrived"
            findings.add_missing_evidence("causality", message, is_in_gap)
        spec, version = self._log.epochs[training.base_epoch - 1].spec, self._get_version(training)
        if spec is None or (row["model_version"], row["model_hash"]) != (
            version,
            spec.broadcast_hash,
        ):
            message = f"{subject} did not train from the broadcast of epoch {training.base_epoch}"
            findings.add_violation("wrong-base-model", message)

    def _check_sessions(
        self,
        epoch: Epoch,
        sent: _Messages,
        recorded: set[tuple[object, ...]],
        history: History,
        findings: Findings,
    ) -> None:
        """Whatever the log takes as delivered or trained has its event."""
        number, exchange = epoch.number, epoch.plans[0].schedule.exchange
        outcome = (epoch.commit.exchange if epoch.commit else None) or ExchangeOutcome()
        min_byte_counts = {
            item.satellite: self._log.epochs[arrived.base_epoch - 1].count_update_bytes()
            - arrived.sliced_byte_count
            for item in outcome.arrivals
            if (arrived := self._trainings.get(item.key))
        }
        for satellite, first, stop in exchange.update_slices if exchange else ():
            if stop is not None and satellite in dict(outcome.slice_files):
                min_byte_counts[satellite] = stop - first
        for satellite, _, first, stop, _, _ in exchange.sessions.tolist() if exchange else ():
            subject, has_gap = (
                f"epoch {number}: satellite {satellite}",
                history.has_gap(satellite, number),
            )
            has_report = epoch.commit is not None and epoch.commit.reported[satellite]
            slices, updates = (
                sent.get((number, kind, satellite), {}) if has_report else {}
                for kind in (HopKind.BROADCAST, HopKind.REDUCE)
            )
            if satellite in outcome.confirmed and stop - first not in slices:
                message = f"{subject} confirms a slice of {stop - first} bytes that was not sent"
                findings.add_missing_evidence("causality", message, history.has_gap(None, number))
            if max(updates, default=0) < min_byte_counts.get(satellite, 0):
                message = (
                    f"{subject} has an update or a slice in the log, but no message carried it"
                )
                findings.add_missing_evidence("contribution-not-sent", message, has_gap)
            training = self._trainings.get((satellite, number))
            update = training.update if training else None
            if update and (*update.key, update.checksum, tuple(update.ranges)) not in recorded:
                message = (
                    f"{subject} has no Trained event with the tiles and checksum of its update"
                )
                findings.add_missing_evidence("contribution-not-trained", message, has_gap)
