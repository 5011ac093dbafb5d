"""Everything that the processes of a run share, and the configuration of each."""

import math
import struct
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from pathlib import Path

import numpy as np
from msgspec import UNSET

from orbital_rebalancer.base.arrays import Float32Array, IntArray, Ranges
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.true_rates import TrueRates
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.execution.bursts import BitFlips, LinkBursts, SatelliteOutages
from orbital_rebalancer.execution.fault_gate import FaultGate, TrueWorld
from orbital_rebalancer.execution.fault_schedule import FaultCheckpoint, FaultSchedule
from orbital_rebalancer.execution.random_faults import list_attempt_faults
from orbital_rebalancer.execution.throttle import count_finished_samples
from orbital_rebalancer.planning.leadership.bundle_routing import find_ground_end_s, route_bundle
from orbital_rebalancer.planning.restoration_planner import RestorationPlanner
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.protocol.leading.model_server import ModelConfig
from orbital_rebalancer.protocol.plan_parts import Hop
from orbital_rebalancer.protocol.satellite.capture import BLINDING_FAULT_KINDS, Camera, CaptureLog
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteConfig
from orbital_rebalancer.protocol.state.ownership import compute_initial_ranges
from orbital_rebalancer.records.arrays import CONTACT, LOOPBACK_CONTACT
from orbital_rebalancer.records.captures import CaptureRecord
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.history import FaultInjected, HistoryEvent
from orbital_rebalancer.records.log import Genesis, get_stopping_limits
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.references import build_references
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.records.tensor_files import TensorFiles, is_intact
from orbital_rebalancer.records.tiles import compute_class_offsets
from orbital_rebalancer.scenario.faults import DAMAGING_FAULT_KINDS, Fault
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.disk import Disk
from orbital_rebalancer.storage.tile_store import TileStore
from orbital_rebalancer.training.cost import RoundCost, compute_round_cost
from orbital_rebalancer.training.models.export import encode_model
from orbital_rebalancer.training.trainer import Trainer

_TIME_TOLERANCE_S = 1e-6
_CONTACT_ROW = struct.Struct("<2i4d")


