"""The chain of log entries and the copies of tiles (P1 to P3).

It allows more behaviours than the implementation has:

- Any leader may extend any entry that ever existed. This includes a leadership transfer, a
  takeover, a rescuer, a deposed leader, and a restart from an empty or stale disk.
- Every message stays deliverable for ever. This includes loss, duplication, reordering and
  partitions. A crashed or paused node takes no step, and a step syncs before it sends.
- Every entry contains the updates of all trainers. Any subset of valid updates is valid.
- A stale disk may return any stamp that the satellite could have written.

The implementation has a pin for each range of tiles where the model has a stamp for each tile.
Not modelled: fragments, relays, storage limits, tensors, clock skew and `resume`.
"""

import itertools
from typing import ClassVar, NamedTuple

from search import SATELLITE_NAMES, Violation, format_call, replace_item

CLAUSES = {
    "extends_head": "the ground appends any segment whose parent is in its log",
    "parent_hash": "the ground compares (term, view, epoch) instead of hashes",
    "lease_entry": "a new term leaves the head hash unchanged",
    "checkpoint": "the ground commits rounds without their checkpoint",
    "new_term": "the ground keeps a term whose surviving fork cannot commit",
    "plan_hash": "updates are matched by (term, view, epoch)",
    "plan_ownership": "a satellite trains on every tile that it holds",
    "fork_switch": "a satellite refuses an older epoch or another base hash",
    "receipt_sync": "a receipt may precede the sync",
    "receipt_stamp": "a receipt for a tile that is already held keeps its stamp",
    "monotonic_stamp": "a receipt may lower a stamp",
    "term_stamp": "a stamp is an epoch without a term",
    "committed_release": "provisional ownership permits deletion",
    "verified_release": "the ground's commit alone permits deletion",
    "release_stamp": "the owner releases without raising its own stamp",
    "stamp_comparison": "a release deletes a copy with any stamp",
    "separate_sums": "a leader adds the updates of a fork that it has met",
    "separate_handoffs": "a leader adopts the handoff of a fork that it has met",
}
"""By name, the behaviour without the clause."""
PROGRESS_CLAUSES = ("new_term", "fork_switch", "term_stamp")
ABSENT = -1
TERM_STRIDE = 1000
"""A position (term, epoch) is encoded as term * TERM_STRIDE + epoch."""


class Entry:
    """A lease (plan is None) or the outcome of a plan. Object identity represents the hash."""

    def __init__(self, parent, term, epoch, owners, plan=None, has_handoff=False, updates=()):
        self.parent, self.term, self.epoch, self.owners = parent, term, epoch, owners
        self.plan, self.has_handoff = plan, has_handoff
        self.updates = updates
        """(plan under which it was computed, satellite, tile) per update."""
        self.model = parent.model if parent and plan is None else self


class Plan:
    """A round on the model of parent. transfer is (tile, target) or None."""

    def __init__(self, parent, transfer):
        self.parent, self.transfer = parent, transfer
        self.term, self.epoch = parent.term, parent.epoch + 1


class ChainState(NamedTuple):
    log: tuple
    owners: tuple
    """Per tile, as the ground replays it from the handoffs in log."""
    plans: tuple
    receipts: frozenset
    """The plans whose target has sent a receipt."""
    stamps: tuple
    """Per copy index: the position on that satellite's copy of that tile, or ABSENT."""
    releases: tuple
    """Per copy index: the highest position that the satellite has released, or ABSENT."""
    last_plans: tuple
    """Per satellite. Used only without the clause fork_switch."""
    # Only the properties read the remaining fields.
    fault_count: int = 0
    damaged_copy_mask: int = 0
    damaged_owner_mask: int = 0
    """Per tile: a fault changed the copy of the committed owner."""
    damaged_releaser_mask: int = 0
    """Per tile: a fault changed the copy that the highest release had verified."""


