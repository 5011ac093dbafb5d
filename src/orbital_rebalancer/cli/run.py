"""The `run` and `resume` commands."""

import shlex
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from orbital_rebalancer.base.engines import parse_engine, require_supported_log
from orbital_rebalancer.cli.etcd import SecretFileOption
from orbital_rebalancer.cli.options import (
    ENGINE_HELP,
    ENGINE_METAVAR,
    JsonOption,
    PolicyOption,
    RunDirectoryArgument,
    ScenarioArgument,
    SeedOption,
    SetOption,
    VariantOption,
    resolve_scenario,
)
from orbital_rebalancer.cli.output import (
    EXIT_FAILURE,
    EXIT_INCOMPLETE,
    EXIT_NOT_REACHED,
    print_fields,
    print_json,
    print_message,
    print_warnings,
    select_summary_fields,
)
from orbital_rebalancer.cli.run_files import print_verdict
from orbital_rebalancer.cli.user_code import isolate_user_code
from orbital_rebalancer.results.class_recalls import list_recall_warnings
from orbital_rebalancer.results.objective import (
    has_fixed_duration,
    has_only_initial_model,
    is_successful,
)

if TYPE_CHECKING:
    from orbital_rebalancer.jobs.inputs import Inputs

CheckOption = Annotated[
    bool, typer.Option("--check", help="Check the finished run, and exit 1 or 4 unless it passes.")
]


def run_job(
    scenario_path: ScenarioArgument = None,
    assignments: SetOption = None,
    variants: VariantOption = None,
    policy: PolicyOption = None,
    seed: SeedOption = None,
    output: Annotated[
        Path | None,
        typer.Option(metavar="DIRECTORY", help="New or empty. Default: runs/NAME-TIMESTAMP."),
    ] = None,
    engine_name: Annotated[
        str, typer.Option("--engine", metavar=ENGINE_METAVAR, help=ENGINE_HELP)
    ] = "processes",
    check: CheckOption = False,
    as_json: JsonOption = False,
) -> None:
    """Train to the target accuracy on a cluster of satellite processes."""
    scenario = resolve_scenario(scenario_path, variants, assignments, policy, seed)
    engine = parse_engine(engine_name)
    require_supported_log(engine, scenario.cluster.etcd_endpoints)

    from orbital_rebalancer.cli.progress import display_progress
    from orbital_rebalancer.jobs.outputs import choose_run_directory
    from orbital_rebalancer.jobs.preview.resources import prepare_run
    from orbital_rebalancer.runs.run import run_scenario

    name = scenario_path.stem if scenario_path else "small"
    with isolate_user_code() as convert_path:
        inputs = prepare_run(scenario, output and convert_path(output), engine)
        with chdir(convert_path(Path())):
            directory = output or choose_run_directory(name)
        print_settings(inputs)
        print_message(f"Output: {directory}")
        with _suggest_resume(directory), display_progress(scenario.training) as on_progress:
            summary = run_scenario(inputs, convert_path(directory), on_progress, engine)
    finish_run(directory, summary, check, as_json)


def resume_job(
    directory: RunDirectoryArgument,
    assignments: Annotated[
        list[str] | None,
        typer.Option(
            "--set",
            metavar="SECTION.KEY=VALUE",
            help="Change when the run stops, such as a later training.horizon_s, or the path of "
            "an input that has moved. Repeatable.",
        ),
    ] = None,
    finish: Annotated[
        bool,
        typer.Option("--finish", help="End the run at its last commit, and write its results."),
    ] = False,
    secret_file: SecretFileOption = None,
    check: CheckOption = False,
    as_json: JsonOption = False,
) -> None:
    """Continue a stopped run from its last commit, or restore the tiles that a run lacks."""
    from orbital_rebalancer.cli.progress import display_progress
    from orbital_rebalancer.compat.conversion.resume import convert_and_resume
    from orbital_rebalancer.results.status import require_run_directory
    from orbital_rebalancer.scenario.stored import read_stored_scenario

    scenario = read_stored_scenario(require_run_directory(directory).scenario)
    path, secret_file = directory.absolute(), secret_file and secret_file.absolute()
    with (
        _suggest_resume(directory),
        isolate_user_code(),
        display_progress(scenario.training) as on_progress,
    ):
        summary = convert_and_resume(path, on_progress, assignments or (), finish, secret_file)
    finish_run(directory, summary, check, as_json)