@dataclass(frozen=True)
class Job:
    """A loaded scenario. The launcher builds it once, before it forks."""

    job_id: str
    scenario: Scenario
    world: World
    dataset: Dataset
    initial_counts: IntArray
    trainer: Trainer
    planner: EpochPlanner
    faults: list[Fault]
    run_id: str = ""
    origin_counts: IntArray | None = None
    """That of TileArchive. The policy `free` balances these tiles before the job starts."""
    has_tile_references: bool = True
    """False if the job began before format version 8, and so stores all tiles as records."""
    list_intact_tiles: Callable[[int, Path], Ranges] | None = None
    """Verifies a satellite's store in a directory. It is set if the ground has no archive."""
    stale_releases: Ranges = field(default_factory=list)
    """The tiles with a second copy that this host's satellites have lost during a stop."""
    library_versions: dict[str, str] = field(default_factory=dict)
    """On one of several hosts, of the packages that are loaded or that the user's code imports."""
    _energy_models: dict[int, EnergyModel] = field(default_factory=dict, init=False)

    @cached_property
    def archive(self) -> TileArchive:
        return TileArchive(
            self.dataset, self._id_counts, self.scenario, self.world, self.origin_counts
        )

    @property
    def _id_counts(self) -> IntArray:
        return self.dataset.captures.label_counts if self.dataset.captures else self.initial_counts

    @cached_property
    def initial_ranges(self) -> list[Ranges]:
        if self.dataset.captures is None:
            return compute_initial_ranges(self.initial_counts)
        ranges: list[Ranges] = [[] for _ in self.initial_counts]
        for satellite, first, stop in self._onboard_ranges:
            ranges[satellite].append((first, stop))
        return ranges

    @cached_property
    def _onboard_ranges(self) -> tuple[tuple[int, int, int], ...]:
        return self.dataset.captures.list_initial_ranges() if self.dataset.captures else ()

    @cached_property
    def _min_rate_bps(self) -> float:
        if (rows := self.world.tables.topology.contact_rows) is not None:
            return float(rows["rate_bps"].min(initial=np.inf))
        links, ground = self.scenario.links, self.scenario.ground
        return min(links.min_rate_bps, ground.rate_bps, self.world.uplink_rate_bps)

    @cached_property
    def class_offsets(self) -> list[int]:
        return list(map(int, compute_class_offsets(self._id_counts)))

    @cached_property
    def role_faults(self) -> dict[int, Fault]:
        return {index: fault for index, fault in enumerate(self.faults) if fault.roles}

    def build_tile_store(
        self,
        disk: Disk,
        satellite: int,
        record_event: Callable[[HistoryEvent], None],
        reports_damage: bool = False,
    ) -> TileStore:
        """Return a store that has yet to recover."""
        render_tiles = self.archive.render_tiles if self.has_tile_references else None
        byte_count = self.dataset.spec.record_byte_count
        return TileStore(disk, satellite, byte_count, record_event, reports_damage, render_tiles)

    def build_initial_gauge(self, satellite: int) -> Gauge:
        return Gauge(0.0, float(self.world.energy.initial_wh[satellite]))

    @cached_property
    def has_faults(self) -> bool:
        return bool(self.faults) or self.scenario.faults.has_seeded_faults

    @cached_property
    def disk_faults_end_s(self) -> float | None:
        """No scheduled or random fault damages a disk later. None if none ever does."""
        settings = self.scenario.faults
        faults = [fault for fault in self.faults if fault.kind in DAMAGING_FAULT_KINDS]
        is_random = settings.random_per_epoch or settings.random_per_hour
        is_random = is_random and not {*settings.random_kinds}.isdisjoint(DAMAGING_FAULT_KINDS)
        if is_random or any(fault.roles for fault in faults):  # a role's fault waits for a plan
            return math.inf
        return max((fault.end_s for fault in faults), default=None)

    @cached_property
    def true_world(self) -> TrueWorld:
        scenario, count = self.scenario, self.world.satellite_count
        bursts = LinkBursts(scenario, count) if scenario.faults.has_link_bursts else None
        rates, contacts = TrueRates(self.faults, count), self.world.contacts
        return TrueWorld(
            bursts, BitFlips(scenario), rates, lambda index: contacts.get_row(index).tobytes()
        )

    def build_gate(
        self,
        armed_faults: Iterable[Fault],
        satellite: int | None,
        read_contact: Callable[[int], bytes] | None = None,
    ) -> FaultGate:
        """Return the gate of satellite or, if that is None, of the coordinator.

        A process that does not generate the contact plan passes read_contact.
        """
        world = self.true_world
        world = world._replace(read_contact=read_contact) if read_contact else world
        return FaultGate(armed_faults, satellite, self.world.satellite_count, world)

    def build_fault_schedule(
        self, satellites: range, checkpoint: FaultCheckpoint | None
    ) -> FaultSchedule:
        scenario, outages = self.scenario, None
        if scenario.faults.satellite_outage_share:
            outages = SatelliteOutages(scenario, self.world.satellite_count)
        horizon_s = scenario.training.horizon_s
        return FaultSchedule(self.faults, satellites, checkpoint, horizon_s, outages)

    def list_camera_faults(self, begun: Iterable[FaultInjected]) -> list[tuple[int, Fault]]:
        """Return (node, fault) for each target of begun that may miss captures."""
        return [
            (target, Fault(event.time_s, event.kind, (), False, event.duration_s))
            for event in (begun if self.dataset.captures else ())
            for target in (event.targets if event.kind in BLINDING_FAULT_KINDS else ())
        ]

    def get_energy_model(self, satellite: int) -> EnergyModel:
        """Return the model of satellite alone, which is built once."""
        if satellite not in self._energy_models:
            factors = self.true_world.rates.get_income(satellite)
            self._energy_models[satellite] = self.world.energy.select(satellite, factors)
        return self._energy_models[satellite]

    def build_world_record(self) -> WorldRecord:
        """Return the physical values that a checker needs."""
        values = {**vars(self.world.energy), **vars(self.world), "format_version": FORMAT_VERSION}
        values["captures"] = UNSET
        if schedule := self.dataset.captures:
            tile_ids = np.arange(len(schedule.times_s))
            digests = self.archive.build_digest_function(len(tile_ids))(tile_ids)
            values["captures"] = CaptureRecord(schedule, build_references(tile_ids, digests))
        return WorldRecord(**{name: values[name] for name in WorldRecord.__struct_fields__})

    def build_satellite_config(
        self,
        satellite: int,
        read_contact: Callable[[int], bytes],
        read_faults: Callable[[], Iterable[Fault]] = list,
        capture_log: CaptureLog | None = None,
    ) -> SatelliteConfig:
        """read_contact returns the CONTACT row with an index, or b"" if there is none.

        read_faults returns the satellite's results of list_camera_faults so far.
        """
        camera = None
        if captures := self.dataset.captures:
            render_tiles = self.archive.render_tiles
            camera = Camera(captures, satellite, render_tiles, read_faults, capture_log)

        def is_link_open(hop: Hop) -> bool:
            if hop.contact == LOOPBACK_CONTACT:
                return hop.target == self.world.satellite_count
            row = read_contact(hop.contact)
            if len(row) != CONTACT.itemsize:
                return False
            source, target, start_s, end_s, rate_bps, _ = _CONTACT_ROW.unpack(row)
            return bool(
                (source, target) == (hop.source, hop.target)
                and start_s - _TIME_TOLERANCE_S <= hop.start_s
                and hop.end_s <= end_s + _TIME_TOLERANCE_S
                and hop.bits / rate_bps <= hop.end_s - hop.start_s + _TIME_TOLERANCE_S
            )

        config = SatelliteConfig(
            satellite=satellite,
            seed=self.scenario.seed,
            class_offsets=self.class_offsets,
            initial_ranges=self.initial_ranges[satellite],
            record_byte_count=self.dataset.spec.record_byte_count,
            max_tile_count=self.world.storage_bytes[satellite] / self.scenario.data.tile_bytes,
            tile_bits=8 * self.scenario.data.tile_bytes,
            energy=self.get_energy_model(satellite),
            model=self.trainer.model,
            model_hop_s=8 * self.scenario.training.model_bytes / self._min_rate_bps,
            has_archive=self.scenario.ground.archive,
            is_asynchronous=self.scenario.training.is_asynchronous,
            is_link_open=is_link_open,
            camera=camera,
        )
        if (factors := self.true_world.rates.get_processor(satellite)) is None:
            return config
        speed = float(self.world.tiles_per_s[satellite])
        return replace(
            config,
            count_finished_samples=partial(
                count_finished_samples, factors, speed, self._compute_cost
            ),
        )

    def _compute_cost(self, recipe: Recipe) -> RoundCost:
        layout = self.trainer.model.layout
        return compute_round_cost(recipe, layout, self.scenario, self.world.median_tiles_per_s)

    def build_restoration_planner(self, target_s: float | None) -> EpochPlanner:
        return RestorationPlanner(self.scenario, self.world, target_s)

    def export_model(self, parameters: Float32Array, logged_name: str | None = None) -> bytes:
        """Return the model file of parameters.

        logged_name is TensorFiles.model of a committed version, whose file has no split records
        up to format version 3.
        """
        tensors, data = self.trainer.export_tensors(parameters), self.scenario.data
        model_name, spec = self.scenario.training.model, self.dataset.spec
        has_default_split = data.has_custom_tiles and not data.split_by_tile
        encode_file = partial(encode_model, tensors, model_name, spec, has_default_split)
        content = encode_file(self.dataset.split_records, bool(self.trainer.has_unknown_split))
        if logged_name is None or is_intact(logged_name, content):
            return content
        return encode_file()

    @cached_property
    def role_config(self) -> LeaderConfig:
        """With which a satellite relays parcels, stands by and leads."""
        return self.build_leader_config(0)

    def build_leader_config(self, slot: int, spill_directory: Path | None = None) -> LeaderConfig:
        """Return the configuration of the coordinator in slot."""
        genesis = Genesis(
            format_version=FORMAT_VERSION,
            job_id=self.job_id,
            node_names=self.world.node_names,
            class_names=self.dataset.spec.class_names,
            initial_counts=self.initial_counts,
            record_byte_count=self.dataset.spec.record_byte_count,
            parameter_count=self.trainer.parameter_count,
            files=TensorFiles(),
            levels_wh=self.world.energy.initial_wh,
            has_archive=self.scenario.ground.archive,
            run_id=self.run_id,
            class_offsets=tuple(self.class_offsets) if self.dataset.captures else UNSET,
            initial_ranges=self._onboard_ranges or UNSET,
            limits=get_stopping_limits(self.scenario.training),
        )
        validation = self.dataset.validation
        return LeaderConfig(
            scenario=self.scenario,
            genesis=genesis,
            model=ModelConfig(
                self.trainer.model.layout,
                partial(self.trainer.initialize, self.scenario.seed),
                self.export_model,
                self.world.median_tiles_per_s,
            ),
            trained_model=self.trainer.model,
            slot=slot,
            spill_directory=spill_directory,
            energy=self.world.energy,
            planner=self.planner,
            build_restoration_planner=self.build_restoration_planner,
            evaluate=lambda model: self.trainer.evaluate(
                model, validation.tiles, validation.labels
            ),
            read_archive=self.archive.render_records,
            read_clock_s=time.perf_counter,
            route_bundle=partial(route_bundle, self.world),
            read_contact=self.world.contacts.get_row,
            get_link_factors=self.true_world.rates.get_link,
            downlink_end_s=find_ground_end_s(self.world, is_uplink=False),
            disk_faults_end_s=self.disk_faults_end_s,
            scheduled_faults=self.faults,
            list_attempt_faults=partial(list_attempt_faults, self),
        )
