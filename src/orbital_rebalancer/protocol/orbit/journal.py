"""What the time service reads from the log, over all forks."""

from orbital_rebalancer.base.packed_map import PackedMap
from orbital_rebalancer.protocol.orbit.link_occupancy import LinkOccupancy
from orbital_rebalancer.records.chain import ChainEntry, get_author
from orbital_rebalancer.records.facts import Charge, ChargedLoad, Fact
from orbital_rebalancer.records.log import Commit, Delivery, Genesis, Lease, Plan, Succession


class ChargeIndex:
    """The loads of each Charge.key that a later term may charge again."""

    def __init__(self) -> None:
        self._hops: dict[str, Charge] = {}
        """Their keys end with their time, so they cannot recur once the clock has passed that."""
        self._others = PackedMap[tuple[ChargedLoad, ...]](tuple[ChargedLoad, ...])
        self._discarded_count = 0

    def __len__(self) -> int:
        return self._discarded_count + len(self._hops) + len(self._others)

    def add_charge(self, charge: Charge) -> None:
        if charge.key.endswith(f" at {charge.time_s}"):
            self._hops[charge.key] = charge
        else:
            self._others[charge.key] = charge.loads

    def get_loads(self, key: str) -> tuple[ChargedLoad, ...]:
        return self._hops[key].loads if key in self._hops else self._others.get(key, ())

    def discard_before(self, time_s: float) -> None:
        hops = {key: charge for key, charge in self._hops.items() if charge.time_s >= time_s}
        self._discarded_count += len(self._hops) - len(hops)
        self._hops = hops


class ServiceJournal:
    def __init__(self) -> None:
        self.epoch = 0
        self.time_s = 0.0
        """The latest time at which an entry shows that an event has run."""
        self.earlier_deadline_s = self.deadline_s = -1.0
        """The latest deadline of the plans before the last."""
        self.last_entries: dict[int, list[bytes]] = {}
        """See Wake.entries."""
        self._plan_counts: dict[int, int] = {}
        """How many of last_entries are plans."""
        self.occupancy = LinkOccupancy()
        self.ground_parts: dict[str, bytes] = {}
        self.charged_loads = ChargeIndex()
        self.last_batch: Charge | None = None
        """The Charge of a HopBatch, until another entry shows that a later event has run."""
        self.round_count = 0
        self.leader: int | None = None
        """Both describe the newest entry's fork, for display."""
        self._round_counts = PackedMap[int](int)
        self._has_lease = False
        self._previous_start_s = self._start_s = 0.0

    @property
    def settled_s(self) -> float:
        """No term runs an event before this time. It leaves a margin of one epoch."""
        return min(self.time_s, self._previous_start_s)

    def add_entry(self, entry: ChainEntry, payload: bytes) -> None:
        record, author = entry.record, get_author(entry.record)
        if isinstance(record, Charge | Commit | Delivery | Lease | Plan | Succession):
            self.last_batch = record if isinstance(record, Charge) and record.hops else None
        if not isinstance(record, Genesis | Delivery | Fact):
            has_round = isinstance(record, Commit) and record.get_round() is not None
            self.round_count = self._round_counts.get(record.previous_hash, 0) + has_round
            self._round_counts[entry.digest], self.leader = self.round_count, author
        if isinstance(record, Plan) and record.attempt and author is not None:
            self.occupancy.add_schedule(record.schedule)
            self.last_entries[author][1:], self._plan_counts[author] = [payload], 2
        elif isinstance(record, Plan):
            self.epoch, self.time_s = record.epoch, record.schedule.start_s
            self._previous_start_s, self._start_s = self._start_s, self.time_s
            self.charged_loads.discard_before(self.settled_s)
            self.earlier_deadline_s = self.deadline_s
            self.deadline_s = max(self.deadline_s, record.schedule.deadline_s)
            if self._has_lease:
                self.occupancy.add_schedule(record.schedule)
            if author is not None:
                self.last_entries[author], self._plan_counts[author] = [payload], 1
        elif isinstance(record, Commit) and author in self.last_entries:
            self.last_entries[author][self._plan_counts[author] :] = [payload]
        elif isinstance(record, Charge):
            self.charged_loads.add_charge(record)
        elif isinstance(record, Succession):
            self.time_s = record.time_s
        elif isinstance(record, Lease):
            self._has_lease, self.time_s = True, record.time_s
        elif isinstance(record, Delivery):
            self.time_s, parts = record.time_s, self.ground_parts | record.parts
            self.ground_parts = {name: data for name, data in parts.items() if data is not None}
