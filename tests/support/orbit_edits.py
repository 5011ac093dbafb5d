"""Edits of a recorded run with a leader in orbit. Each breaks one rule of the checker."""

from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace
from support.recording import register_edit

from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT
from orbital_rebalancer.records.chain import ChainResolver
from orbital_rebalancer.records.history import (
    BundleReceived,
    Debited,
    Deleted,
    FaultInjected,
    LoadDebited,
    ModelEncoded,
    ParcelSent,
    ReceiptIssued,
    Sent,
    Stepped,
    StepRepeated,
    Trained,
)
from orbital_rebalancer.records.log import Commit, Delivery, Lease, Plan, Succession
from orbital_rebalancer.scenario.planning_charge import MIN_CHARGE_S

SETTINGS = {
    "training.aggregator": "orbit",
    "constellation.satellites_per_plane": 8,
    "data.tiles_per_satellite": 100,
    "training.samples_per_round": 32,
    "training.flops": 1e9,
    "training.stop_on_plateau": False,
    "training.horizon_s": 110,
}
LEADERSHIP_TRANSFER_S = 20.0

EDITS = []
expect_code = partial(register_edit, EDITS)


def find_abandoned_commit(run):
    """Return the hash and the record of the first commit with reports that lost to a takeover."""
    resolver = ChainResolver()
    list(resolver.iterate_committed(payload for _, _, payload in run.build_entries()))
    return next(
        (digest, run.records[run.entry_indices[digest]])
        for digest, record in resolver.provisional.items()
        if type(record) is Commit and record.reported.any()
    )


def find_checkpoint(run):
    delivery = run.find_record(Delivery, lambda record: record.checkpoints)
    return delivery, delivery.checkpoints[0]


def find_succession(run, cause):
    return run.find_record(Succession, lambda record: record.cause == cause)


def remove_receptions(run, kind):
    keys = {
        event.bundle for event in run.events if type(event) is ParcelSent and event.kind == kind
    }
    run.remove_events(BundleReceived, lambda event: event.bundle in keys)


