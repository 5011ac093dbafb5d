"""Recovery from divergence, judged from the sums alone (journal/divergence-recovery.md).

A recovery changes what later rounds start from, and no commit. Losses are judged in blocks: runs
of consecutive rounds with at least MIN_BLOCK_SAMPLE_COUNT samples.
"""

import math
from dataclasses import asdict, dataclass, fields

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.training.codecs.tally import Tally
from orbital_rebalancer.training.server_state import (
    ServerState,
    add_prefix,
    build_scalars,
    get_published_parameters,
    get_scalar,
    select_prefix,
)

BACKOFF_FACTOR = 0.5
MIN_BACKOFF = 2**-12
MIN_FINITE_BACKOFF = 2**-4
"""At this backoff a finite loss causes no further recovery, so that a false alarm cannot repeat."""
REGROWTH_BLOCK_COUNT = 4
"""Healthy blocks that undo one backoff. The count doubles with each divergence after a regrowth."""
MIN_BLOCK_SAMPLE_COUNT = 64
MAX_HEALTHY_LOSS_RATIO = 0.97
"""A block is healthy if its loss is below this share of the loss of an untrained model."""
UNSTABLE_LOSS_RATIO = 1.2
TIMEOUT_BLOCK_COUNTS = ((4.0, 1), (UNSTABLE_LOSS_RATIO, 3), (0.0, 20))
"""By the loss over the baseline: how many unhealthy blocks without a new minimum are divergence."""
MIN_LOSS_DECREASE = 0.01
MIX_DECAY = 0.8
MAX_SHARE_RATIO = 2.0
MAX_NOVEL_SHARE = 0.02
"""A block is novel if more of it exceeds MAX_SHARE_RATIO times each class's recent share."""
NOVEL_TIMEOUT_BLOCK_COUNT = 20
"""So many novel blocks without a healthy one are divergence. Healthy trials had at most 12."""
MIN_PRIOR_LOSS = 0.1
"""Below it a block has about one class, and its loss says nothing about the model."""


def get_backoff(state: ServerState) -> float:
    """Return the factor by which recoveries have reduced the step sizes."""
    return get_scalar(state, "recovery/backoff", 1.0)


@dataclass
class _Monitor:
    """The scalars of the state's prefix "recovery"."""

    backoff: float = 1.0
    regrowth_block_count: float = REGROWTH_BLOCK_COUNT
    has_regrown: float = False
    healthy_block_count: float = 0
    baseline_loss: float = 0.0
    """The loss of the last novel block, until a block is healthy."""
    has_moved: float = False
    """Whether a block was healthy or unstable. Before that, a flat loss means short steps."""
    min_loss: float = 0.0
    stalled_block_count: float = 0
    """Unhealthy blocks since min_loss, which is 0 unless the last block was unhealthy."""
    novel_block_count: float = 0
    """Novel blocks since the last healthy one, without those of a slow start or of one class."""

    def detect_divergence(
        self, loss: float, prior_loss: float, is_novel: bool, class_count: int
    ) -> bool:
        """Return whether training has diverged."""
        if loss < MAX_HEALTHY_LOSS_RATIO * prior_loss:
            self._add_healthy_block()
            return False
        if is_novel:  # A model is confidently wrong about classes that it has not seen lately.
            self.baseline_loss = max(self.baseline_loss, loss)
            self.min_loss = self.stalled_block_count = 0
            is_unstable = loss > UNSTABLE_LOSS_RATIO * math.log(class_count)
            self.novel_block_count += prior_loss > MIN_PRIOR_LOSS and (
                self.has_moved or is_unstable
            )
            has_timed_out = self.novel_block_count >= NOVEL_TIMEOUT_BLOCK_COUNT
            return has_timed_out and self.backoff > MIN_FINITE_BACKOFF
        ratio = loss / max(self.baseline_loss, math.log(class_count))
        self.has_moved = self.has_moved or ratio > UNSTABLE_LOSS_RATIO
        if loss < (1 - MIN_LOSS_DECREASE) * self.min_loss:
            self.min_loss, self.stalled_block_count = loss, 0
        elif self.has_moved and (prior_loss > MIN_PRIOR_LOSS or ratio > UNSTABLE_LOSS_RATIO):
            self.min_loss = self.min_loss or loss
            self.stalled_block_count += 1
        timeout = next(count for bound, count in TIMEOUT_BLOCK_COUNTS if ratio >= bound)
        return self.stalled_block_count >= timeout and self.backoff > MIN_FINITE_BACKOFF

    def reduce_steps(self) -> None:
        self.backoff = max(self.backoff * BACKOFF_FACTOR, MIN_BACKOFF)
        self.regrowth_block_count *= 2 if self.has_regrown else 1
        self.has_regrown = self.has_moved = False
        self.novel_block_count = 0
        self.healthy_block_count = self.min_loss = self.stalled_block_count = 0

    def _add_healthy_block(self) -> None:
        self.baseline_loss = self.min_loss = self.stalled_block_count = self.novel_block_count = 0
        self.has_moved = True
        self.healthy_block_count += 1
        if self.backoff < 1 and self.healthy_block_count >= self.regrowth_block_count:
            self.backoff = min(max(self.backoff, MIN_BACKOFF) / BACKOFF_FACTOR, 1.0)
            self.healthy_block_count, self.has_regrown = 0, True


