"""Compares the recorded actions of the nodes with the log: deletions, rounds, steps and links."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import numpy as np

from orbital_rebalancer.records.log import Commit

from .audit import NO_OWNER, Audit, Link
from .batteries import audit_batteries
from .files import Events, list_ids, read_contacts
from .losses import audit_losses

TOLERANCE_S = 1e-6


def group_events(history: Iterable[dict[str, Any]]) -> Events:
    """Each Deleted event gains plan_epoch, the epoch of the plan that its satellite executed."""
    events: Events = defaultdict(list)
    plan_epochs: dict[int, int] = {}
    for event in history:
        events[event["event"]].append(event)
        if event["event"] == "Debited":
            plan_epochs[event["satellite"]] = event["epoch"]
        elif event["event"] == "Deleted":
            event["plan_epoch"] = plan_epochs[event["satellite"]]
    return events


def audit_history(audit: Audit, events: Events, summary: dict[str, Any]) -> None:
    for audit_events in audit_deletions, audit_rounds, audit_steps, audit_rewinds, audit_links:
        audit_events(audit, events)
    audit_batteries(audit, events, summary)
    if audit.local_satellites is None:
        audit_losses(audit, events, summary)


def audit_deletions(audit: Audit, events: Events) -> None:
    """As far as its plan's fork knows, another node must own and hold each deleted tile."""
    for event in () if audit.genesis.has_archive else events["Deleted"]:
        link = audit.links[audit.plans[event["plan_epoch"]].previous_hash]
        owners = link.owners[ids := list_ids(event["ranges"])]
        is_last = link.is_missing[ids] | np.append(link.silent, False)[owners]
        is_last |= np.isin(owners, [event["satellite"], NO_OWNER])
        detail = event["plan_epoch"], event["satellite"], ids[is_last][:3].tolist()
        audit.require_valid(not is_last.any(), "P1 no last copy is deleted", detail)


def audit_rounds(audit: Audit, events: Events) -> None:
    """Each committed update was computed once, from its round's model and its owner's tiles."""
    updates = defaultdict(list)
    for event in events["Trained"] + events["GroundTrained"]:
        updates[event.get("satellite", audit.ground_index), event["checksum"]].append(event)
    applied_keys = set()
    for commit in filter(Commit.get_round, audit.commits):
        owners, sampled = audit.links[commit.previous_hash].owners, [list_ids(())]
        for node, sample_count, checksum in commit.get_round().contributions.tolist():
            if commit.exchange:
                rows = {row[1]: row[2:] for row in commit.exchange.applied if row[0] == node}
                matches = [event for event in updates[node, checksum] if event["epoch"] in rows]
            else:
                key = commit.epoch, audit.plans[commit.epoch].round.broadcast_hash
                matches = [
                    e for e in updates[node, checksum] if (e["epoch"], e["model_hash"]) == key
                ]
            detail = commit.epoch, node
            audit.require_valid(matches, "P3 training is recorded", detail)
            for event in matches[-1:]:
                sampled.append(ids := list_ids(event["ranges"]))
                is_owned = len(ids) == sample_count and (owners[ids] == node).all()
                audit.require_valid(is_owned, "P3 trained by the owner", detail)
                key = node, event["epoch"]
                audit.require_valid(key not in applied_keys, "P3 update is applied once", detail)
                applied_keys.add(key)
                if commit.exchange:
                    staleness = commit.model.version - 1 - event["model_version"]
                    is_equal = rows[event["epoch"]][0] == staleness
                    audit.require_valid(is_equal, "P3 staleness", detail)
        ids = np.concatenate(sampled)
        audit.require_valid(len(np.unique(ids)) == len(ids), "P3 once", commit.epoch)


