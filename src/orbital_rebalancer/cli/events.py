"""The command `events`."""

import json
from typing import Annotated

import typer

from orbital_rebalancer.cli.heartbeat import HEARTBEAT
from orbital_rebalancer.cli.run_files import DirectoryArgument


def print_events(
    directory: DirectoryArgument,
    after: Annotated[
        int, typer.Option(min=0, metavar="VERSION", help="Omit the versions up to this one.")
    ] = 0,
    follow: Annotated[
        bool, typer.Option("--follow", help="Also wait for the versions that are still to come.")
    ] = False,
) -> None:
    """Print one line of JSON for each model version of a run, comparison or sweep."""
    from orbital_rebalancer.results.version_events import iterate_events

    HEARTBEAT.show_line = lambda text: None
    for event in iterate_events(directory, after, follow):
        print(json.dumps(event, default=str), flush=True)
