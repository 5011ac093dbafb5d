"""How long an epoch without a round lasts, and when waiting cannot help."""

import numpy as np

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.links import get_first_uplink_rates, get_links
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings
from orbital_rebalancer.training.cost import RoundCost

MIN_WAIT_S = 1.0
MAX_WAIT_S = 300.0
BACKOFF_SHARE = 0.25
"""An idle epoch lasts this share of the time since the last useful one."""

UPLINK_LOOKAHEAD_S = 1800.0


def require_feasibility(world: World, snapshot: PlannerInput) -> None:
    """Raise InfeasibleError if no round can commit from snapshot.time_s on."""
    if not (snapshot.held_counts.any() or snapshot.missing_counts.any()):
        raise InfeasibleError("no satellite owns a tile")
    require_ground_contacts(world, snapshot)


def require_ground_contacts(world: World, snapshot: PlannerInput) -> None:
    """Raise InfeasibleError if no plan or no report can pass a station from snapshot.time_s on."""
    if len(world.node_names) == world.satellite_count:
        raise InfeasibleError("there is no ground station")
    if snapshot.time_s >= world.contacts.end_s:
        raise InfeasibleError(
            f"the contact or sunlight table is exhausted: it ends at {world.contacts.end_s:.0f} s"
        )
    if world.contacts.is_computed:
        return
    rows = world.contacts.rows
    is_open = rows["end_s"] > snapshot.time_s
    from_station = rows["source"] >= world.satellite_count
    to_station = rows["target"] >= world.satellite_count
    masks = {"from": from_station & ~to_station, "to": to_station & ~from_station}
    if snapshot.leader is not None:
        del masks["from"]  # A leading satellite sends the plans, and needs only a downlink.
    for direction, mask in masks.items():
        if not (mask & is_open).any():
            raise InfeasibleError(
                f"the contact table is exhausted: it has no contact {direction} a ground station "
                f"after {snapshot.time_s:.0f} s"
            )


def get_max_wait(training: TrainingSettings, world: World, leader: int | None) -> float:
    """Return training.max_contact_wait_s, or its default for the rounds of leader."""
    if training.max_contact_wait_s or training.min_participation != "auto" or leader is not None:
        return training.contact_wait_s
    rates_bps = get_first_uplink_rates(world)
    model_s = 8 * training.model_bytes / float(np.median(rates_bps)) if len(rates_bps) else 0.0
    return max(training.contact_wait_s, model_s)


def require_training_speed(training: TrainingSettings, world: World) -> None:
    """Raise InfeasibleError if no satellite can train on one sample before the horizon."""
    if (sample_s := 1 / float(world.tiles_per_s.max())) > _get_feasibility_span(training):
        raise InfeasibleError(
            f"one sample takes the fastest satellite {sample_s:.3g} s at tiles_per_s = "
            f"{1 / sample_s:g}, which exceeds training.horizon_s = {training.horizon_s:g}"
        )


def _get_feasibility_span(training: TrainingSettings) -> float:
    """A job that only a horizon under MAX_WAIT_S stops is feasible, and ends at that horizon."""
    return max(training.horizon_s, MAX_WAIT_S)


def can_downlink_update(world: World, cost: RoundCost, horizon_s: float) -> bool:
    """Return False if no contact of a table can carry an update, which needs a single hop.

    Contacts that start after horizon_s count only if no downlink starts before it.
    """
    if world.contacts.is_computed:
        return True
    rows = world.contacts.rows[world.contacts.rows["target"] >= world.satellite_count]
    if (is_before_horizon := rows["start_s"] < horizon_s).any():
        rows = rows[is_before_horizon]
    return bool(((rows["end_s"] - rows["start_s"]) * rows["rate_bps"] >= cost.update_bits).any())


def require_ground_capacity(scenario: Scenario, world: World, cost: RoundCost) -> None:
    """Raise InfeasibleError if the uplinks or the server cannot serve a round in time."""
    ground, max_wait_s = scenario.ground, get_max_wait(scenario.training, world, None)
    limit = f"training.max_contact_wait_s = {max_wait_s:g}"
    if (span_s := _get_feasibility_span(scenario.training)) < max_wait_s:
        max_wait_s, limit = span_s, f"training.horizon_s = {scenario.training.horizon_s:g}"
    link_count = len(ground.stations) * min(ground.terminal_count, world.satellite_count)
    capacity_bits = world.uplink_rate_bps * link_count * max_wait_s
    if not world.contacts.is_computed:
        rows = world.contacts.rows
        rows = rows[rows["source"] >= world.satellite_count]
        durations_s = np.minimum(rows["end_s"] - rows["start_s"], max_wait_s)
        capacity_bits = float(rows["rate_bps"] @ durations_s)
    if capacity_bits < (model_bits := cost.broadcast_bits):
        raise InfeasibleError(
            f"training.model_bytes = {scenario.training.model_bytes:g} makes a broadcast of "
            f"{model_bits / 8:g} bytes, but the uplinks carry at most {capacity_bits / 8:g} bytes "
            f"within {limit}"
        )
    if cost.server_s >= scenario.training.horizon_s:
        raise InfeasibleError(
            f"the server's step takes {cost.server_s:.3g} s at ground.flops = "
            f"{ground.flops:g}, which exceeds training.horizon_s"
        )


def choose_wait(
    training: TrainingSettings, world: World, snapshot: PlannerInput, idle_s: float
) -> float:
    """Return the duration of an idle epoch that follows idle_s seconds without progress."""
    start_s = snapshot.time_s
    backoff_s = min(max(BACKOFF_SHARE * idle_s, MIN_WAIT_S), MAX_WAIT_S)
    if snapshot.leader is not None:
        return max(min(backoff_s, training.horizon_s - start_s), MIN_WAIT_S)
    links = get_links(world, start_s, start_s + UPLINK_LOOKAHEAD_S)
    is_uplink = (links.source >= world.satellite_count) & (links.target < world.satellite_count)
    uplink_waits_s = links.start_s[is_uplink] - start_s
    next_uplink_s = float(uplink_waits_s[uplink_waits_s > 0].min(initial=UPLINK_LOOKAHEAD_S))
    wait_s = next_uplink_s
    if (uplink_waits_s <= 0).any():
        wait_s = backoff_s
        if wait_s > training.contact_wait_s:
            wait_s = min(wait_s, next_uplink_s)
    return max(min(wait_s, training.horizon_s - start_s), MIN_WAIT_S)
