"""The training steps of many satellites in one process (journal/local-step.md).

No bit of a step's result depends on the steps that it is computed with.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

from orbital_rebalancer.training.client_round import ClientResult, ClientRound, SharedClient
from orbital_rebalancer.training.local_step import LocalStep

MAX_BATCH_STEP_COUNT = 64
"""Enough to fill the passes if the sample counts differ a little."""
MIN_PASS_SHARE = 0.25
"""A pass with a smaller share of its members costs more than their separate passes."""


class StepBatch:
    """Collects steps while they are small enough to share passes through the model."""

    def __init__(self, client: SharedClient) -> None:
        self._client = client
        self._groups: dict[tuple[ClientRound, int], list[int]] = defaultdict(list)
        """The indices of the steps with each broadcast and sample count."""
        self._steps: list[LocalStep] = []
        self.is_full = False

    def add_step(self, step: LocalStep) -> None:
        client_round = self._client.get_round(step.model, step.recipe, step.broadcast)
        self._groups[client_round, len(step.labels)].append(len(self._steps))
        self._steps.append(step)
        shares_passes = client_round.count_members(len(step.labels)) > 1
        self.is_full = not shares_passes or len(self._steps) >= MAX_BATCH_STEP_COUNT

    def start_steps(self) -> list[Callable[[], ClientResult]]:
        """Run the shared passes. Return the rest of each step's compute_result, in their order."""
        functions: dict[int, Callable[[], ClientResult]] = {}
        for (client_round, sample_count), indices in self._groups.items():
            size = max(client_round.count_members(sample_count), 1)
            for start in range(0, len(indices), size):
                part = indices[start : start + size]
                steps = [self._steps[index] for index in part]
                functions.update(zip(part, _start_pass(client_round, steps, size), strict=True))
        return [
            partial(_finish_step, step, functions[index]) for index, step in enumerate(self._steps)
        ]


def start_in_batches(
    client: SharedClient, steps: Iterable[LocalStep]
) -> Iterator[Callable[[], ClientResult]]:
    """Yield a function with the result of compute_result for each of steps, which is read ahead."""
    batch = StepBatch(client)
    for step in steps:
        batch.add_step(step)
        if batch.is_full:
            yield from batch.start_steps()
            batch = StepBatch(client)
    yield from batch.start_steps()


def _start_pass(
    client_round: ClientRound, steps: Sequence[LocalStep], member_count: int
) -> Sequence[Callable[[], ClientResult]]:
    members = [step.take_inputs() for step in steps]
    if len(members) > max(MIN_PASS_SHARE * member_count, 1):
        return client_round.start_updates(members)
    return [partial(client_round.compute_update, inputs) for inputs in members]


def _finish_step(step: LocalStep, compute_update: Callable[[], ClientResult]) -> ClientResult:
    return step.add_table(compute_update())
