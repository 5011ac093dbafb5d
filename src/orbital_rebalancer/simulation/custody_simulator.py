"""Seeded runs without a ground archive, in which tiles are lost on both sides of their handoffs."""

from collections import defaultdict

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.chain import decode_entry
from orbital_rebalancer.records.facts import Fact
from orbital_rebalancer.records.history import (
    Debited,
    Deleted,
    DiskDamaged,
    HistoryEvent,
    ReceiptIssued,
    Recovered,
    Sent,
    Stored,
)
from orbital_rebalancer.records.log import ChainRecord, Commit, Delivery, Genesis, Plan
from orbital_rebalancer.simulation.nodes import SimulatedSatellite
from orbital_rebalancer.simulation.orbit_jobs import ORBIT_OVERRIDES, RotatingPlanner
from orbital_rebalancer.simulation.orbit_simulator import OrbitSimulation

FIRST_CUSTODY_SEED = 5_000_000
CUSTODY_FAULT_RATES = {
    "sender_wipe": 0.03,  # all four: per segment that a receiver syncs
    "receiver_wipe": 0.03,
    "sender_corruption": 0.1,
    "receiver_corruption": 0.1,
}
MAX_DELAY_STEP_COUNT = 600
"""A fault follows its segment by up to this many steps, which cover the handoff and the release."""

_VARIANTS = [
    (index, is_led_by_ground)
    for index, overrides in enumerate(ORBIT_OVERRIDES)
    for is_led_by_ground in (False, True)
    if "ground.archive" in overrides and not (is_led_by_ground and "ground.rate_bps" in overrides)
]
"""The jobs without an archive. The ground cannot lead over slow ground links."""