def audit_steps(audit: Audit, events: Events) -> None:
    """Require that a checkpoint is the result of exactly the rounds of its own chain."""
    inputs, outputs = defaultdict(set), defaultdict(set)
    for event in events["Stepped"]:
        inputs[event["update_checksum"]].add(tuple(event["before"]))
        outputs[event["update_checksum"]].add(tuple(event["after"]))
    for commit in filter(Commit.get_round, audit.commits):
        link = audit.links[commit.previous_hash]
        previous = link.checksum
        checksum = int(commit.get_round().contributions["checksum"].sum())
        audit.require_valid(outputs[checksum], "P3 step is recorded", commit.epoch)
        audit.require_valid(
            len(outputs[checksum]) <= len(inputs[checksum]), "P2 replicas agree", commit.epoch
        )
        if outputs[previous] and inputs[checksum]:
            audit.require_valid(inputs[checksum] & outputs[previous], "P3 step input", commit.epoch)
        elif previous is None and inputs[checksum]:
            audit_first_step(audit, link, inputs[checksum], commit.epoch, events)
    sources = {(event["data_hash"], event["source_hash"]) for event in events["ModelEncoded"]}
    for checkpoint, link in audit.checkpoints:
        expected = {(checkpoint.data_hash, state[-1]) for state in outputs[link.checksum]}
        is_valid = checkpoint.round_count == link.round_count and (
            expected & sources or not expected
        )
        audit.require_valid(is_valid, "P2 checkpoint source", checkpoint.model.version)


def audit_first_step(
    audit: Audit, link: Link, inputs: set[Any], epoch: int, events: Events
) -> None:
    """After a lease or a rescue, the step starts from its chain's version, rounded or not."""
    name = audit.state_names.get(link.round_count)
    digests = (event["digest"] for event in events["StateStored"] if event["name"] == name)
    if hashes := {value for digest in digests for value in digest[-2:]}:
        encodings = events["ModelEncoded"]
        hashes |= {item["decoded_hash"] for item in encodings if item["source_hash"] in hashes}
        is_valid = any(state[-2] in hashes for state in inputs)
        audit.require_valid(is_valid, "P3 first step input", epoch)
    else:  # A kill can precede the flush of the StateStored event.
        audit.counts["unverified_first_step_count"] += 1


def audit_rewinds(audit: Audit, events: Events) -> None:
    """Only a restart of the whole job permits an uncharged repetition of a plan."""
    first_terms: dict[tuple[int, int], int] = {}
    for event in sorted(events["Sent"], key=lambda event: event["term"]):
        first_terms.setdefault((event["epoch"], event["attempt"]), event["term"])
    terms = {
        event["term"]
        for event in events["Rewound"]
        if first_terms.get((event["epoch"], event["attempt"]), np.inf) < event["term"]
    }
    audit.require_valid(len(terms) <= audit.restart_count, "P4 free repeats", terms)


def audit_links(audit: Audit, events: Events) -> None:
    """Each message, planned or not, fits into a contact, and its sender was not stopped."""
    contacts, outages = defaultdict(list), defaultdict(set)
    for source, target, *values in read_contacts(audit.directories[0]).tolist():
        contacts[source, target].append(values)
    for fault in events["FaultInjected"]:
        for node in fault["targets"] if fault["kind"] in ("crash", "pause") else ():
            outages[node].add((fault["time_s"], fault["time_s"] + fault["duration_s"]))
    for event in events["Sent"] + events["ParcelSent"]:
        segments = event.get("segments") or [(event["start_s"], event["end_s"])]
        first_s, last_s = segments[0][0] + TOLERANCE_S, segments[-1][1] - TOLERANCE_S
        duration_s = sum(end_s - start_s for start_s, end_s in segments) + TOLERANCE_S
        is_possible = any(
            start_s <= first_s and last_s <= end_s and event["bits"] <= rate_bps * duration_s
            for start_s, end_s, rate_bps, _ in contacts[event["source"], event["target"]]
        )
        audit.require_valid(is_possible, "links within a contact", event)
        if intervals := outages[event["source"]]:
            is_stopped = any(start_s < last_s and first_s < end_s for start_s, end_s in intervals)
            audit.require_valid(not is_stopped, "links of a stopped node", event)