@contextmanager
def _suggest_resume(directory: Path) -> Iterator[None]:
    """After a KeyboardInterrupt, print the command that continues the run in directory."""
    try:
        yield
    except KeyboardInterrupt:
        print_message(f"To continue: orbital-rebalancer resume {shlex.quote(str(directory))}")
        raise


def print_settings(inputs: "Inputs") -> None:
    """Print the effective settings, the class map and the readers' notices."""
    from orbital_rebalancer.scenario.keys import get_keys, get_values
    from orbital_rebalancer.scenario.reference import format_value

    scenario, world = inputs.scenario, inputs.world
    training, keys = scenario.training, get_keys()
    goal = f"target {training.target_accuracy:g}"
    if training.has_fixed_duration:
        goal = f"duration {training.horizon_s:,.0f} s"
    print_message(
        f"{world.satellite_count:,} satellites, {len(world.node_names) - world.satellite_count} "
        f"ground stations, {inputs.label_counts.sum():,} tiles from {scenario.data.source}\n"
        f"Policy {scenario.planner.policy}, model {training.model}, samples per round "
        f"{training.samples_per_round}, {goal}, seed {scenario.seed}"
    )
    changes = [
        f"  {name} = {format_value(value)}"
        for name, value in get_values(scenario).items()
        if value != keys[name].default and name != "import_directories"
    ]
    if changes:
        print_message("\n".join(["Settings that differ from the defaults:", *changes]))
    classes = (f"{index}={name}" for index, name in enumerate(inputs.class_names))
    print_message(f"Classes: {', '.join(classes)}")
    for notice in inputs.notices:
        print_message(f"Notice: {notice}")


def finish_run(directory: Path, summary: dict[str, Any], check: bool, as_json: bool) -> None:
    """Print the summary, and exit with the status that belongs to it."""
    from orbital_rebalancer.records.ground import GROUND_NAME

    if summary.get("host_index"):
        if as_json:
            print_json(summary)
        else:
            print_message("The run has finished. Host 0 has the results.")
        return
    result = summary | {"directory": directory}
    report = None
    if check:
        from orbital_rebalancer.results.check import build_check_report

        report = build_check_report(directory)
        result |= {name: report[name] for name in ("verdict", "violations")}
    if as_json:
        print_json(result)
    else:
        print_fields(select_summary_fields(result))
        if report is not None:
            print_verdict(report)
    print_warnings(list_recall_warnings(summary))
    if result.get("violations"):
        raise typer.Exit(EXIT_FAILURE)
    if not is_successful(summary):
        goal = "horizon" if has_fixed_duration(summary) else "target"
        print_message(f"Stopped without reaching the {goal}: {summary['reason']}")
        raise typer.Exit(EXIT_NOT_REACHED)
    if has_only_initial_model(summary):
        print_message(
            "No model version reached the ground within training.horizon_s, so the result is the "
            "initial model."
        )
        raise typer.Exit(EXIT_NOT_REACHED)
    if missing_count := sum(summary["missing_tile_counts"].values()):
        advice = (
            "`resume` restores them from the ground archive, or without one from former owners."
        )
        if has_fixed_duration(summary):
            advice = "A job with a fixed duration restores no tile after its horizon."
        elif "training.horizon_s" in summary["reason"]:
            advice = f"With a later horizon (`--set training.horizon_s=SECONDS`), {advice}"
        if ground_count := summary["missing_tile_counts"].get(GROUND_NAME):
            advice = (
                f"The ground's files in tensors/ lack {ground_count:,} of them. Restore the files "
                "from a backup and run `resume`, which on several hosts also fetches them. "
            ) + advice * bool(ground_count < missing_count or summary["recoverable_tile_count"])
        print_message(f"Incomplete: {missing_count:,} tiles are missing. {advice.strip()}")
        if unverified_count := summary.get("unverified_tile_count"):
            print_message(
                f"{unverified_count:,} of them may be intact, but their host gave no inventory. "
                "Run `resume` on every host, or `launch` on a replacement."
            )
    if missing_count or result.get("verdict") == "incomplete":
        raise typer.Exit(EXIT_INCOMPLETE)
