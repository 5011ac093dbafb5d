"""Prints the spans of tracing.py as Markdown tables."""

from collections import Counter
from itertools import pairwise

import numpy as np

PERCENTILES = 50, 90, 100
MAX_PATH_COUNT = 100


def print_table(header, rows):
    print(f"\n| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        cells = (f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row)
        print(f"| {' | '.join(cells)} |")


def select_spans(spans, name):
    return spans[spans["name"] == name.encode()]


def get_durations_s(spans):
    return spans["end_s"] - spans["start_s"]


def print_requests(spans):
    """A call of the time service lasts until its reply. A handler's name starts with "on"."""
    rows = []
    for name in map(bytes.decode, np.unique(spans["name"])):
        calls = select_spans(spans, name)
        durations_s = get_durations_s(calls)
        sums_s = durations_s.sum(), calls["cpu_s"].sum(), calls["queue_s"].sum()
        percentiles_ms = 1e3 * np.percentile(durations_s, (50, 99))
        rows.append((name, calls["start_s"][0], len(calls), *sums_s, *percentiles_ms))
    header = "Span", "First, s", "Calls", "Wall, s", "CPU, s", "Queue, s", "Median, ms", "99%, ms"
    print_table(header, sorted(rows, key=lambda row: row[1]))


def list_epochs(handlers):
    """Return for each epoch the handlers from its first plan to its last report."""
    epochs = []
    for epoch in np.unique(select_spans(handlers, "on PlanMessage")["epoch"]):
        spans = handlers[handlers["epoch"] == epoch]
        in_plan = spans[spans["name"] != b"on CallMessage"]
        first_s, last_s = in_plan["start_s"].min(), in_plan["start_s"].max()
        epochs.append(spans[(first_s <= spans["start_s"]) & (spans["start_s"] <= last_s)])
    return epochs


def select_first(spans):
    return spans[np.unique(spans["satellite"], return_index=True)[1]]


def measure_phases_s(spans):
    """Return when each satellite had forwarded its plan, trained and reported."""
    phases = {
        "Broadcast": select_spans(spans, "on PlanMessage"),
        "Training": select_spans(spans, "on train"),
        "Reduction": spans[spans["has_reported"] == 1],
    }
    return {name: select_first(rows)["end_s"] for name, rows in phases.items() if len(rows)}


def print_phases(spans, epochs):
    """The rows of an epoch count from its first plan, and are means over the epochs."""
    percentiles_ms = {"Broadcast": [], "Training": [], "Reduction": []}
    for epoch in epochs:
        for name, times_s in measure_phases_s(epoch).items():
            offsets_s = times_s - epoch["start_s"][0]
            percentiles_ms[name].append(1e3 * np.percentile(offsets_s, PERCENTILES))
    rows = [
        ("Start, s", *np.percentile(select_spans(spans, "start_satellite")["end_s"], PERCENTILES))
    ]
    rows += [
        (f"{name}, ms", *np.mean(values, 0)) for name, values in percentiles_ms.items() if values
    ]
    gaps_s = [later["start_s"][0] - epoch["end_s"].max() for epoch, later in pairwise(epochs)]
    rows.append(("Serial work, ms (over epochs)", *1e3 * np.percentile(gaps_s, PERCENTILES)))
    last_s, exits = epochs[-1]["end_s"].max(), select_spans(spans, "kill")
    rows.append(("End, s", *np.percentile(exits["end_s"][exits["end_s"] > last_s], PERCENTILES)))
    print_table(("Phase", "50%", "90%", "Last"), rows)
    first_s = epochs[0]["start_s"][0]
    print(
        f"\nThe first plan arrived at {first_s:.2f} s, and the last report at {last_s:.2f} s. The "
        f"{len(epochs)} epochs took {last_s - first_s - sum(gaps_s):.2f} s, and the serial work "
        f"between them {sum(gaps_s):.2f} s."
    )


def sum_within_s(spans, values_s, first_s, last_s):
    """Return the part of values_s that falls into the interval, spread evenly over each span."""
    overlaps_s = np.minimum(spans["end_s"], last_s) - np.maximum(spans["start_s"], first_s)
    return (values_s * overlaps_s.clip(0) / np.maximum(get_durations_s(spans), 1e-9)).sum()


def print_shares(spans, epochs, core_count):
    """From an epoch's first plan until 90% of its satellites have reported, and from then on."""
    inner = [select_spans(spans[spans["satellite"] >= 0], name) for name in ("sync", "flush")]
    totals = Counter(), Counter()
    for epoch in epochs:
        phases_s, first_s = measure_phases_s(epoch), epoch["start_s"][0]
        reports_s = phases_s.get("Reduction", epoch["end_s"])
        bounds_s = first_s, np.percentile(reports_s, 90), reports_s.max()
        arrivals_s = select_first(epoch)["start_s"]
        syncs, sends = (
            rows[slice(*np.searchsorted(rows["start_s"], (first_s, bounds_s[2])))] for rows in inner
        )
        for total, window_s in zip(totals, pairwise(bounds_s), strict=True):
            cpu_s, send_s, sync_s = (
                sum_within_s(rows, rows["cpu_s"], *window_s) for rows in (epoch, sends, syncs)
            )
            blocked_s = get_durations_s(syncs) - syncs["cpu_s"] - syncs["queue_s"]
            shares_s = {
                "Computing": cpu_s - send_s - sync_s,
                "Sending": send_s,
                "In a sync, on a core": sync_s,
                "In a sync, blocked": sum_within_s(syncs, blocked_s, *window_s),
                "Waiting for a core": sum_within_s(epoch, epoch["queue_s"], *window_s),
                "Waiting for the plan": (arrivals_s.clip(*window_s) - window_s[0]).sum(),
                "Finished": (window_s[1] - reports_s.clip(*window_s)).sum(),
            }
            duration_s = window_s[1] - window_s[0]
            shares_s["Waiting for children"] = len(arrivals_s) * duration_s - sum(shares_s.values())
            total.update(shares_s | {"satellites": len(arrivals_s) * duration_s})
            total.update({"cores": core_count * duration_s, "busy": cpu_s})
    rows = [
        (name, *(f"{total[name] / total['satellites']:.2%}" for total in totals))
        for name in shares_s
    ]
    rows.append(("Cores in use", *(f"{total['busy'] / total['cores']:.0%}" for total in totals)))
    print_table(("The satellites' time", "Up to 90%", "The tail"), rows)


def find_predecessor(epoch, span):
    """Return the handler that span waited for: its satellite's previous one, or its sender's."""
    earlier = epoch[epoch["start_s"] < span["start_s"]]
    candidates = [
        earlier[earlier["satellite"] == span[key]][-1:] for key in ("satellite", "source")
    ]
    candidates = np.concatenate(candidates)
    return candidates[candidates["end_s"].argmax()] if len(candidates) else None


def print_critical_paths(epochs):
    """Follow each epoch's last report back to its first plan."""
    epochs, totals = epochs[:: -(-len(epochs) // MAX_PATH_COUNT)], {}
    for epoch in epochs:
        span, until_s = epoch[epoch["end_s"].argmax()], np.inf
        while span is not None:
            previous, duration_s = find_predecessor(epoch, span), get_durations_s(span)
            delay_s = 0.0 if previous is None else max(span["start_s"] - previous["end_s"], 0.0)
            share = (min(span["end_s"], until_s) - span["start_s"]) / duration_s
            times_s = span["cpu_s"], span["queue_s"], duration_s - span["cpu_s"] - span["queue_s"]
            name = span["name"].decode()
            totals[name] = totals.get(name, 0) + np.array(
                [1e-3, *share * np.array(times_s), delay_s]
            )
            span, until_s = previous, span["start_s"]
    totals["Sum"] = sum(totals.values())
    header = "Critical path", "Handlers", "CPU, ms", "Queue, ms", "Blocked, ms", "Wake-up, ms"
    print_table(header, [(name, *1e3 * total / len(epochs)) for name, total in totals.items()])


def print_tables(spans, core_count):
    print_requests(spans)
    epochs = list_epochs(spans[np.char.startswith(spans["name"], b"on ")])
    if len(epochs) > 1:
        print_phases(spans, epochs)
        print_shares(spans, epochs, core_count)
        print_critical_paths(epochs)
