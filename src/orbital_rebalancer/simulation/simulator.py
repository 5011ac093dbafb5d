"""One seeded run: a phase of faults, then a phase in which the cluster must recover."""

from collections import Counter
from collections.abc import Hashable
from dataclasses import replace
from functools import partial
from random import Random
from typing import cast

import msgspec

from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.random_faults import draw_faults
from orbital_rebalancer.protocol.effects import (
    AdvanceClock,
    AttemptConditions,
    BeginAttempt,
    FaultTimeline,
)
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.protocol.messages import (
    Conflict,
    DeliveryFailure,
    NodeDown,
    Tag,
    TickDone,
)
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.history import (
    DiskDamaged,
    EpochStarted,
    HistoryEvent,
    HostStarted,
    HostStopped,
)
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.records.store import get_segment_name
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.simulation.jobs import (
    FIRST_EXTENDED_SEED,
    JOB_COUNT,
    OverestimatingPlanner,
    build_small_job,
    get_job_index,
    render_initial_segments,
)
from orbital_rebalancer.simulation.memory_tensors import MemoryTensors
from orbital_rebalancer.simulation.network import Network
from orbital_rebalancer.simulation.nodes import (
    SimulatedCoordinator,
    SimulatedCrashError,
    SimulatedNode,
    SimulatedSatellite,
)
from orbital_rebalancer.simulation.recovery import RecoveryMonitor
from orbital_rebalancer.simulation.tile_locator import TileLocator
from orbital_rebalancer.storage.memory_log import MemoryLog

FAULT_EPOCH_COUNT = 8
FAULT_STEP_COUNT = 4000
"""Faults end after this many epochs or steps, whichever comes first."""
MAX_STEP_COUNT = 50_000

FAULT_RATES = {
    "crash": 0.002,  # per effect and per disk operation
    "leader_crash": 0.005,  # per effect
    "duplicate": 0.05,  # per message
    "pause": 0.002,  # this and the next four: per step
    "leader_pause": 0.001,
    "reset": 0.005,
    "partition": 0.002,
    "crash_all": 0.0003,
    "power_loss": 0.6,  # this and the next three: per crash
    "wipe_disk": 0.1,
    "stale_disk": 0.15,
    "corrupt_disk": 0.1,
    "full_disk": 0.03,  # per satellite and attempt
    "sync_error": 0.01,  # per sync
    "read_error": 0.0005,  # this and the next: per read
    "bit_rot": 0.001,
    "energy_overestimate": 0.3,  # per epoch
}
"""Each seed scales each rate by a factor of its own, which may be 0."""
EXTENDED_FAULT_RATES = FAULT_RATES | {
    "wipe_live_disk": 0.0003,  # this and the next: per step
    "stale_live_disk": 0.0005,
    "scheduled": 0.15,  # per attempt
    "launcher_crash": 0.5,  # per crash_all
}

MAX_OUTAGE_S = 30.0
PIECE_BYTE_COUNTS = (2**18, 2**12)
"""With the second, a tensor takes several messages on each hop."""


