"""Compares what the leaders recorded with the commit log (P2)."""

from collections.abc import Sequence

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.records.facts import Inventories
from orbital_rebalancer.records.history import Appended, Elected, Published
from orbital_rebalancer.records.run_files import Term


def check_leadership(
    log: LogReplay, terms: Sequence[Term], history: History, findings: Findings
) -> None:
    """Check every Elected, Appended and Published event, and that none is absent."""
    report, entry_count = findings.add_violation, len(log.entry_terms)
    first_indices = {term: first_index for term, _, first_index in terms}
    durable_counts: dict[int, int] = {}  # per term, the entries that its leader knew to be durable
    published, unordered = set(), []
    for event in history.leader_events:
        if isinstance(event, Elected):
            first_index = first_indices.get(event.term)
            if event.term in durable_counts or first_index is None:
                report("election-mismatch", f"{event} repeats a term or has none in the log")
            elif event.entry_count < first_index:
                report("election-mismatch", f"{event}, but the log had {first_index} entries")
            if event.entry_count > entry_count:
                report("appended-entry-lost", f"{event}, but the log has {entry_count} entries")
            durable_counts[event.term] = event.entry_count
        elif isinstance(event, Appended):
            if event.term not in durable_counts:
                report("election-mismatch", f"{event} precedes the Elected event of its term")
            if log.entry_terms[event.entry_index : event.entry_index + 1] != [event.term]:
                report("appended-entry-lost", f"the log does not hold the entry of {event}")
            durable_counts[event.term] = event.entry_index + 1
        elif isinstance(event, Published):
            published.add((event.epoch, event.attempt))
            logged = log.plans.get((event.epoch, event.attempt))
            is_early = logged is None or logged.entry_index >= durable_counts.get(event.term, 0)
            if logged and logged.plan.schedule.leader is not None and not history.is_single_host:
                unordered.append((event, logged.entry_index))
                is_early = False
            if is_early:
                report("published-before-durable", f"{event} precedes the append of its plan")
            elif event.model_version != (version := log.epochs[event.epoch - 1].base.round_count):
                report("published-before-durable", f"{event}, but version {version} was durable")
    # A leading satellite and the coordinator can write to different hosts' files.
    for event, entry_index in unordered:
        if entry_index >= durable_counts.get(event.term, 0):
            message = f"{event}, but its term never confirmed the plan"
            is_in_gap = history.has_gap_between(event.epoch - 1, event.epoch)
            findings.add_missing_evidence("published-before-durable", message, is_in_gap)

    first_epochs: dict[int, int] = {}
    for index, (term, epoch) in enumerate(zip(log.entry_terms, log.entry_epochs, strict=True)):
        if not isinstance(log.facts.get(index), Inventories):  # Host 0 appends it in any term.
            first_epochs.setdefault(term, epoch)
    for term, epoch in first_epochs.items():
        if term not in durable_counts:
            message = f"epoch {epoch}: term {term} wrote to the log, but recorded nothing"
            findings.add_missing_evidence(
                "history-incomplete", message, history.has_gap(None, epoch)
            )
    for epoch, attempt in sorted(log.plans.keys() - published):
        # A leader may fail before it publishes a plan, which its successor then only charges.
        commit = log.epochs[epoch - 1].commit
        if commit and not commit.reported.any() and 0 < len(commit.missed_hops) <= attempt:
            continue  # That successor may not know the amendment.
        if commit and commit.missed_hops[attempt:][:1] != (None,):
            message = f"epoch {epoch} is committed, but attempt {attempt} has no Published event"
            findings.add_missing_evidence(
                "history-incomplete", message, history.has_gap(None, epoch)
            )
    findings.counts["term_count"] = len(terms)