def halve_tensors(run, kind, max_byte_count=np.inf):
    run.edit_events(
        ParcelSent,
        lambda event: (
            {"tensor_byte_count": int(min(event.tensor_byte_count // 2, max_byte_count))}
            if event.kind == kind
            else {}
        ),
    )


@expect_code("broken-hash-chain")
def deliver_abandoned_fork(run):
    delivery = [record for record in run.records if type(record) is Delivery][-1]
    run.edit_record(delivery, previous_hash=find_abandoned_commit(run)[0])


@expect_code("round-without-version")
def commit_rounds_without_checkpoint(run):
    run.edit_record(find_checkpoint(run)[0], checkpoints=())


@expect_code("version-not-consecutive")
def version_uncommitted_round(run):
    delivery, checkpoint = find_checkpoint(run)
    checkpoint = replace(checkpoint, round_count=checkpoint.round_count + 1)
    run.edit_record(delivery, checkpoints=(checkpoint,))


@expect_code("commit-before-arrival")
def commit_checkpoint_early(run):
    delivery, _ = find_checkpoint(run)
    run.edit_record(delivery, time_s=delivery.time_s - run.scenario.ground.round_overhead_s - 0.01)


@expect_code("uncharged-ground-time")
def commit_checkpoint_before_its_evaluation(run):
    delivery, _ = find_checkpoint(run)
    run.edit_record(delivery, time_s=delivery.time_s - 0.01)


@expect_code("commit-before-arrival")
def commit_without_report(run):
    remove_receptions(run, "Report")


@expect_code("wrong-checkpoint")
def downlink_model_of_another_round(run):
    delivery, checkpoint = find_checkpoint(run)
    later = run.find_record(Delivery, lambda item: item.checkpoints and item is not delivery)
    checkpoint = replace(checkpoint, data_hash=later.checkpoints[0].data_hash)
    run.edit_record(delivery, checkpoints=(checkpoint,))


@expect_code("wrong-checkpoint")
def store_another_model_than_arrived(run):
    delivery, checkpoint = find_checkpoint(run)
    model = replace(checkpoint.model, files=run.records[0].files)
    run.edit_record(delivery, checkpoints=(replace(checkpoint, model=model),))


@expect_code("wrong-checkpoint")
def round_checkpoint_too_coarsely(run):
    run.edit_events(ModelEncoded, lambda event: {"max_error": 4 * event.max_error})


@expect_code("wrong-broadcast")
def broadcast_initial_model_in_every_round(run):
    _, step = run.find_event(Stepped)
    run.edit_events(ModelEncoded, lambda event: {"source_hash": step.before.parameter_hash})


@expect_code("wrong-base-model")
def omit_frozen_weights_from_first_round(run):
    plan = run.find_record(Plan, lambda plan: plan.round)
    recipe = replace(plan.schedule.recipe, omits_frozen=True)
    run.edit_record(plan, schedule=replace(plan.schedule, recipe=recipe))


@expect_code("wrong-server-step")
def step_from_initial_state_in_every_round(run):
    _, step = run.find_event(Stepped)
    hashes = {"parameter_hash": step.before.parameter_hash}
    run.edit_events(Stepped, lambda event: {"before": event.before._replace(**hashes)})


@expect_code("leader-without-lease")
def lead_before_grant_arrives(run):
    succession = find_succession(run, "lease")
    run.edit_record(succession, time_s=succession.time_s - 0.001)


@expect_code("leader-without-lease")
def lead_under_revocation(run):
    run.edit_record(run.find_record(Lease), holder=None)


@expect_code("leader-without-lease")
def lead_after_expiry(run):
    lease = run.find_record(Lease)
    run.edit_record(lease, expiry_s=lease.time_s + 1)


@expect_code("leader-without-lease")
def plan_without_succession(run):
    previous = run.find_record(Plan, lambda plan: plan.schedule.deadline_s > LEADERSHIP_TRANSFER_S)
    run.edit_record(find_succession(run, "handover"), leader=previous.schedule.leader)


@expect_code("leader-without-state")
def transfer_leadership_without_model(run):
    halve_tensors(run, "Replication", run.records[0].parameter_count)


@expect_code("leader-without-state")
def omit_pretrained_weights_from_grant(run):
    run.edit_events(ModelEncoded, lambda event: {"is_pretrained": True})


@expect_code("unreported-knowledge")
def close_inherited_plan_with_reports(run):
    commit = run.records[run.entry_indices[find_succession(run, "takeover").previous_hash]]
    run.edit_record(commit, round=run.find_record(Commit, lambda record: record.round).round)


@expect_code("unreported-knowledge")
def replace_commit_that_was_extended(run):
    commit = run.find_record(Commit, lambda record: record.round)
    run.records[-1] = replace(commit, wall_s=commit.wall_s + 1)


@expect_code("unplanned-traffic")
def root_plan_at_station(run):
    hops = run.find_record(Plan, lambda plan: plan.round).schedule.hops
    hops["contact"][hops["contact"] == LOOPBACK_CONTACT] = 0


@expect_code("trained-unowned-tile")
def train_on_foreign_tiles_on_abandoned_fork(run):
    epoch = find_abandoned_commit(run)[1].epoch
    run.edit_events(Trained, lambda event: {"ranges": [(0, 1)]} if event.epoch == epoch else {})


@expect_code("unplanned-handoff")
def return_intact_tile(run):
    run.edit_record(run.find_record(Commit, lambda commit: commit.round), returns=((1, 0, 1),))


@expect_code("delete-before-commit")
def delete_without_renewal(run):
    remove_receptions(run, "Notice")


@expect_code("delete-before-release")
def delete_before_owner_reports(run):
    for commit in (record for record in run.records if type(record) is Commit):
        commit.reported[:] = False


@expect_code("deleted-owned-tile")
def delete_after_provisional_handoff(run):
    plan, commit = run.find_commit(lambda commit: len(commit.handoffs))
    opening_plan = run.find_record(Plan, lambda plan: plan.epoch == commit.handoff_epochs[0])
    transfer, *tiles = commit.handoffs.item(0)
    source = int(opening_plan.schedule.transfers["source"][transfer])
    index, _ = run.find_event(Sent, lambda event: event.epoch == commit.epoch + 1)
    run.events.insert(index, Deleted(source, plan.get_delivered_epoch(), [tuple(tiles)]))


@expect_code("deleted-owned-tile")
def delete_receipted_copy_before_its_commit(run):
    plan, commit = run.find_commit(lambda commit: len(commit.handoffs))
    _, receipt = run.find_event(ReceiptIssued, lambda event: event.epoch == commit.epoch)
    index, _ = run.find_event(Sent, lambda event: event.epoch == commit.epoch + 1)
    run.events.insert(index, Deleted(receipt.satellite, plan.get_delivered_epoch(), receipt.ranges))


@expect_code("wrong-nominal-size")
def charge_parcel_at_real_size(run):
    run.edit_events(ParcelSent, lambda event: {"bits": 8.0 * event.byte_count})


@expect_code("wrong-nominal-size")
def charge_half_of_checkpoint_as_tensor(run):
    halve_tensors(run, "Report")


@expect_code("implausible-byte-count")
def shrink_parcel_at_relay(run):
    run.edit_events(ParcelSent, lambda event: {"byte_count": event.byte_count - event.source})


@expect_code("history-malformed")
def send_parcel_without_segments(run):
    run.edit_event(run.find_event(ParcelSent)[1], segments=[])


@expect_code("rate-exceeded")
def send_parcel_too_fast(run):
    run.edit_events(ParcelSent, lambda event: {"bits": 1.1 * event.bits})


@expect_code("closed-link")
def send_parcel_on_another_contact(run):
    _, parcel = run.find_event(ParcelSent)
    run.edit_event(parcel, contact=parcel.contact ^ 1)


@expect_code("link-overlap")
def send_parcel_during_hops(run):
    run.edit_events(
        ParcelSent, lambda event: {"segments": [(event.segments[0][0], event.segments[-1][1])]}
    )


@expect_code("causality")
def skip_last_hop_of_report(run):
    ground = len(run.stores)
    run.remove_events(ParcelSent, lambda event: event.kind == "Report" and event.target >= ground)


@expect_code("causality")
def receive_parcels_without_debit(run):
    run.remove_events(LoadDebited, lambda event: event.key.startswith("receive"))


@expect_code("causality")
def debit_receptions_as_transmissions(run):
    run.edit_events(LoadDebited, lambda event: {"key": event.key.replace("receive", "send")})


@expect_code("causality")
def debit_receptions_of_other_bundles(run):
    run.edit_events(LoadDebited, lambda event: {"key": event.key.replace("receive ", "receive 9")})


@expect_code("uncharged-energy")
def debit_receptions_at_half_power(run):
    run.edit_events(
        LoadDebited,
        lambda event: (
            {"loads": [(start_s, end_s, power_w / 2) for start_s, end_s, power_w in event.loads]}
            if event.key.startswith("receive")
            else {}
        ),
    )


@expect_code("causality")
def repeat_step_before_sum_arrives(run):
    _, step = run.find_event(StepRepeated)
    run.edit_event(step, start_s=run.find_commit(lambda item: item.epoch == step.epoch)[1].time_s)


@expect_code("causality")
def deliver_parcel_across_link_drop(run):
    _, parcel = run.find_event(ParcelSent)
    link, (start_s, _) = (parcel.source, parcel.target), parcel.segments[0]
    run.events.insert(1, FaultInjected("row-9", "link_drop", link, False, start_s, 1.0))


@expect_code("uncharged-energy")
def send_parcels_without_debit(run):
    run.remove_events(LoadDebited, lambda event: event.key.startswith("send"))


@expect_code("uncharged-energy")
def repeat_steps_without_debit(run):
    run.remove_events(LoadDebited, lambda event: event.key.startswith("step"))


def delay_load_debit(run, key_prefix):
    index, _ = run.find_event(LoadDebited, lambda event: event.key.startswith(key_prefix))
    run.events.insert(-1, run.events.pop(index))


@expect_code("action-before-debit")
def send_parcel_before_its_debit(run):
    delay_load_debit(run, "send")


@expect_code("action-before-debit")
def repeat_step_before_its_debit(run):
    delay_load_debit(run, "step")


@expect_code("uncharged-repeat")
def send_parcel_twice_in_one_term(run):
    run.events.insert(*run.find_event(ParcelSent))


@expect_code("log-malformed")
def grant_lease_to_an_unknown_satellite(run):
    run.edit_record(run.find_record(Lease), holder=len(run.stores))


@expect_code("below-reserve")
def spend_reserve_on_parcel(run):
    run.events.insert(-1, LoadDebited(0, "send", [(100.0, 101.0, 1e6)]))


@expect_code("budget-exceeded")
def leave_bundles_out_of_budget(run):
    loads = [load for event in run.events if type(event) is Debited for load in event.loads]
    plan_energy_wh = sum((end_s - start_s) * power_w for start_s, end_s, power_w in loads) / 3600
    run.edit_scenario("training", energy_budget_wh=plan_energy_wh + 0.001)


@expect_code("uncharged-step-time")
def step_faster_than_processor(run):
    run.edit_scenario("training", flops=0.9 * run.scenario.training.flops)


@expect_code("uncharged-step-time")
def repeat_step_in_no_time(run):
    run.edit_events(StepRepeated, lambda event: {"end_s": event.start_s})


@expect_code("uncharged-step-time")
def step_before_sum_arrives(run):
    plan = run.find_record(Plan, lambda plan: plan.round)
    duration_s = plan.schedule.deadline_s - plan.schedule.start_s
    run.edit_record(plan, schedule=replace(plan.schedule, step_s=duration_s))


@expect_code("uncharged-planning-time")
def grant_before_first_plan(run):
    run.edit_scenario("planner", planning_s=1.01 * run.find_record(Lease).time_s)


@expect_code("uncharged-planning-time")
def solve_flows_at_ground_speed(run):
    plan = run.find_record(
        Plan, lambda plan: plan.schedule.transfers["tile_count"].any() and plan.epoch > 2
    )
    plan_age_s = MIN_CHARGE_S
    run.edit_record(plan, schedule=replace(plan.schedule, plan_age_s=plan_age_s))


def edit_later_round(run, build_changes):
    plan = run.find_record(Plan, lambda plan: plan.round and plan.epoch > 3)
    assert plan.schedule.strategy_search_s is not None
    run.edit_record(plan, schedule=replace(plan.schedule, **build_changes(plan.schedule)))


@expect_code("uncharged-planning-time")
def apply_strategy_before_its_search_ends(run):
    edit_later_round(run, lambda schedule: {"strategy_search_s": schedule.start_s})


@expect_code("uncharged-planning-time")
def backdate_strategy_search(run):
    edit_later_round(run, lambda schedule: {"strategy_search_s": schedule.start_s - 4.5})


@expect_code("uncharged-planning-time")
def transfer_leadership_before_path_search_ends(run):
    last_s = max(record.schedule.start_s for record in run.records if isinstance(record, Plan))
    edit_later_round(run, lambda _: {"path_search_s": last_s})


@expect_code("uncharged-planning-time")
def change_algorithm_without_search(run):
    for plan in [record for record in run.records if isinstance(record, Plan)]:
        run.edit_record(plan, schedule=replace(plan.schedule, strategy_search_s=0.0))
    edit_later_round(run, lambda schedule: {"recipe": replace(schedule.recipe, algorithm="other")})


@expect_code("uncharged-planning-time")
def backdate_strategy_search_to_an_earlier_plan(run):
    plans = [record for record in run.records if type(record) is Plan]
    searches_s = {plan.schedule.strategy_search_s for plan in plans}
    start_s = next(
        item.schedule.start_s for item in plans if item.schedule.start_s not in searches_s
    )
    for plan in plans[-3:]:
        state = msgspec.msgpack.decode(plan.schedule.planner_state)
        state["decision"]["search_s"] = start_s
        changes = {"strategy_search_s": start_s, "planner_state": msgspec.msgpack.encode(state)}
        run.edit_record(plan, schedule=replace(plan.schedule, **changes))


@expect_code("uncharged-planning-time")
def apply_another_strategy_than_was_searched(run):
    plan = [record for record in run.records if type(record) is Plan][-1]
    state = msgspec.msgpack.decode(plan.schedule.planner_state)
    state["decision"]["action"][1] += 1  # its option_index
    schedule = replace(plan.schedule, planner_state=msgspec.msgpack.encode(state))
    run.edit_record(plan, schedule=schedule)


def replace_bundle_chains(run, kind):
    """The bundles of kind keep their sizes and times, but hold the chain of the first lease."""
    names = {item.bundle for item in run.events if type(item) is ParcelSent and item.kind == kind}
    head_hash = find_succession(run, "lease").previous_hash.hex()
    run.edit_events(
        BundleReceived, lambda event: {"head_hash": head_hash} if event.bundle in names else {}
    )


@expect_code("commit-before-arrival")
def commit_on_an_unrelated_report(run):
    replace_bundle_chains(run, "Report")


@expect_code("leader-without-lease")
def take_over_on_an_unrelated_replication(run):
    replace_bundle_chains(run, "Replication")


@expect_code("leader-without-state")
def transfer_leadership_an_unrelated_model(run):
    replace_bundle_chains(run, "Replication")


@expect_code("causality")
def repeat_step_with_an_unrelated_sum(run):
    replace_bundle_chains(run, "Replication")


@expect_code("causality")
def omit_all_parcels_of_a_heartbeat(run):
    _, parcel = run.find_event(ParcelSent, lambda event: event.kind == "Heartbeat")
    run.remove_events(ParcelSent, lambda event: event.bundle == parcel.bundle)


@expect_code("causality")
def omit_first_hop_of_a_renewal(run):
    _, parcel = run.find_event(ParcelSent, lambda event: event.kind == "Notice")
    run.remove_events(ParcelSent, lambda event: event == parcel)


@expect_code("wrong-nominal-size")
def halve_charge_of_a_heartbeat(run):
    _, parcel = run.find_event(ParcelSent, lambda event: event.kind == "Heartbeat")
    run.edit_event(parcel, bits=parcel.bits / 2)


@expect_code("wrong-server-step")
def misname_the_sum_of_a_step_that_a_standby_repeats(run):
    checksums = [event.update_checksum for event in run.events if type(event) is Stepped]
    _, step = run.find_event(Stepped, lambda event: checksums.count(event.update_checksum) > 1)
    run.edit_event(step, update_checksum=step.update_checksum ^ 1)


@expect_code("deleted-absent-tile")
def delete_tiles_that_the_store_lacks(run):
    _, event = run.find_event(Deleted, lambda event: event.ranges)
    run.edit_event(event, ranges=[(first + 10**6, stop + 10**6) for first, stop in event.ranges])


@expect_code("processor-overlap")
def repeat_step_during_training(run):
    _, trained = run.find_event(Trained)
    step = StepRepeated(trained.satellite, trained.epoch, trained.start_s, trained.end_s)
    run.events.insert(-1, step)
