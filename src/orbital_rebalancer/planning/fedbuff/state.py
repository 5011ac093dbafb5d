"""How an epoch changes the ExchangeState."""

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.exchange import ExchangeOutcome, ExchangeState, PartialUpdate
from orbital_rebalancer.records.schedule import Schedule


def advance_exchange(
    state: ExchangeState,
    epoch: int,
    version: int,
    schedule: Schedule,
    outcome: ExchangeOutcome,
    reported: BoolArray,
) -> ExchangeState:
    """Return state after epoch, which began with model version.

    A session without a report may or may not have reached its satellite. Its training counts as
    begun, so that no later one overlaps it. Its requested update and the confirmed part of its
    uplink are kept, since the satellite holds both in either case.
    """
    clients, exchange = state.clients.copy(), schedule.exchange
    partial_updates, slice_files = dict(state.partial_updates), dict(outcome.slice_files)
    trainings = {row[0]: row[1:] for row in schedule.training.tolist()}
    for satellite, base_epoch, _, stop_byte, update_epoch, pass_end_s in (
        exchange.sessions.tolist() if exchange else ()
    ):
        client = clients[satellite]
        client["session_s"] = schedule.deadline_s
        base_version = version if base_epoch == epoch else client["base_version"]
        if exchange and satellite in slice_files:
            names = *state.get_partial_update(satellite, update_epoch).files, slice_files[satellite]
            byte_count = exchange.get_update_bounds(satellite)[1] or 0
            partial_updates[satellite] = PartialUpdate(update_epoch, byte_count, names)
        elif update_epoch and reported[satellite]:
            partial_updates.pop(satellite, None)
            client["overdue_epoch"] = 0
            client["update_epoch"] *= client["update_epoch"] != update_epoch
        if satellite in trainings:
            if client["update_epoch"]:
                client["overdue_epoch"] = client["update_epoch"]
                client["overdue_version"] = client["update_version"]
                client["overdue_last_epoch"] = client["last_epoch"] or epoch
            client["start_s"], client["end_s"] = trainings[satellite]
            client["update_epoch"], client["update_version"] = epoch, base_version
            client["last_epoch"], client["pass_end_s"] = 0, pass_end_s
            client["base_epoch"] *= not reported[satellite] and client["base_epoch"] == base_epoch
        elif satellite in outcome.confirmed:
            client["base_epoch"], client["base_version"] = base_epoch, base_version
            client["byte_count"] = stop_byte
        elif base_epoch and reported[satellite]:
            client["base_epoch"] = 0
    targets = schedule.hops["target"][schedule.hops["kind"] == HopKind.BROADCAST]
    clients["plan_s"][targets] = schedule.deadline_s
    has_ended = (clients["last_epoch"] == 0) & (clients["end_s"] <= schedule.deadline_s)
    clients["last_epoch"][has_ended] = epoch
    files = state.broadcast_files | {epoch: outcome.broadcast_file}
    removed = {row[:2] for row in (*outcome.discards, *outcome.applied)}
    return replace(
        state,
        clients=clients,
        partial_updates=partial_updates,
        move_energy_wh=state.move_energy_wh + (exchange.move_energy_wh if exchange else 0.0),
        buffer=tuple(item for item in state.buffer + outcome.arrivals if item.key not in removed),
        broadcast_files={
            key: files[key] for key in sorted({*clients["base_epoch"].tolist()} - {0})
        },
        next_transfer_s=exchange.next_transfer_s if exchange else state.next_transfer_s,
    )
