"""Arguments and options that several commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from orbital_rebalancer.base.errors import InputError

if TYPE_CHECKING:
    from orbital_rebalancer.scenario.schema import Scenario

ScenarioArgument = Annotated[
    Path | None,
    typer.Argument(metavar="[SCENARIO]", help="A TOML file. Default: the built-in small scenario."),
]
RunDirectoryArgument = Annotated[
    Path, typer.Argument(metavar="RUN_DIRECTORY", help="The output directory of a run.")
]
SetOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set",
        metavar="SECTION.KEY=VALUE",
        help="Override a key with a TOML value, or else a plain string. Repeatable.",
    ),
]
VariantOption = Annotated[
    list[str] | None,
    typer.Option("--variant", metavar="NAME", help="Apply `[variants.NAME]`. Repeatable."),
]
PolicyOption = Annotated[
    str | None,
    typer.Option(
        "--policy",
        metavar="POLICY",
        help="planned, none, full, full-first, fraction:F, floor:N, nearest-balanced, free, "
        "downlink, table:FILE or package.module:name.",
    ),
]
SeedOption = Annotated[int | None, typer.Option("--seed", help="Override the scenario's seed.")]
ENGINE_METAVAR = "processes|in-process"
ENGINE_HELP = "One process per satellite, or one for all. The result is the same."
JsonOption = Annotated[
    bool, typer.Option("--json", help="Print one JSON object on standard output.")
]


def resolve_scenario(
    path: Path | None,
    variants: list[str] | None = None,
    assignments: list[str] | None = None,
    policy: str | None = None,
    seed: int | None = None,
) -> "Scenario":
    """Load the scenario, then apply --variant, --set, --policy and --seed in this order.

    Raise InputError if --set names a key that has no effect.
    """
    from orbital_rebalancer.jobs.unused_keys import require_used_keys
    from orbital_rebalancer.scenario.loader import load_scenario

    overrides = collect_overrides(assignments, policy, seed)
    scenario = load_scenario(path, overrides, variants or ())
    require_used_keys(overrides, [scenario])
    return scenario


def collect_overrides(
    assignments: list[str] | None, policy: str | None, seed: int | None
) -> dict[str, object]:
    from orbital_rebalancer.scenario.loader import parse_overrides
    from orbital_rebalancer.scenario.validation import BUILTIN_ALGORITHMS

    if policy in BUILTIN_ALGORITHMS:
        raise InputError(
            f"--policy {policy}: {policy} is a training algorithm, and a policy decides which "
            f"tiles move. Pass --set training.algorithm={policy}."
        )
    options = {"planner.policy": policy, "seed": seed}
    given_options = {name: value for name, value in options.items() if value is not None}
    return parse_overrides(assignments or ()) | given_options
