"""Breadth-first search and random walks over an explicit-state model.

A model has build_initial_state, list_actions, find_state_violation, find_progress_violation,
format_action and WALK_ORDERS. An action is (method, *arguments). Its method returns the next state,
or None if the action is disabled.
"""

import random
from collections import deque
from typing import NamedTuple

SATELLITE_NAMES = "ABCDEFGHIJKLMNOP"
SATELLITE_ARGUMENTS = ("satellite", "target")


class Bounds(NamedTuple):
    satellite_count: int = 3
    tile_count: int = 1
    plan_count: int = 3
    """Plans over all forks and terms. Each has a round and at most one transfer."""
    term_count: int = 2
    fault_count: int = 1
    """Disk faults in `chain`. Elsewhere, crashes, old disks and unconfirmed transfers."""
    standby_count: int = 1
    message_count: int = 2
    """Recruitments, dismissals and leadership transfers, over all forks."""
    has_leadership_transfers: int = 1
    rescue_count: int = 1
    walk_count: int = 1000
    step_count: int = 150
    first_seed: int = 0


class Violation(NamedTuple):
    """Replaces the successor state of a step that violates a property."""

    reason: str


def replace_item(values, index, value):
    return (*values[:index], value, *values[index + 1 :])


def format_call(action, format_value=str):
    method, *values = action
    arguments = [
        f"{name}={SATELLITE_NAMES[value] if name in SATELLITE_ARGUMENTS else format_value(value)}"
        for name, value in zip(method.__code__.co_varnames[2:], values, strict=False)
    ]
    return " ".join([method.__name__, *arguments])


def list_successors(model, state):
    for action in model.list_actions(state):
        successor = action[0](state, *action[1:])
        if successor is not None and successor != state:
            yield action, successor


def find_violation(model, state, checks_progress=True):
    if isinstance(state, Violation):
        return state.reason
    reason = model.find_state_violation(state)
    return reason or (model.find_progress_violation(state) if checks_progress else None)


def print_counterexample(model, actions, state):
    for number, action in enumerate(actions, 1):
        print(f"  {number}. {model.format_action(action)}")
    print(f"  => {find_violation(model, state)}", flush=True)


def search_states(model, checks_progress=True):
    """Search breadth first, and print a shortest counterexample. Return whether there is one."""
    initial_state = model.build_initial_state()
    parents, queue = {initial_state: None}, deque([initial_state])
    shared_values = {}
    while queue:
        parent = queue.popleft()
        for _, state in list_successors(model, parent):
            if state in parents:
                continue
            state = state._make([shared_values.setdefault(value, value) for value in state])
            parents[state] = parent
            if find_violation(model, state, checks_progress):
                print_counterexample(model, build_trace(model, parents, state), state)
                return True
            queue.append(state)
    print(f"  no violation in {len(parents):,} states", flush=True)
    return False


def build_trace(model, parents, state):
    actions = []
    while (parent := parents[state]) is not None:
        successors = list_successors(model, parent)
        actions.insert(0, next(action for action, other in successors if other == state))
        state = parent
    return actions


def choose_step(model, state, weights, rng):
    """Return a random enabled (action, successor), or None. weights is per method name."""
    groups = {}
    for action in model.list_actions(state):
        groups.setdefault(action[0].__name__, []).append(action)
    for name in groups:
        if name not in weights:
            weights[name] = 10 ** rng.uniform(-1.5, 0)
    for name in sorted(groups, key=lambda name: rng.expovariate(weights[name])):
        actions = groups[name]
        rng.shuffle(actions)
        if (key := model.WALK_ORDERS.get(name)) and rng.random() < 0.7:
            actions.sort(key=key)
        for action in actions:
            successor = action[0](state, *action[1:])
            if successor is not None and successor != state:
                return action, successor
    return None


def run_walks(model_class, bounds, removed_clause):
    """Run one walk per seed, and print the first counterexample. Return whether there is one."""
    step_count = 0
    for seed in range(bounds.first_seed, bounds.first_seed + bounds.walk_count):
        model, rng = model_class(bounds, removed_clause), random.Random(seed)
        state, actions, weights = model.build_initial_state(), [], {}
        while len(actions) < bounds.step_count:
            if (step := choose_step(model, state, weights, rng)) is None:
                break
            action, state = step
            actions.append(action)
            if find_violation(model, state):
                print(f"  seed {seed}")
                print_counterexample(model, actions, state)
                return True
        step_count += len(actions)
    print(f"  no violation in {bounds.walk_count:,} walks, {step_count:,} steps")
    return False
