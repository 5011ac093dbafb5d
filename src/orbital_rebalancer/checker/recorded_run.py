"""The evidence that the checker's rules compare."""

from typing import NamedTuple

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.spool import Spool
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.tiles.ownership import Ownership
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.scenario.schema import Scenario


class RecordedRun(NamedTuple):
    """A run's inputs, its replayed log and its decoded history."""

    scenario: Scenario
    world: WorldRecord
    contacts: RecordArray
    log: LogReplay
    ownership: Ownership
    history: History
    spool: Spool
    """Holds the large tables of log and history."""