def supervise_round(
    previous: ServerState, state: ServerState, loss: float, tally: Tally | None
) -> tuple[ServerState, bool]:
    """Return the state to continue from, and whether that is a recovery.

    loss is that of previous, or infinite if the step to state failed. A recovery returns to the
    last healthy model, with an empty optimizer state and shorter steps.
    """
    history = select_prefix(previous, "recovery")
    names = [field.name for field in fields(_Monitor) if field.name in history]
    monitor = _Monitor(**{name: get_scalar(history, name) for name in names})
    tensors = {"best_parameters": get_published_parameters(previous)}
    tensors |= {name: history[name] for name in (*tensors, "block", "mix") if name in history}
    has_diverged = not math.isfinite(loss)
    if tally is not None and not has_diverged:
        totals = [max(loss, 0.0) * tally.sample_count, tally.prior_loss_sum, *tally.class_counts]
        tensors["block"] = tensors.get("block", 0.0) + np.array(totals)
        if (sample_count := tensors["block"][2:].sum()) >= MIN_BLOCK_SAMPLE_COUNT:
            means = tensors.pop("block") / sample_count
            (block_loss, prior_loss), mix = means[:2].tolist(), means[2:]
            is_novel = _update_recent_mix(tensors, mix)
            has_diverged = monitor.detect_divergence(block_loss, prior_loss, is_novel, len(mix))
            if block_loss < MAX_HEALTHY_LOSS_RATIO * prior_loss:
                tensors["best_parameters"] = get_published_parameters(previous)
    if has_diverged:
        monitor.reduce_steps()
        tensors.pop("block", None)
        state = {"parameters": tensors["best_parameters"], "round_count": state["round_count"]}
    tensors |= build_scalars(**asdict(monitor))
    if not monitor.novel_block_count:  # A lost state of format version 3 is recomputed bit for bit.
        del tensors["novel_block_count"]
    return state | add_prefix(tensors, "recovery"), has_diverged


def _update_recent_mix(tensors: ServerState, mix: FloatArray) -> bool:
    """Add a block's class mix to the moving average tensors["mix"]. Return whether it is novel."""
    recent_mix = tensors.get("mix", np.zeros_like(mix))
    tensors["mix"] = mix + MIX_DECAY * (tensors.get("mix", mix) - mix)
    return bool(np.maximum(mix - MAX_SHARE_RATIO * recent_mix, 0).sum() > MAX_NOVEL_SHARE)
