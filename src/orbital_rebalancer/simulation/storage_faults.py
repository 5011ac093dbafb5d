"""Seeded runs that add read outages, bad sectors and truncated journals to the other faults."""

from orbital_rebalancer.records.history import DiskDamaged
from orbital_rebalancer.records.store import JOURNAL_NAME
from orbital_rebalancer.simulation.custody_simulator import CustodySimulation
from orbital_rebalancer.simulation.orbit_simulator import OrbitSimulation
from orbital_rebalancer.simulation.simulator import Simulation

FIRST_STORAGE_SEED = 6_000_000
STORAGE_FAULT_RATES = {
    "read_outage": 0.002,  # all three: per step
    "bad_sector": 0.003,
    "truncated_journal": 0.003,
}
MAX_OUTAGE_STEP_COUNT = 300


class StorageSimulation(Simulation):
    """The faults strike running and stopped satellites. A bad sector outlasts the other faults."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        for kind, rate in STORAGE_FAULT_RATES.items():
            self._rates[kind] = rate * self.rng.choice([0, 1, 3])
        self._outage_step_counts = [0] * len(self.satellites)

    def _inject_step_faults(self) -> None:
        super()._inject_step_faults()
        rng, step_counts = self.rng, self._outage_step_counts
        for kind in filter(self.draw_fault, STORAGE_FAULT_RATES):
            node = rng.choice(self.satellites)
            names = [name for name in sorted(node.disk.list_files()) if node.disk.get_size(name)]
            if kind == "read_outage":
                step_counts[node.endpoint] = rng.randint(1, MAX_OUTAGE_STEP_COUNT)
            elif kind == "bad_sector" and names:
                name = rng.choice(names)
                node.disk.add_bad_sector(name, rng.randrange(node.disk.get_size(name)))
            elif kind == "truncated_journal" and JOURNAL_NAME in names:
                self.events.append(DiskDamaged(node.endpoint, kind))
                node.disk.cut_file(JOURNAL_NAME, rng.randrange(node.disk.get_size(JOURNAL_NAME)))
        for node in self.satellites:
            node.disk.has_read_outage = step_counts[node.endpoint] > 0 and bool(self._rates)
            step_counts[node.endpoint] -= 1


class OrbitStorageSimulation(StorageSimulation, OrbitSimulation):
    """Satellites lead."""


class CustodyStorageSimulation(StorageSimulation, CustodySimulation):
    """There is no archive."""


def build_storage_simulation(seed: int) -> Simulation:
    return (StorageSimulation, OrbitStorageSimulation, CustodyStorageSimulation)[seed % 3](seed)
