"""The tensor files of a simulated run."""

from orbital_rebalancer.protocol.effects import StoreTensors
from orbital_rebalancer.storage.tensor_store import list_obsolete_files


class MemoryTensors:
    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        self.archive: dict[str, bytes] = {}
        """Deleted files too, so that the checker verifies every round."""

    def store_files(self, effect: StoreTensors) -> None:
        for name in list_obsolete_files(self.files, effect.retained):
            del self.files[name]
        self.files |= effect.files
        self.archive |= effect.files