class Simulation:
    """Fails with AssertionError on a deadlock, or if the cluster does not recover."""

    idle_copy_probability = 0.1
    """Of copying a disk for stale_disk at a boundary without a plan."""

    def __init__(
        self, seed: int, job: Job | None = None, rates: dict[str, float] | None = None
    ) -> None:
        self.rng = Random(seed)
        self.fault_counts: Counter[str] = Counter()
        self.repair_s = 0.0
        """The boundary that has ended the last fault without a FaultInjected event."""
        self._repaired_fault_count = 0
        self.job = self._adapt_job(job or build_small_job(get_job_index(seed)))
        self._has_long_transfers = get_job_index(seed) >= JOB_COUNT
        self.network = Network(self.rng)
        self.log = MemoryLog()
        self.tensors = MemoryTensors()
        rates = rates or (FAULT_RATES if seed < FIRST_EXTENDED_SEED else EXTENDED_FAULT_RATES)
        self._rates = {kind: rate * self.rng.choice([0, 0.3, 1, 3]) for kind, rate in rates.items()}
        self._cut_links: set[tuple[int, int]] = set()
        self._links: dict[tuple[int, int], None] = {}
        """The established connections, as an ordered set."""
        self._piece_byte_count = PIECE_BYTE_COUNTS[seed // JOB_COUNT % len(PIECE_BYTE_COUNTS)]
        self._announced_term = 0
        self._monitor: RecoveryMonitor | None = None
        self._outages_s: dict[int, float] = {}
        self._begun_plans: set[tuple[int, int]] = set()
        self._scheduled_faults: dict[Tag, list[Fault]] = {}
        self.has_barrier = self._rates.get("scheduled", 0) > 0
        epochs = range(1, FAULT_EPOCH_COUNT + 1)
        self._planner = OverestimatingPlanner(
            self._build_planner(),
            [epoch for epoch in epochs if self.draw_fault("energy_overestimate")],
        )
        segments, checksum_sums = render_initial_segments(self.job)
        self.tile_locator = TileLocator(self.job, segments)
        count = self.job.world.satellite_count
        self.events: list[HistoryEvent] = [HostStarted(FORMAT_VERSION, 0, 0, count, checksum_sums)]
        self.satellites = [SimulatedSatellite(self, index) for index in range(count)]
        self.coordinators: list[SimulatedCoordinator] = []
        for node, segment in zip(self.satellites, segments, strict=True):
            node.disk.replace_files({get_segment_name(0): segment})

    def _adapt_job(self, job: Job) -> Job:
        return job

    def _build_planner(self) -> EpochPlanner:
        return self.job.planner

    def run(self) -> None:
        """Run until the faults are over and the cluster has recovered."""
        try:
            self._run_steps()
        finally:
            self.events.append(HostStopped())

    def _run_steps(self) -> None:
        self._elect_leader()
        for node in self.satellites:
            node.start()
        for step in range(MAX_STEP_COUNT):
            if self._update_phase(step):
                return
            self._inject_step_faults()
            assert self.network.deliver_next(self._is_blocked), f"deadlock at {step=}"
        raise AssertionError(f"livelock: more than {MAX_STEP_COUNT} steps")

    def _update_phase(self, step: int) -> bool:
        """End the faults when that is due, and return whether the cluster has recovered."""
        committed = self.coordinators[-1].leader.committed
        if committed.epoch >= FAULT_EPOCH_COUNT or step >= FAULT_STEP_COUNT:
            self._rates.clear()
        if self._monitor is None and committed.epoch > FAULT_EPOCH_COUNT:
            self._monitor = RecoveryMonitor(self.job.world, committed, self._has_long_transfers)
        return self._monitor is not None and self._monitor.has_recovered(committed)

    def record_event(self, event: HistoryEvent) -> None:
        """Append a node's event to the history."""
        self.events.append(event)

    def handle_finish(self, finish: Finish) -> None:
        raise AssertionError(f"the job ended: {finish.reason}")

    def draw_fault(self, kind: str) -> bool:
        """Return whether a fault of kind strikes now."""
        is_drawn = self.rng.random() < self._rates.get(kind, 0.0)
        self.fault_counts[kind] += is_drawn
        return is_drawn

    def build_leader_config(self, slot: int) -> LeaderConfig:
        """The wall clock stands still, so that a seed gives the same log byte for byte."""
        config = self.job.build_leader_config(slot)
        model = replace(config.model, piece_byte_count=self._piece_byte_count)
        return replace(config, model=model, planner=self._planner, read_clock_s=lambda: 0.0)

    def _get_node(self, endpoint: int) -> SimulatedSatellite | SimulatedCoordinator:
        count = len(self.satellites)
        return (
            self.satellites[endpoint] if endpoint < count else self.coordinators[endpoint - count]
        )

    def _is_blocked(self, channel: Hashable) -> bool:
        return self._get_node(cast(tuple[object, int], channel)[1]).is_paused

    def _elect_leader(self) -> None:
        self.coordinators.append(SimulatedCoordinator(self, len(self.coordinators)))

    def send_frame(self, source: int, target: int, frame: bytes) -> None:
        """Carry frame, lose it, or deliver it again at any later time."""
        receiver = self._get_node(target)
        if not receiver.is_alive or (source, target) in self._cut_links:
            self._reset_link(source, target)
            return
        self._links[source, target] = None
        receiver.post_call(source, partial(receiver.receive_frame, frame))
        if self.draw_fault("duplicate"):
            channel = ("duplicate", self.fault_counts["duplicate"])
            receiver.post_call(channel, partial(receiver.receive_frame, frame))

    def _reset_link(self, source: int, target: int) -> None:
        self._links.pop((source, target), None)
        self.network.drop_tail((source, target), keeps_prefix=True)
        sender = self._get_node(source)
        sender.post_call("failure", partial(sender.handle_link_failure, target))

    def notify_coordinators(
        self, notification: DeliveryFailure | Conflict | NodeDown | TickDone
    ) -> None:
        """Send notification to every coordinator, deposed ones too."""
        for coordinator in self.coordinators:
            coordinator.post_notification(notification)

    def crash_node(self, node: SimulatedNode) -> None:
        """End the process of node, and perhaps damage its disk."""
        node.is_alive = node.is_paused = False
        for channel in self.network.list_channels():
            if cast(tuple[object, int], channel)[1] == node.endpoint:
                self.network.drop_tail(channel, keeps_prefix=False)
        for source, target in list(self._links):
            if node.endpoint in (source, target):
                self._reset_link(source, target)
        if isinstance(node, SimulatedSatellite):
            self.notify_coordinators(NodeDown([node.endpoint]))
            self._damage_disk(node)
        elif node is self.coordinators[-1]:
            self._elect_leader()

    def _damage_disk(self, node: SimulatedSatellite) -> None:
        if self.draw_fault("power_loss"):
            node.disk.lose_power()
        if self.draw_fault(kind := "wipe_disk"):
            node.disk.replace_files({})
        elif node.old_copies and self.draw_fault(kind := "stale_disk"):
            node.disk.replace_files(self.rng.choice(node.old_copies))
        elif self.draw_fault(kind := "corrupt_disk"):
            node.disk.corrupt_files()
        else:
            return
        self.events.append(DiskDamaged(node.endpoint, kind))

    def build_gate(self, tag: Tag, satellite: int | None) -> FaultGate:
        """Return the scheduled faults of the attempt tag, for satellite or the leader."""
        return FaultGate(self._scheduled_faults.get(tag, ()), satellite, len(self.satellites))

    def build_timeline(self) -> FaultTimeline:
        """See FaultSchedule. Here each scheduled fault ends with its attempt."""
        return FaultTimeline()

    def is_obsolete(self, tag: Tag) -> bool:
        """Whether a satellite's process discards the events of the attempt tag."""
        return False

    def find_down_satellites(self) -> set[int]:
        return {node.endpoint for node in self.satellites if node.is_paused or not node.is_alive}

    def _draw_scheduled_faults(self, effect: BeginAttempt) -> list[Fault]:
        """Return faults that a gate applies in mission time, as on the cluster, for one attempt."""
        scenario, kinds = self.job.scenario, ("pause", "partition", "link_drop")
        settings = msgspec.structs.replace(scenario.faults, random_per_epoch=2, random_kinds=kinds)
        scenario = msgspec.structs.replace(scenario, seed=self.rng.getrandbits(32), faults=settings)
        return list(draw_faults(scenario, effect.plan, len(self.satellites)).values())

    def _arm_faults(self, effect: BeginAttempt | AdvanceClock) -> set[int]:
        """Return the satellites that scheduled faults keep down."""
        if isinstance(effect, BeginAttempt) and self.draw_fault("scheduled"):
            self._scheduled_faults[effect.tag] = self._draw_scheduled_faults(effect)
        return set()

    def begin_attempt(self, effect: BeginAttempt | AdvanceClock) -> AttemptConditions:
        """End some faults, as launchers do at a boundary."""
        tag = effect.tag
        is_repeat = tag[1:] in self._begun_plans
        if is_repeat and tag.term < self._announced_term:
            raise SimulatedCrashError  # a launcher lets one term execute a plan
        self._begun_plans.add(tag[1:])
        stopped_satellites = self._arm_faults(effect)
        if tag.term > self._announced_term > 0:
            self._outages_s[tag.epoch] = self.rng.choice([0, self.rng.uniform(0, MAX_OUTAGE_S)])
        if tag.term >= self._announced_term:
            self._announced_term = tag.term
            self.events.append(EpochStarted(tag.term, tag.epoch))
        is_down = self.find_down_satellites() - stopped_satellites
        if is_down or self._cut_links or self.fault_counts.total() > self._repaired_fault_count:
            self.repair_s = max(self.repair_s, effect.interval_s[0])
        self._repaired_fault_count = self.fault_counts.total()
        if not self._rates or self.rng.random() < 0.4:
            self._cut_links.clear()
        for node in self.satellites:
            if isinstance(effect, BeginAttempt) or self.rng.random() < self.idle_copy_probability:
                node.old_copies.append(node.disk.copy_files())
            node.is_disk_full = self.draw_fault("full_disk")
            if node.endpoint in stopped_satellites:
                continue
            if not self._rates or self.rng.random() < 0.6:
                node.is_paused = False
                if not node.is_alive:
                    node.start()
        for other in self.coordinators:
            other.is_paused &= self.rng.random() < 0.5
        return AttemptConditions(self._outages_s.get(tag.epoch, 0.0), is_repeat)

    def _inject_step_faults(self) -> None:
        if self.draw_fault("pause") and (node := self.rng.choice(self.satellites)).is_alive:
            node.is_paused = True
            self.notify_coordinators(NodeDown([node.endpoint]))
        for kind in filter(self.draw_fault, ("wipe_live_disk", "stale_live_disk")):
            node = self.rng.choice(self.satellites)
            is_stale = kind == "stale_live_disk" and node.old_copies
            self.events.append(DiskDamaged(node.endpoint, kind))
            node.disk.replace_files(self.rng.choice(node.old_copies) if is_stale else {})
        if self.draw_fault("leader_pause"):
            # A deposed leader may also keep running beside its successor.
            self.coordinators[-1].is_paused = self.rng.random() < 0.5
            self._elect_leader()
        if self.draw_fault("crash_all"):
            for running in [
                node for node in (*self.satellites, *self.coordinators) if node.is_alive
            ]:
                self.crash_node(running)
            if self.draw_fault("launcher_crash"):  # the open epoch is rewound
                count = len(self.satellites)
                self.events += [HostStopped(), HostStarted(FORMAT_VERSION, 0, 0, count, None)]
                self._begun_plans.clear()
        if self._links and self.draw_fault("reset"):
            self._reset_link(*self.rng.choice(list(self._links)))
        if self.draw_fault("partition"):
            endpoints = range(len(self.satellites) + len(self.coordinators))
            side = self.rng.sample(endpoints, self.rng.randint(1, len(endpoints) - 1))
            cuts = {
                (source, target) for source in side for target in endpoints if target not in side
            }
            self._cut_links |= cuts  # one-way: the other side can still send
            for link in [link for link in self._links if link in cuts]:
                self._reset_link(*link)
