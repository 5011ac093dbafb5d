"""Compares the energy meter with the debits, at every point of a simulated history."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice

from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.protocol.ground.energy_meter import EnergyMeter
from orbital_rebalancer.records.chain import decode_entry
from orbital_rebalancer.records.history import Appended, Debited, Elected, HistoryEvent, LoadDebited

TOLERANCE_WH = 1e-9


def _accumulate_debits(events: Iterable[HistoryEvent]) -> Iterator[tuple[HistoryEvent, float]]:
    """Yield each event with the energy of the debits so far. A repeated one counts once."""
    debits: dict[object, Counter[tuple[float, float, float]]] = defaultdict(Counter)
    debited_wh = 0.0
    for event in events:
        if isinstance(event, Debited | LoadDebited):
            key = event.key if isinstance(event, LoadDebited) else (event.epoch, event.attempt)
            added = Counter(event.loads) - debits[event.satellite, key]
            debits[event.satellite, key] += added
            energies_j = (
                (end_s - start_s) * power_w for start_s, end_s, power_w in added.elements()
            )
            debited_wh += sum(energies_j) / HOUR_S
        yield event, debited_wh


def sum_debited_wh(events: Iterable[HistoryEvent]) -> float:
    """Return the energy of all debits. One that a restart has repeated counts once."""
    return max((debited_wh for _, debited_wh in _accumulate_debits(events)), default=0.0)


def assert_meter_covers_debits(
    energy: EnergyModel, payloads: Iterable[bytes], events: Iterable[HistoryEvent]
) -> None:
    """After each of events, the entries that the log had confirmed must cover all debits."""
    meter, entries, entry_count = EnergyMeter(energy), map(decode_entry, payloads), 0
    for event, debited_wh in _accumulate_debits(events):
        if isinstance(event, Appended | Elected):
            length = event.entry_index + 1 if isinstance(event, Appended) else event.entry_count
            for entry in islice(entries, max(length - entry_count, 0)):
                meter.add_entry(entry)
                entry_count += 1
        assert debited_wh <= meter.charged_wh + TOLERANCE_WH, (
            f"{debited_wh=} exceeds {meter.charged_wh=} after {event}"
        )
