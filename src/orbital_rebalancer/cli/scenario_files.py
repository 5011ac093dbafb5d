"""The commands that work on a scenario without running it."""

import os
from pathlib import Path
from typing import Annotated, Literal

import typer

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import replace_file
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.cli.options import (
    JsonOption,
    PolicyOption,
    ScenarioArgument,
    SeedOption,
    SetOption,
    VariantOption,
    collect_overrides,
    resolve_scenario,
)
from orbital_rebalancer.cli.output import print_json, print_message
from orbital_rebalancer.cli.user_code import isolate_user_code


def write_scenario(
    path: Annotated[
        Path | None, typer.Argument(help="The file to create. Default: scenario.toml.")
    ] = None,
    reference: Annotated[
        bool,
        typer.Option(
            "--reference", help="Start from the 600-satellite defaults, not the small one."
        ),
    ] = False,
    assignments: SetOption = None,
    policy: PolicyOption = None,
    seed: SeedOption = None,
    output: Annotated[Path | None, typer.Option(help="The same as PATH.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a scenario with every key and its description."""
    from orbital_rebalancer.jobs.outputs import prepare_output_file
    from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario
    from orbital_rebalancer.scenario.paths import encode_path, map_paths
    from orbital_rebalancer.scenario.reference import format_template
    from orbital_rebalancer.scenario.schema import Scenario

    base = Scenario() if reference else load_scenario()
    scenario = apply_overrides(base, collect_overrides(assignments, policy, seed))
    text = format_template(map_paths(scenario, encode_path))
    path = path or output or Path.cwd()
    if path.is_dir() or not path.suffix:
        path /= "scenario.toml"
    if os.path.lexists(path):
        raise InputError(f"{path} exists, and is never overwritten.")
    with prepare_output_file(path), replace_file(path) as temporary_path:
        temporary_path.write_text(text, encoding="utf-8")
    if as_json:
        print_json({"scenario": path})
    else:
        print(f"Wrote {path}. Next: orbital-rebalancer run {path}")


def validate_scenario(
    scenario_path: ScenarioArgument = None,
    assignments: SetOption = None,
    variants: VariantOption = None,
    policy: PolicyOption = None,
    seed: SeedOption = None,
    output: Annotated[
        Path, typer.Option(metavar="DIRECTORY", help="Measure the free disk space here.")
    ] = Path(),
    as_json: JsonOption = False,
) -> None:
    """Check a scenario and its input files, and estimate the run's memory and disk."""
    scenario = resolve_scenario(scenario_path, variants, assignments, policy, seed)

    from orbital_rebalancer.cli.run import print_settings
    from orbital_rebalancer.jobs.inputs import load_inputs
    from orbital_rebalancer.jobs.preview.resources import format_bytes
    from orbital_rebalancer.jobs.preview.validate import validate_inputs

    with isolate_user_code() as convert_path:
        inputs = load_inputs(scenario)
        report = validate_inputs(inputs, output and convert_path(output))
    print_settings(inputs)
    if as_json:
        print_json(report)
    else:
        print("The scenario is valid.")
        for resource in ("memory", "disk"):
            required = format_bytes(report[f"estimated_{resource}_bytes"])
            available = format_bytes(report[f"available_{resource}_bytes"])
            print(f"Estimated {resource}: {required} of {available} available")
    if report["shortfall"]:
        print_message(f"Warning: `run` would refuse it here: {report['shortfall']}")


def write_contact_plan(
    output: Annotated[Path, typer.Option(metavar="FILE", help="A .csv, .ionrc or .json file.")],
    scenario_path: ScenarioArgument = None,
    file_format: Annotated[
        Literal["csv", "ion", "hdtn"] | None,
        typer.Option("--format", help="csv, ion or hdtn. Default: by the file's suffix."),
    ] = None,
    until_s: Annotated[
        float | None,
        typer.Option(help="End in mission time. Default: two orbits after training.horizon_s."),
    ] = None,
    assignments: SetOption = None,
    variants: VariantOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the scenario's contact plan as CSV, ION or HDTN."""
    if output.is_file() and output.stat().st_size:
        raise InputError(f"{output} exists, and is never overwritten.")
    horizon_assignments = [] if until_s is None else [f"training.horizon_s={until_s}"]
    scenario = resolve_scenario(
        scenario_path, variants, [*(assignments or ()), *horizon_assignments]
    )
    end_s = scenario.training.horizon_s
    if horizon_assignments and scenario.constellation.elements:
        # A run omits the satellites that decay within its own horizon.
        original = resolve_scenario(scenario_path, variants, assignments)
        scenario = original if original.training.horizon_s > end_s else scenario

    from orbital_rebalancer.constellation.contact_table import get_contact_format
    from orbital_rebalancer.constellation.export import export_contacts, get_export_limit_s
    from orbital_rebalancer.constellation.world import build_world
    from orbital_rebalancer.jobs.output_files import write_output
    from orbital_rebalancer.scenario.reference import format_value

    world = build_world(scenario)
    if until_s is None:  # The planner looks beyond the horizon, as far as the batteries' model.
        end_s = max(end_s, min(world.energy.end_s, get_export_limit_s(world)))
    format_name = file_format or get_contact_format(output)
    with write_output(output) as temporary_path, enter_stage("Computing and writing the contacts"):
        result = export_contacts(world, temporary_path, format_name, end_s)
    notices = [*world.notices, *result.notices]
    for notice in notices:
        print_message(f"Notice: {notice}")
    if as_json:
        counts = {"contact_count": result.contact_count, "ground_nodes": result.ground_nodes}
        print_json({"contact_plan": output, **counts, "notices": notices})
        return
    print(f"Wrote {result.contact_count:,} contacts to {output}")
    if result.ground_nodes:
        print(f"To read it back, set ground.nodes = {format_value(tuple(result.ground_nodes))}")
