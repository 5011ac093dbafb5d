"""Model-checks the rules of a lease. Needs only the standard library.

    python benchmarks/lease_model ablate [CLAUSE ...]         a shortest counterexample without each
    python benchmarks/lease_model search MODEL [BOUND=N ...]  exhaustive breadth-first search
    python benchmarks/lease_model walk MODEL [BOUND=N ...]    seeded random walks

BOUND is a field of search.Bounds. The exit status is 1 if the full rules have a counterexample, or
if a removed clause has none.
"""

import argparse
import sys

import chain
import probations
import probes
import reports
import roles
import supply
import watch
from search import Bounds, run_walks, search_states

MODELS = {
    "chain": chain.ChainModel,
    "roles": roles.RoleModel,
    "supply": supply.SupplyModel,
    "reports": reports.ReportModel,
    "watch": watch.WatchModel,
    "probes": probes.ProbeModel,
    "probations": probations.ProbationModel,
}
CLAUSES = {
    clause: (module, model_class)
    for module, model_class in zip(
        (chain, roles, supply, reports, watch, probes, probations), MODELS.values(), strict=True
    )
    for clause in module.CLAUSES
}
ABLATION_BOUNDS = {
    "confirmed_dismissal": Bounds(plan_count=0, message_count=3, fault_count=0, rescue_count=0),
    "standby_confirms": Bounds(4, plan_count=0, message_count=4, fault_count=0, rescue_count=0),
    "ordered_dismissal": Bounds(plan_count=0, message_count=5, fault_count=0, rescue_count=0),
    "final_resignation": Bounds(
        4,
        plan_count=0,
        standby_count=2,
        message_count=5,
        has_leadership_transfers=0,
        fault_count=0,
        rescue_count=0,
    ),
    "unconfirmed_leadership_transfer": Bounds(4, plan_count=0, message_count=3, rescue_count=0),
    "used_appointment": Bounds(plan_count=0, message_count=3, fault_count=0, rescue_count=0),
    "old_disk": Bounds(4, plan_count=0, message_count=3, rescue_count=0),
    "rescuer_without_standbys": Bounds(4, plan_count=0, fault_count=0),
    "abandoned_fork_stops": Bounds(message_count=1, fault_count=0, rescue_count=0),
    "abandoned_fork_yields": Bounds(2, plan_count=2, message_count=1, fault_count=0),
    "repeated_refusal": Bounds(fault_count=2),
    "probe_rotation": Bounds(fault_count=2),
    "own_probation": Bounds(plan_count=8, rescue_count=2),
    "probation_timeout": Bounds(plan_count=8),
    "pooled_entries": Bounds(plan_count=4),
    "reordering_streak": Bounds(plan_count=4),
}
"""For the clauses whose counterexamples exceed the default bounds, or are slow to find there."""


def ablate_clause(clause):
    """Print a shortest counterexample without clause. Return whether there is one."""
    module, model_class = CLAUSES[clause]
    print(f"Without {clause}: {module.CLAUSES[clause]}")
    model = model_class(ABLATION_BOUNDS.get(clause, Bounds()), clause)
    return search_states(model, checks_progress=clause in module.PROGRESS_CLAUSES)


def main():
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("ablate").add_argument("clauses", nargs="*", help=", ".join(CLAUSES))
    for name in ("search", "walk"):
        command = commands.add_parser(name)
        command.add_argument("model", choices=MODELS)
        command.add_argument("bounds", nargs="*", metavar="BOUND=N")
    options = parser.parse_args()
    if options.command == "ablate":
        results = [ablate_clause(clause) for clause in options.clauses or CLAUSES]
        return int(not all(results))
    pairs = (text.split("=") for text in options.bounds)
    bounds = Bounds(**{name: int(value) for name, value in pairs})
    print(options.command, options.model, bounds, flush=True)
    if options.command == "search":
        return int(search_states(MODELS[options.model](bounds)))
    return int(run_walks(MODELS[options.model], bounds, None))


if __name__ == "__main__":
    sys.exit(main())
