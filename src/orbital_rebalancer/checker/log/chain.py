"""The tree of log entries: what each fork has reached, and which entry may extend it."""

from dataclasses import dataclass, field
from typing import NamedTuple

from orbital_rebalancer.records.log import (
    Checkpoint,
    Commit,
    Lease,
    ModelVersion,
    Plan,
    RoundOutcome,
    RoundSpec,
    Succession,
)
from orbital_rebalancer.records.searches import SearchResults

TIME_TOLERANCE_S = 1e-6


@dataclass(frozen=True, eq=False, slots=True)
class ChainState:
    """The state of a chain after one of its entries. Epoch 0 stands for the Genesis."""

    parent: "ChainState | None" = field(default=None, repr=False)
    record: Plan | Commit | Lease | Succession | None = field(default=None, repr=False)
    time_s: float = 0.0
    """When the entry was written."""
    leader: int | None = None
    """None for the ground, and under a lease whose holder does not lead yet."""
    lease: Lease | None = None
    """None while the ground leads."""
    open_epoch: int = 0
    """The epoch whose plan has no commit, or 0."""
    attempt: int = 0
    """Of the last Plan."""
    base_epoch: int = 0
    """The last epoch whose Epoch.commit is in the chain. It decides who owns the tiles."""
    round_epoch: int = 0
    """The last epoch whose round is in the chain. It decides the server's state."""
    round_count: int = 0
    has_new_leader: bool = False
    """Whether a Lease or a Succession follows the last round."""
    commit: Commit | None = field(default=None, repr=False)
    """The last Commit."""
    revoked_leaders: tuple[int, ...] = ()
    """Lease.suspect of the entries after commit."""

    def list_ancestors(self, stop: "ChainState | None" = None) -> list["ChainState"]:
        """Return the chain after stop, or from the Genesis if stop is not in it."""
        states, state = [], self
        while state is not stop:
            states.append(state)
            if state.parent is None:
                break
            state = state.parent
        return states[::-1]

    def extends_state(self, other: "ChainState") -> bool:
        """Whether other is this state or one of its ancestors."""
        state: ChainState | None = self
        while state is not None and state.time_s >= other.time_s - TIME_TOLERANCE_S:
            if state is other:
                return True
            state = state.parent
        return False

    def has_open_transfers(self, plan_epoch: int) -> bool:
        """Whether the chain has the plan of plan_epoch, and no later entry closes all transfers."""
        state = self
        while state.open_epoch != plan_epoch:
            record = state.record
            if (
                state.parent is None
                or isinstance(record, Lease)
                or (isinstance(record, Succession) and record.cause != "handover")
                or (isinstance(record, Commit) and record.leader != state.leader)
            ):
                return False
            state = state.parent
        return True


@dataclass
class Epoch:
    """An epoch's entries. A Commit of another fork may close it too, but without reports."""

    number: int
    base: ChainState
    spec: RoundSpec | None
    durable_epoch: int
    """The base_epoch of the ground's chain when the epoch began."""
    plans: list[Plan] = field(default_factory=list)
    commit: Commit | None = None
    """The commit by the plan's author, without its model."""
    round: RoundOutcome | None = None
    search_results: SearchResults = field(default_factory=dict)

    def count_update_bytes(self) -> int:
        """Return the real size of one satellite's update."""
        if self.spec is None:
            return 0
        width = self.plans[0].schedule.get_recipe().update_bits
        return 8 * self.spec.exact_count + self.spec.value_count * width // 8


class Durability(NamedTuple):
    """When a Commit became part of the ground's chain."""

    base_epoch: int
    """ChainState.base_epoch after the Commit."""
    last_epoch: int
    """The last epoch that had begun by then."""
    time_s: float


class Version(NamedTuple):
    """A model version, without inline tensors."""

    model: ModelVersion
    time_s: float
    """When the ground committed it."""
    state: ChainState
    """After the Commit of its last round."""
    checkpoint: Checkpoint | None


class EpochTree:
    """Each epoch's parent is the base_epoch of its plan."""

    def __init__(self, epochs: list[Epoch]) -> None:
        self.parents = [0, *(epoch.base.base_epoch for epoch in epochs)]
        self._sizes = [1] * len(self.parents)
        for epoch in range(len(epochs), 0, -1):
            self._sizes[self.parents[epoch]] += self._sizes[epoch]
        self._preorder, next_offsets = [0] * len(self.parents), [1] * len(self.parents)
        for epoch, parent in enumerate(self.parents[1:], 1):
            self._preorder[epoch] = self._preorder[parent] + next_offsets[parent]
            next_offsets[parent] += self._sizes[epoch]

    def is_ancestor(self, ancestor: int, epoch: int) -> bool:
        """Whether ancestor is epoch, or in the chain that leads to it."""
        return 0 <= self._preorder[epoch] - self._preorder[ancestor] < self._sizes[ancestor]