class ChainModel:
    """The ground's log, the provisional forks and the satellites' copies of tiles."""

    WALK_ORDERS: ClassVar = {  # uniform parents give only short chains
        "issue_plan": lambda item: (-item[1].term, -item[1].epoch, -item[1].has_handoff),
        "commit_entry": lambda item: -item[1].has_handoff,
    }

    def __init__(self, bounds, removed_clause=None):
        self.bounds, self.removed_clause = bounds, removed_clause
        self.satellites, self.tiles = range(bounds.satellite_count), range(bounds.tile_count)
        self._objects, self._progress_results, self._plan_names = {}, {}, {}

    def intern_object(self, constructor, *arguments):
        """Return the same object for equal arguments."""
        result = self._objects.get(arguments)
        if result is None:
            result = self._objects[arguments] = constructor(*arguments)
            result.serial_number = len(self._objects)
        return result

    def build_initial_state(self):
        owners = tuple(tile % len(self.satellites) for tile in self.tiles)
        lease = self.intern_object(Entry, None, 1, 0, owners)
        stamps = tuple(
            self.get_position(lease) if owners[tile] == satellite else ABSENT
            for tile in self.tiles
            for satellite in self.satellites
        )
        last_plans = (None,) * len(self.satellites)
        return ChainState((lease,), owners, (), frozenset(), stamps, stamps, last_plans)

    def get_position(self, record):
        term = 0 if self.removed_clause == "term_stamp" else record.term
        return term * TERM_STRIDE + record.epoch

    def get_copy_index(self, tile, satellite):
        return tile * self.bounds.satellite_count + satellite

    def slice_tile(self, values, tile):
        return values[self.get_copy_index(tile, 0) : self.get_copy_index(tile + 1, 0)]

    def build_entry(self, state, plan, has_handoff, trained_plan):
        if self.removed_clause == "plan_ownership":
            copies = itertools.product(self.tiles, self.satellites)
            copies = [copy for copy in copies if state.stamps[self.get_copy_index(*copy)] != ABSENT]
        else:
            copies = enumerate(trained_plan.parent.owners)
        updates = tuple((trained_plan, satellite, tile) for tile, satellite in copies)
        owners = plan.parent.owners
        owners = replace_item(owners, *plan.transfer) if has_handoff else owners
        return self.intern_object(
            Entry, plan.parent, plan.term, plan.epoch, owners, plan, has_handoff, updates
        )

    def list_entries(self, state):
        """Return every entry that a leader may have written. A receipt may reach it or be lost."""
        entries = [entry for entry in state.log if entry.plan is None]
        for plan in state.plans:
            matches = [plan]
            if self.removed_clause == "plan_hash":
                position = self.get_position(plan)
                matches = [other for other in state.plans if self.get_position(other) == position]
            for trained_plan in matches:
                entries.append(self.build_entry(state, plan, False, trained_plan))
                if plan in state.receipts:
                    entries.append(self.build_entry(state, plan, True, trained_plan))
        return entries

    def list_actions(self, state):
        """Yield (method, *arguments). A method returns None if its step is disabled."""
        bounds, entries = self.bounds, self.list_entries(state)
        if len(state.plans) < bounds.plan_count:
            # Symmetry reduction: satellites that never had a tile are interchangeable.
            used = [plan.transfer[1] for plan in state.plans if plan.transfer]
            targets = self.satellites[: max([*used, *state.log[0].owners]) + 2]
            for parent in entries:
                yield self.issue_plan, parent, None
                for tile, target in itertools.product(self.tiles, targets):
                    if target != parent.owners[tile]:
                        yield self.issue_plan, parent, (tile, target)
        for plan in state.plans:
            if plan.transfer:
                yield self.store_tile, plan
                yield self.send_receipt, plan
            if self.removed_clause == "fork_switch":
                yield from ((self.admit_plan, plan, satellite) for satellite in self.satellites)
        for entry in entries:
            if entry.plan:
                yield self.commit_entry, entry, True
                yield self.commit_entry, entry, False
        if self.removed_clause in ("separate_sums", "separate_handoffs"):
            for entry, other in itertools.permutations(entries, 2):
                if entry.plan and other.plan and other.plan is not entry.plan:
                    yield self.commit_merged_entry, entry, other
        if max(entry.term for entry in state.log) < bounds.term_count:
            yield (self.start_term,)
        for tile in self.tiles:
            for entry in entries if self.removed_clause == "committed_release" else state.log:
                yield self.send_release, entry, tile
            yield from ((self.delete_copy, tile, satellite) for satellite in self.satellites)
            yield self.restore_tile, tile
        if state.fault_count < bounds.fault_count:
            for satellite in self.satellites:
                choices = [self.list_stale_stamps(state, tile, satellite) for tile in self.tiles]
                for stamps in itertools.product(*choices):
                    yield self.damage_disk, satellite, stamps

    def list_stale_stamps(self, state, tile, satellite):
        records = [plan for plan in state.plans if plan.transfer == (tile, satellite)]
        released = state.releases[self.get_copy_index(tile, satellite)]
        for entry in state.log:
            if entry.owners[tile] == satellite and self.get_position(entry) <= released:
                records.append(entry)
        return sorted({ABSENT, *map(self.get_position, records)})

    def issue_plan(self, state, parent, transfer):
        plans = {*state.plans, self.intern_object(Plan, parent, transfer)}
        return state._replace(plans=tuple(sorted(plans, key=lambda plan: plan.serial_number)))

    def admit_plan(self, state, plan, satellite):
        if self.removed_clause != "fork_switch":
            return state
        last_plan = state.last_plans[satellite]
        if last_plan and plan.epoch <= last_plan.epoch and plan.parent is not last_plan.parent:
            return None
        return state._replace(last_plans=replace_item(state.last_plans, satellite, plan))

    def store_tile(self, state, plan):
        """The bytes may arrive at any time after plan, even after the source deleted them."""
        index = self.get_copy_index(*plan.transfer)
        if state.stamps[index] != ABSENT:
            return None
        return state._replace(stamps=replace_item(state.stamps, index, self.get_position(plan)))

    def send_receipt(self, state, plan):
        index = self.get_copy_index(*plan.transfer)
        stamp = state.stamps[index]
        if stamp == ABSENT:
            if self.removed_clause != "receipt_sync":
                return None
        elif self.removed_clause == "monotonic_stamp":
            stamp = self.get_position(plan)
        elif self.removed_clause != "receipt_stamp":
            stamp = max(stamp, self.get_position(plan))
        receipts = state.receipts if plan in state.receipts else state.receipts | {plan}
        return state._replace(stamps=replace_item(state.stamps, index, stamp), receipts=receipts)

    def is_appendable(self, state, entry):
        head, parent = state.log[-1], entry.parent
        if self.removed_clause == "extends_head":
            return entry.term == head.term and parent in state.log
        if self.removed_clause == "parent_hash":
            return (parent.term, parent.epoch) == (head.term, head.epoch)
        if self.removed_clause == "lease_entry":
            return parent.model is head.model
        return parent is head

    def commit_entry(self, state, entry, has_checkpoint):
        if not (has_checkpoint or self.removed_clause == "checkpoint"):
            return None
        if not self.is_appendable(state, entry):
            return None
        if reason := self.find_commit_violation(state, entry, has_checkpoint):
            return Violation(reason)
        owners = state.owners
        owners = replace_item(owners, *entry.plan.transfer) if entry.has_handoff else owners
        return state._replace(log=(*state.log, entry), owners=owners)

    def commit_merged_entry(self, state, entry, other):
        """Commit entry with the updates or the handoff of other, which is on another fork."""
        if other.parent is not entry.parent or not self.is_appendable(state, entry):
            return None
        if self.removed_clause == "separate_sums":
            fields = entry.term, entry.epoch, entry.owners, entry.plan, entry.has_handoff
            merged = self.intern_object(Entry, entry.parent, *fields, entry.updates + other.updates)
            return self.commit_entry(state, merged, True)
        transfers = {item.plan.transfer for item in (entry, other) if item.has_handoff}
        if len({tile for tile, _ in transfers}) < len(transfers):
            return Violation("P1: one commit gives a tile two owners")
        return None

    def start_term(self, state):
        head, term = state.log[-1], max(entry.term for entry in state.log) + 1
        lease = self.intern_object(Entry, head, term, head.epoch, state.owners)
        return state._replace(log=(*state.log, lease))

    def send_release(self, state, entry, tile):
        """The owner at entry handles its commit renewal, which may be stale."""
        index, position = self.get_copy_index(tile, entry.owners[tile]), self.get_position(entry)
        stamp, mask = state.stamps[index], state.damaged_releaser_mask
        if stamp == ABSENT:
            if self.removed_clause != "verified_release":
                return None
        elif self.removed_clause != "release_stamp":
            stamp = max(stamp, position)
        if position >= max(self.slice_tile(state.releases, tile)):
            mask &= ~(1 << tile)
        return state._replace(
            stamps=replace_item(state.stamps, index, stamp),
            releases=replace_item(state.releases, index, max(state.releases[index], position)),
            damaged_releaser_mask=mask,
        )

    def delete_copy(self, state, tile, satellite):
        index = self.get_copy_index(tile, satellite)
        if state.stamps[index] == ABSENT:
            return None
        for position in self.list_surplus_positions(state, tile, satellite):
            if state.stamps[index] <= position or self.removed_clause == "stamp_comparison":
                return state._replace(stamps=replace_item(state.stamps, index, ABSENT))
        return None

    def list_surplus_positions(self, state, tile, satellite):
        """Yield the positions of the renewals that omit tile from satellite's retained set."""
        for releaser, released in enumerate(self.slice_tile(state.releases, tile)):
            if releaser != satellite and released != ABSENT:
                yield released
                for entry in state.log:
                    if self.get_position(entry) > released:
                        if entry.owners[tile] == satellite:
                            break
                        yield self.get_position(entry)

    def restore_tile(self, state, tile):
        """Send the owner a retained copy, or else the ground archive's."""
        index = self.get_copy_index(tile, state.owners[tile])
        if state.stamps[index] != ABSENT:
            return None
        stamp = self.get_position(state.log[-1])
        return state._replace(stamps=replace_item(state.stamps, index, stamp))

    def damage_disk(self, state, satellite, stamps):
        result = state
        for tile, stamp in enumerate(stamps):
            index = self.get_copy_index(tile, satellite)
            if stamp != state.stamps[index]:
                is_owner = state.owners[tile] == satellite
                is_releaser = state.releases[index] == max(self.slice_tile(state.releases, tile))
                result = result._replace(
                    stamps=replace_item(result.stamps, index, stamp),
                    fault_count=state.fault_count + 1,
                    damaged_copy_mask=result.damaged_copy_mask | 1 << index,
                    damaged_owner_mask=result.damaged_owner_mask | is_owner << tile,
                    damaged_releaser_mask=result.damaged_releaser_mask | is_releaser << tile,
                )
        return result

    def find_commit_violation(self, state, entry, has_checkpoint):
        if any(update in logged.updates for logged in state.log for update in entry.updates):
            return "a sum is applied twice"
        if entry.epoch != state.log[-1].epoch + 1:
            return "P2: the version does not follow the committed one"
        if not has_checkpoint:
            return "P2: the ground has no tensors for the committed version"
        if len({tile for _, _, tile in entry.updates}) < len(entry.updates):
            return "P3: a round counts a tile twice"
        for plan, satellite, tile in entry.updates:
            if state.owners[tile] != satellite:
                return "P3: a round counts a tile from a satellite that does not own it"
            if plan.parent.model is not state.log[-1].model:
                return "an update is applied to another model than it was computed on"
        return None

    def find_state_violation(self, state):
        loss_mask = state.damaged_owner_mask
        if state.fault_count > 1:
            loss_mask = state.damaged_releaser_mask
        for tile, owner in enumerate(state.owners):
            index = self.get_copy_index(tile, owner)
            if state.stamps[index] != ABSENT:
                continue
            if not state.damaged_copy_mask >> index & 1:
                return f"P1: owner {SATELLITE_NAMES[owner]} lacks tile {tile} without a disk fault"
            if max(self.slice_tile(state.stamps, tile)) == ABSENT and not loss_mask >> tile & 1:
                return f"P1: tile {tile} has no copy, and no fault hit a disk while it owned it"
        return None

    def find_progress_violation(self, state):
        """Run a fault-free continuation with each entry of the term as the surviving head."""
        for head in self.list_entries(state):
            if head.term == state.log[-1].term:
                key = (head, state.log, state.stamps, state.releases, state.last_plans)
                if key not in self._progress_results:
                    self._progress_results[key] = self.run_continuation(state, head)
                if reason := self._progress_results[key]:
                    return f"progress from {self.format_argument(head)}: {reason}"
        return None

    def run_continuation(self, state, head):
        """Commit a further version, end the term and free all copies. Return None on success."""
        segment, ancestor = [], head
        while ancestor is not None and ancestor is not state.log[-1]:
            segment.insert(0, ancestor)
            ancestor = ancestor.parent
        if ancestor is None:
            if head not in state.log:
                if self.removed_clause == "new_term":
                    return "no further version can commit"
                state = self.start_term(state)
            head, segment = state.log[-1], []
        plan = self.intern_object(Plan, head, None)
        if any(self.admit_plan(state, plan, owner) is None for owner in head.owners):
            return "an owner refuses the next plan"
        for entry in [*segment, None]:
            for tile in self.tiles:
                state = self.restore_tile(state, tile) or state
            entry = entry or self.build_entry(state, plan, False, plan)
            state = self.commit_entry(state, entry, True)
            if isinstance(state, Violation):
                return state.reason
        state = self.start_term(state)
        for tile, owner in enumerate(state.owners):
            state = self.send_release(state, state.log[-1], tile)
            for satellite in self.satellites:
                state = self.delete_copy(state, tile, satellite) or state
            stamps = self.slice_tile(state.stamps, tile)
            if [index for index, stamp in enumerate(stamps) if stamp != ABSENT] != [owner]:
                return f"the owner is not the only holder of tile {tile} after the term"
        return None

    def format_argument(self, value):
        if not isinstance(value, Plan | Entry):
            return str(value)
        if isinstance(value, Plan):
            return self._plan_names.setdefault(value, f"plan{len(self._plan_names) + 1}")
        if value.plan is None:
            return f"lease{value.term}"
        details = [self.format_argument(value.plan)] + ["handoff"] * value.has_handoff
        if value.updates and value.updates[0][0] is not value.plan:
            details.append(f"updates of {self.format_argument(value.updates[0][0])}")
        return f"entry({', '.join(details)})"

    def format_action(self, action):
        if action[0] != self.issue_plan:
            return format_call(action, self.format_argument)
        plan = self.intern_object(Plan, *action[1:])
        text = f"issue_plan {self.format_argument(plan)} at ({plan.term}, {plan.epoch})"
        text += f" after {self.format_argument(plan.parent)}"
        if plan.transfer:
            tile, target = plan.transfer
            source = plan.parent.owners[tile]
            text += f": tile {tile} from {SATELLITE_NAMES[source]} to {SATELLITE_NAMES[target]}"
        return text