class CustodySimulation(OrbitSimulation):
    """The faults of OrbitSimulation, and further ones that aim at the tiles of a handoff.

    It compares each deletion with the disks' bytes, of which `check` knows nothing: another
    satellite's last report on the deleting plan's fork must rest on an intact copy.
    """

    def __init__(self, seed: int) -> None:
        job_index, self._is_led_by_ground = _VARIANTS[seed % len(_VARIANTS)]
        super().__init__(seed * len(ORBIT_OVERRIDES) + job_index)
        self._rates |= CUSTODY_FAULT_RATES
        self._step = 0
        self._due_faults: dict[int, list[tuple[str, Stored]]] = defaultdict(list)
        self._debited_epochs: dict[int, int] = {}
        self._intact_ids: dict[tuple[int, int], set[int]] = defaultdict(set)
        """By (satellite, epoch), the tiles on its disk when it began the plan or gave a receipt."""
        self._recovered_ids: dict[tuple[int, int], set[int]] = {}
        """By (satellite, epoch), the intact tiles of its last recovery after the debit.

        They join _intact_ids only if they are still on the disk when it sends its report.
        """
        self._corrupt_ids: dict[int, set[int]] = defaultdict(set)
        """By satellite, the corrupt tiles that it has not noticed."""
        self._deletions: list[tuple[int, int, Ranges]] = []
        """(satellite, epoch of the plan, tiles)"""

    def _build_planner(self) -> EpochPlanner:
        self._rotating_planner = RotatingPlanner(self._job_index, self.rng, self._is_led_by_ground)
        return self._rotating_planner

    def run(self) -> None:
        super().run()
        self.events[-1:-1] = [
            DiskDamaged(satellite, "bit_rot") for satellite, ids in self._corrupt_ids.items() if ids
        ]
        links: dict[bytes, ChainRecord] = {
            digest: record
            for record, digest in (decode_entry(entry.payload) for entry in self.log.read_entries())
            if not isinstance(record, Delivery | Fact)
        }
        plans = {link.epoch: link for link in links.values() if isinstance(link, Plan)}
        for satellite, epoch, ranges in self._deletions:
            tile_ids = _collect_ids(ranges)
            for holder, report_epoch in _find_last_reports(links, plans[epoch]).items():
                if holder != satellite:
                    tile_ids -= self._intact_ids[holder, report_epoch]
            assert not tile_ids, (
                f"epoch {epoch}: satellite {satellite} deleted the last copy of {sorted(tile_ids)}"
            )

    def record_event(self, event: HistoryEvent) -> None:
        if isinstance(event, Recovered) and (corrupt_ids := self._corrupt_ids[event.satellite]):
            noticed_ids = corrupt_ids - _collect_ids(event.ranges)
            corrupt_ids -= noticed_ids
            if noticed_ids:  # for `check`, a fault explains only the recovery that follows it
                self.events.append(DiskDamaged(event.satellite, "bit_rot"))
        super().record_event(event)
        if isinstance(event, Debited | ReceiptIssued):
            self._debited_epochs[event.satellite] = event.epoch
            self._intact_ids[event.satellite, event.epoch] |= self._read_ids(event.satellite)
        elif isinstance(event, Recovered):
            key = event.satellite, self._debited_epochs.get(event.satellite, 0)
            self._recovered_ids[key] = self._read_ids(event.satellite) & _collect_ids(event.ranges)
        elif isinstance(event, Sent) and event.kind == HopKind.REDUCE and not event.plan_age:
            key = event.source, event.epoch
            if key in self._recovered_ids:
                self._intact_ids[key] |= self._read_ids(event.source) & self._recovered_ids[key]
        elif isinstance(event, Deleted):
            epoch = self._debited_epochs[event.satellite]
            self._deletions.append((event.satellite, epoch, event.ranges))
        elif isinstance(event, Stored):
            for kind in filter(self.draw_fault, CUSTODY_FAULT_RATES):
                delay = 1 + int(MAX_DELAY_STEP_COUNT * self.rng.random() ** 2)
                self._due_faults[self._step + delay].append((kind, event))

    def _read_ids(self, satellite: int) -> set[int]:
        return {copy[0] for copy in self._locate_copies(self.satellites[satellite])}

    def _locate_copies(self, node: SimulatedSatellite) -> list[tuple[int, str, int]]:
        """Return (tile id, file name, position) of each intact tile, whatever the index says."""
        return [
            (tile_id, name, position)
            for name, data in node.disk.copy_files().items()
            if name.endswith(".tiles")
            for tile_id, position in self.tile_locator.locate_tiles(name, data)
        ]

    def _inject_step_faults(self) -> None:
        super()._inject_step_faults()
        self._step += 1
        for kind, event in self._due_faults.pop(self._step, []) if self._rates else ():
            tile_ids, is_receiver = _collect_ids(event.ranges), kind.startswith("receiver")
            for node in self.satellites:
                if (node.endpoint == event.satellite) == is_receiver:
                    self._damage_copies(node, tile_ids, kind.endswith("wipe"))

    def _damage_copies(self, node: SimulatedSatellite, tile_ids: set[int], is_wipe: bool) -> None:
        """The process runs on. It notices a corrupt tile only when it reads that tile."""
        copies = [copy for copy in self._locate_copies(node) if copy[0] in tile_ids]
        if copies and is_wipe:
            self.events.append(DiskDamaged(node.endpoint, "wipe_live_disk"))
            node.disk.replace_files({})
        elif copies:
            for tile_id, name, position in self.rng.sample(
                copies, self.rng.randint(1, len(copies))
            ):
                node.disk.flip_bit(name, position)
                self._corrupt_ids[node.endpoint].add(tile_id)


def _collect_ids(ranges: Ranges) -> set[int]:
    return {tile_id for bounds in ranges for tile_id in range(*bounds)}


def _find_last_reports(links: dict[bytes, ChainRecord], plan: Plan) -> dict[int, int]:
    """Return the epoch of each satellite's last report in the chain before plan."""
    epochs: dict[int, int] = {}
    record: ChainRecord = plan
    while not isinstance(record, Genesis):
        record = links[record.previous_hash]
        if isinstance(record, Commit):
            epochs = dict.fromkeys(record.reported.nonzero()[0].tolist(), record.epoch) | epochs
    return epochs
