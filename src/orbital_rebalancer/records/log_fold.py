"""State that follows from the entries of a log alone, so that a snapshot can stand in for them."""

from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import Any, Self

from orbital_rebalancer.records.chain import ChainEntry, decode_entry

FoldState = list[dict[str, Any]]


class LogFold(ABC):
    """The state is the attributes of _list_state. They must be plain data, which pickle accepts."""

    @abstractmethod
    def add_entry(self, entry: ChainEntry, payload: bytes) -> None:
        """Apply the log's next entry."""

    def add_payloads(self, payloads: Iterable[bytes]) -> Self:
        for payload in payloads:
            self.add_entry(decode_entry(payload), payload)
        return self

    def _list_state(self) -> list[tuple[object, Iterable[str]]]:
        """Return each object that add_entry changes, and the names of those attributes."""
        return [(self, vars(self))]

    def export_state(self) -> FoldState:
        return [{name: getattr(part, name) for name in names} for part, names in self._list_state()]

    def import_state(self, state: FoldState) -> None:
        """Call this instead of add_entry for the entries that another fold has exported."""
        for (part, _), values in zip(self._list_state(), state, strict=True):
            vars(part).update(values)
