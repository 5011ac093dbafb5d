"""The end of a job's plan: its target, or training.horizon_s if that is sooner or has no target."""

from orbital_rebalancer.scenario.schema import TrainingSettings


def compute_executed_share(
    training: TrainingSettings, time_s: float, duration_s: float, target_share: float = 1.0
) -> float:
    """Return the multiple of a predicted duration_s of work that the job executes from time_s on.

    A job with a target ends after target_share. One with a fixed duration goes on at that pace.
    """
    share = max(training.horizon_s - time_s, 0.0) / max(duration_s, 1e-9)
    return share if training.has_fixed_duration else min(share, target_share)
