"""The checkpoints that a satellite keeps, so that a later leader needs no uplink of the model."""

from typing import Protocol

from orbital_rebalancer.protocol.orbit.calls import Parcel

KEPT_CHECKPOINT_COUNT = 4


class CheckpointIndex(Protocol):
    """The fields of RoleState."""

    checkpoints: list[str]
    committed_checkpoint: str
    fragment_counts: dict[str, int]


class KeptCheckpoints:
    """Changes index, and the parts that hold the fragments."""

    def __init__(self, index: CheckpointIndex, parts: dict[str, bytes]) -> None:
        self._index, self._parts = index, parts

    def add_fragment(self, parcel: Parcel, data: bytes) -> None:
        index = self._index
        if parcel.bundle not in index.checkpoints:
            index.checkpoints.append(parcel.bundle)
        if parcel.count > 1:
            index.fragment_counts[parcel.bundle] = parcel.count
        self._parts[self._list_bundle_parts(parcel.bundle)[parcel.index]] = data
        kept = {index.committed_checkpoint, *index.checkpoints[-KEPT_CHECKPOINT_COUNT:]}
        index.checkpoints = [name for name in index.checkpoints if name in kept]
        index.fragment_counts = {
            name: count for name, count in index.fragment_counts.items() if name in kept
        }

    def note_commit(self, bundle: str) -> None:
        """The ground has named bundle as the newest version."""
        if bundle in self._index.checkpoints:
            self._index.committed_checkpoint = bundle

    def get_fragments(self, bundle: str) -> list[bytes]:
        """Return all fragments of bundle, or none if one is absent."""
        names = self._list_bundle_parts(bundle)
        is_kept = bundle in self._index.checkpoints and self._parts.keys() >= set(names)
        return [self._parts[name] for name in names] if is_kept else []

    def list_parts(self) -> list[str]:
        return [name for item in self._index.checkpoints for name in self._list_bundle_parts(item)]

    def _list_bundle_parts(self, bundle: str) -> list[str]:
        count = self._index.fragment_counts.get(bundle, 0)
        return [f"{bundle}-{index}" for index in range(count)] or [bundle]
