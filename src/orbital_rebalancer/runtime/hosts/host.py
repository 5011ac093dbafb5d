"""What a launcher hands to each process that it forks."""

from dataclasses import dataclass
from pathlib import Path

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.files.history_stage import HistoryStage
from orbital_rebalancer.runtime.hosts.control import CompareLibraries
from orbital_rebalancer.runtime.hosts.topology import ClusterTopology, Deployment
from orbital_rebalancer.runtime.processes.activity import SharedCounters
from orbital_rebalancer.runtime.processes.model_workers import ModelWorkers
from orbital_rebalancer.runtime.processes.training_queue import TrainingQueue

MAX_UNTRIMMED_BYTES = 3 * 2**30
RELAY_BYTES_PER_PARAMETER = 4
TRAINER_BYTES_PER_PARAMETER = 64
MIN_HUGE_HEAP_PARAMETER_COUNT = 2**22
"""With a smaller model, partly used huge pages would be much of a satellite's memory."""


def must_conserve_memory(satellite_count: int, parameter_count: int, has_workers: bool) -> bool:
    """Return whether a host's satellites would otherwise hold over MAX_UNTRIMMED_BYTES."""
    heap_ratio = RELAY_BYTES_PER_PARAMETER if has_workers else TRAINER_BYTES_PER_PARAMETER
    return satellite_count * parameter_count * heap_ratio > MAX_UNTRIMMED_BYTES


@dataclass(frozen=True)
class Host:
    """One start of one launcher."""

    job: Job
    deployment: Deployment
    topology: ClusterTopology
    directory: RunDirectory
    history_path: Path
    counters: SharedCounters
    workers: ModelWorkers | None = None
    training_queue: TrainingQueue | None = None
    history_stage: HistoryStage | None = None
    """None in the in-process engine."""

    @property
    def satellites(self) -> range:
        return self.topology.get_satellites(self.topology.host_index)

    @property
    def conserves_memory(self) -> bool:
        parameter_count = self.job.trainer.parameter_count
        return must_conserve_memory(len(self.satellites), parameter_count, bool(self.workers))

    @property
    def needs_huge_heap(self) -> bool:
        is_large = self.job.trainer.parameter_count >= MIN_HUGE_HEAP_PARAMETER_COUNT
        return is_large or self.training_queue is not None

    @property
    def coordinators(self) -> list[int]:
        """The endpoints of this host's coordinators."""
        topology = self.topology
        return [topology.satellite_count + slot for slot in topology.get_slots(topology.host_index)]

    def get_endpoint_name(self, endpoint: int) -> str:
        """Return the name of a satellite or coordinator, for messages."""
        slot = endpoint - self.topology.satellite_count
        return self.job.world.node_names[endpoint] if slot < 0 else f"coordinator {slot}"

    def get_host_name(self, host_index: int) -> str:
        """Return a host's index and address, for messages."""
        hosts = self.deployment.hosts
        return f"host {host_index} ({hosts[host_index]})" if hosts else "this host"

    def encode_library_versions(self) -> bytes:
        return encode(CompareLibraries(self.topology.host_index, self.job.library_versions))

    def format_coordinator_id(self, endpoint: int, token: int) -> str:
        """Return the id under which one start of a coordinator acquires terms."""
        return f"{endpoint - self.topology.satellite_count}-{token:016x}"

    def read_coordinators(self) -> dict[str, bool]:
        """Return, by id, whether each running coordinator of this host is healthy."""
        return {
            self.format_coordinator_id(endpoint, abs(token)): token > 0
            for endpoint in self.coordinators
            if (token := self.counters.coordinator_tokens[endpoint])
        }

    def get_exclusion_count(self, endpoint: int) -> int:
        """Return a number that is odd while endpoint is left out. It grows when either end is."""
        exclusions, topology = self.counters.exclusions, self.topology
        count = 2 * exclusions[topology.host_index]
        if endpoint < topology.satellite_count:
            count += exclusions[topology.find_host(endpoint)]
        return count

    @property
    def fault_directory(self) -> Path:
        return self.directory.injector

    @property
    def shared_array_directory(self) -> Path:
        """The files of share_array. It is removed when the launcher ends."""
        return self.directory.root / "shared_arrays"

    @property
    def armed_faults_path(self) -> Path:
        return self.fault_directory / "armed.msgpack"

    @property
    def stale_releases_path(self) -> Path:
        """The path of this host's StaleReleaseFile."""
        return self.directory.root / "stale-releases.json"
