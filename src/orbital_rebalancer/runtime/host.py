"""What a launcher hands to each process that it forks."""

from dataclasses import dataclass
from pathlib import Path

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.topology import Deployment, Topology


@dataclass(frozen=True)
class Host:
    """One start of one launcher."""

    job: Job
    deployment: Deployment
    topology: Topology
    directory: RunDirectory
    history_path: Path

    @property
    def satellites(self) -> range:
        return self.topology.get_satellites(self.topology.host_index)

    @property
    def fault_directory(self) -> Path:
        """Working files of the fault injector. It is removed when the launcher ends."""
        return self.directory.root / "injector"

    @property
    def armed_faults_path(self) -> Path:
        return self.fault_directory / "armed.msgpack"
