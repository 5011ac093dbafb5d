"""The `launch` command: one host's part of a run on several hosts."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer

from orbital_rebalancer.cli.options import (
    JsonOption,
    PolicyOption,
    ScenarioArgument,
    SeedOption,
    SetOption,
    VariantOption,
    resolve_scenario,
)
from orbital_rebalancer.cli.run import CheckOption, finish_run, print_settings
from orbital_rebalancer.cli.user_code import isolate_user_code


def launch_cluster(
    hosts: Annotated[
        str, typer.Option(metavar="HOST[:PORT],...", help="Every host, in the same order on each.")
    ],
    index: Annotated[int, typer.Option(help="This host's position in --hosts, from 0.")],
    output: Annotated[Path, typer.Option(metavar="DIRECTORY", help="This host's run directory.")],
    scenario_path: ScenarioArgument = None,
    run_name: Annotated[
        str | None, typer.Option(help="Unique per run in etcd. Default: the name of --output.")
    ] = None,
    bind: Annotated[
        str | None,
        typer.Option(
            help="Address to listen on. Default: this host's in --hosts, or every interface "
            "if that is a name."
        ),
    ] = None,
    secret_file: Annotated[
        Path | None, typer.Option(help="The shared secret. Default: $ORBITAL_REBALANCER_SECRET.")
    ] = None,
    assignments: SetOption = None,
    variants: VariantOption = None,
    policy: PolicyOption = None,
    seed: SeedOption = None,
    check: CheckOption = False,
    as_json: JsonOption = False,
) -> None:
    """Run this host's share of the satellites. Repeat the command to rejoin after a failure."""
    scenario = resolve_scenario(scenario_path, variants, assignments, policy, seed)

    from orbital_rebalancer.cli.progress import display_progress
    from orbital_rebalancer.compat.conversion.directory import convert_run
    from orbital_rebalancer.jobs.preview.resources import require_host_resources
    from orbital_rebalancer.records.run_directory import RunDirectory
    from orbital_rebalancer.runs.launch_inputs import open_inputs
    from orbital_rebalancer.runs.run import HostOptions, launch_host
    from orbital_rebalancer.transport.credentials import read_secret

    host_names = tuple(name.strip() for name in hosts.split(","))
    options = HostOptions(run_name or output.absolute().name, host_names, index, bind)
    directory, secret = RunDirectory(output.absolute()), read_secret(secret_file)
    is_new = not directory.root.exists()
    with contextlib.ExitStack() as stack:
        stack.enter_context(isolate_user_code())
        convert_run(scenario, directory, options, secret)
        inputs = stack.enter_context(open_inputs(scenario, directory, options, secret))
        if is_new:
            require_host_resources(inputs, directory.root, len(host_names))
        print_settings(inputs)
        with display_progress(scenario.training) as on_progress:
            summary = launch_host(inputs, directory.root, options, secret, on_progress)
    finish_run(output, summary, check, as_json)
