"""The constants that change the planner's decisions and do not follow from the job."""

import msgspec


class PlannerTuning(msgspec.Struct, frozen=True, kw_only=True):
    """Ratios and counts only; journal/joint-plan.md has the measurements behind them."""

    time_tolerance: float = 0.01
    """Share of the mission time that halving the job's energy is worth."""
    move_tolerance: float = 0.003
    """Share of the mission time that halving a move is worth, besides the energy that it saves."""
    min_move_gain: float = 0.03
    """Share of the remaining time that a move must save. Smaller gains are prediction error."""
    switch_round_count: float = 0.5
    switch_share: float = 0.05
    """A change of algorithm costs that many rounds, plus this share of the remaining ones."""
    switch_share_ratio: float = 5.0
    """Growth of switch_share with each change, so that two algorithms never alternate."""
    link_efficiency: float = 0.5
    """Share of the usable link time that routed flows achieve."""
    max_hop_count: int = 12
    """Longest route over which a tile is expected to reach a receiver."""
    slice_count: int = 6
    """Times in the remaining job at which the reachable satellites are determined."""
    min_changing_turnover: float = 1.2
    """Reach.turnover from which one round's contacts no longer stand for those of later rounds."""
    max_transient_share: float = 0.5
    max_transient_count_per_class: float = 4.0
    """Trainers count as transient only if the satellites in ground reach are below both limits."""
    supply_slice_count: int = 4
    """Slices over which transient trainers' requests are weighted. See journal/one-station.md."""
    scarce_tile_count: int = 300
    """Tiles of a class in ground reach at which its priority is half that of a missing class."""
    min_lookahead_ratio: float = 1.0
    """With transient trainers, contacts are sampled this multiple of the elapsed time ahead."""
    max_pooled_class_weight: float = 1.0
    """Recipe.max_class_weight of pooled rounds, whose rare classes have too few distinct tiles."""
    max_rounds_ratio: float = 4.0
    min_losable_progress: float = 0.1
    """From this progress on, a round that predicts that multiple of the usual rounds is skipped."""
    review_share: float = 0.1
    """Progress after which the training strategy is chosen again, if no tile moved before."""
    budget_margin: float = 1.25
    """A strategy must fit in training.energy_budget_wh at this multiple of its predicted rounds."""
    slots_per_contact: float = 3.0
    """Router slots in the median inter-satellite contact."""
    interval_share: float = 0.25
    """Length of a solve interval relative to a slot, unless rounds or tiles need more."""
    min_solve_count: float = 8.0
    """Solve intervals that the remaining job has at least."""
    max_backoff_interval_count: float = 8.0
    """Solve intervals between solves that find nothing to move."""
    blocking_share: float = 0.1
    """A round waits for a solve that takes at most this share of it, to deliver a round sooner."""
    link_retry_ratio: float = 3.0
    """A round tries the failed links again if avoiding them makes it this much longer."""
    max_stalled_orbit_count: float = 1.5
    """Without progress for this long, moving before training ends and a partial tile is dropped."""
    max_moving_horizon_share: float = 0.25
    """It starts training at this share of training.horizon_s at the latest."""
    balance_tolerance: float = 0.001
    """Share of the tiles that may remain unmoved when a policy that moves first starts training."""
    min_link_price: float = 0.02
    """Mission seconds charged for one second of transmission by every satellite at once.

    Without it, any gain would justify any traffic on idle links. See journal/move-demand.md.
    """
    slot_surcharge: float = 0.5
    """Relative increase of a hop's cost per slot, so that nothing is deferred without a reason."""
    closure_surcharge: float = 2.0
    """Relative increase of a hop's cost per share of its slot in which the contact is closed."""
    deferral_interval_count: float = 6.0
    """Solve intervals by which a request that is not served is assumed to be delayed."""
    min_detour_hop_count: float = 2.0
    """Extra hops that any request of a mandatory demand may take."""
    max_detour_ratio: float = 30.0
    """Premium of the highest mandatory priority, relative to its least cost."""
    connected_share: float = 0.9
    """A mesh whose largest component has fewer of the satellites gets look-ahead slots."""
    rarity_step_share: float = 0.025
    """Routes are packed by log2 of the receiver's count, in this share of the mean count."""
    min_span_share: float = 0.125
    """Share of an epoch that a part of a tile must fill to be worth its rows in the plan."""


TUNING = PlannerTuning()
