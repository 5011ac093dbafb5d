"""What a leader needs to know about the job, on the ground or in orbit."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, FloatArray, RecordArray
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.true_rates import FactorProfile
from orbital_rebalancer.protocol.effects import BeginAttempt
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.protocol.leading.model_server import ModelConfig
from orbital_rebalancer.records.log import Genesis
from orbital_rebalancer.records.routes import RouteRequest, Routing
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.models.model import Model

PendingRecalls = Callable[[], FloatArray]
"""Awaits the result of an evaluation."""


@dataclass(frozen=True)
class LeaderConfig:
    """A satellite uses only scenario, model, energy and read_clock_s."""

    scenario: Scenario
    genesis: Genesis
    """Without its files."""
    model: ModelConfig
    trained_model: Model
    """With which the ground trains on its own tiles."""
    slot: int
    energy: EnergyModel
    planner: EpochPlanner
    build_restoration_planner: Callable[[float | None], EpochPlanner]
    evaluate: Callable[[Float32Array], FloatArray]
    """Returns the validation recall per class."""
    read_archive: Callable[[int, int], ByteArray]
    """Returns the records of [first_id, stop_id) from the ground archive."""
    read_clock_s: Callable[[], float]
    """The wall clock, for statistics and cluster.restoration_timeout_s."""
    route_bundle: Callable[[RouteRequest], Routing]
    read_contact: Callable[[int], RecordArray]
    """Returns the CONTACT row with an index."""
    downlink_end_s: float
    """The contact or sunlight table lets no report arrive after this time."""
    disk_faults_end_s: float | None
    """Until then, if ever, a fault of the scenario can destroy tiles. See StoppingRule."""
    scheduled_faults: Iterable[Fault]
    list_attempt_faults: Callable[[BeginAttempt], dict[str, Fault]]
    """Only StoppingRule learns of these faults, and uses them only after the target."""
    get_link_factors: Callable[[int, int], FactorProfile | None] = lambda *_: None
    """Of the true rate between two nodes. Only the time service reads them, to time the parcels."""
    start_evaluation: Callable[[Float32Array], PendingRecalls] | None = None
    """Like evaluate, in other processes. The version's files are written meanwhile."""
    spill_directory: Path | None = None
    """For the temporary file of the ground's tiles. Without one, they all stay in memory."""
