"""The constants that change the planner's decisions and do not follow from the job."""

import msgspec


class PlannerTuning(msgspec.Struct, frozen=True, kw_only=True):
    """journal/search.md and journal/routing.md have the measurements behind them."""

    time_tolerance: float = 0.01
    """Share of the mission time that halving the job's energy is worth."""
    move_tolerance: float = 0.012
    """Share of the time that halving a move is worth, down to one tile for eight samples."""
    min_move_gain: float = 0.05
    """Share of the time that the cost model, or ideal data, must save for a move to be proposed."""
    min_carried_tile_gain: float = 0.2
    """The same for carried tiles, by the path search. They multiply a job's energy by up to 3."""
    min_change_gain: float = 0.1
    """Share of the remaining time that another aggregator or leader must save in mid-run."""
    local_step_tolerance: float = 0.2
    """Share of the time that local steps must save, since they can stall below the target."""
    restart_progress: float = 0.2
    """Share of a whole job that a new algorithm or aggregator costs: its optimizer is empty."""
    link_efficiency: float = 0.5
    """Share of the usable link time that routed flows achieve."""
    period_count: int = 8
    span_ratio: float = 1.5
    """A search rolls that many periods forward, over this multiple of the remaining time."""
    supply_lookahead_s: float = 480.0
    """A satellite's floor follows the samples that it will draw within this time."""
    max_round_ratio: float = 10.0
    """A cohort waits above this multiple of the rounds of one satellite with all tiles."""
    max_missed_progress: float = 0.05
    """After that share of the job without a class, a round waits for one of its holders."""
    review_share: float = 0.2
    """Share of the job after which the search runs again."""
    budget_margin: float = 1.25
    """An action must fit in training.energy_budget_wh at this multiple of its predicted rounds."""
    slot_s: float = 60.0
    """The preferred length of a router slot."""
    interval_share: float = 0.1
    """Length of a solve interval relative to a slot, unless rounds or tiles need more."""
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
    min_detour_hop_count: float = 2.0
    """Extra hops that any request of a mandatory demand may take."""
    max_detour_ratio: float = 200.0
    """Premium of the highest mandatory priority, relative to its least cost."""
    connected_share: float = 0.9
    """A mesh whose largest component has fewer of the satellites gets look-ahead slots."""
    min_span_share: float = 0.008
    """Share of an epoch that a part of a tile must fill to be worth its rows in the plan."""


TUNING = PlannerTuning()
