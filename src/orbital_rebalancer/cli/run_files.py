"""The commands that read a run directory: `status`, `check` and `report`."""

import os
from pathlib import Path
from typing import Annotated, Any, Literal

import typer

from orbital_rebalancer.cli.options import JsonOption, RunDirectoryArgument
from orbital_rebalancer.cli.output import (
    VERDICT_EXIT_STATUSES,
    format_cell,
    print_fields,
    print_json,
    print_message,
    print_warnings,
    select_summary_fields,
)

PROMISE_TITLES = {
    "P1": "P1 every tile has one owner, and none is lost",
    "P2": "P2 model versions are durable and increase",
    "P3": "P3 a round counts each tile at most once",
    "P4": "P4 no satellite spends its energy reserve",
    "links": "Traffic follows the link schedule",
    "records": "The records agree with each other",
}
DirectoryArgument = Annotated[
    Path,
    typer.Argument(metavar="RUN_DIRECTORY", help="The output of a run, a comparison or a sweep."),
]


def show_status(directory: DirectoryArgument, as_json: JsonOption = False) -> None:
    """Show a live, stopped or finished run, comparison or sweep."""
    from orbital_rebalancer.results.status import read_status

    status = read_status(directory)
    if as_json:
        print_json(status)
    elif "reason" in status:
        print_fields(select_summary_fields(status))
        print_warnings(status.get("warnings", ()))
    else:
        print_fields(status)
    if status["state"] == "stopped":
        is_run = status["kind"] == "run"
        print_message(f"Continue it with: resume {directory}" if is_run else "Repeat its command.")


def check_promises(
    directory: RunDirectoryArgument,
    observed: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Log entries that a client read during the run."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Verify P1 to P4 and the link schedule from the history and the satellites' stores."""
    from orbital_rebalancer.results.check import build_check_report

    report = build_check_report(directory, observed)
    if as_json:
        print_json(report)
    else:
        print_fields({"event_count": report["event_count"], **report["counts"]})
        print_verdict(report)
    raise typer.Exit(VERDICT_EXIT_STATUSES[report["verdict"]])


def print_verdict(report: dict[str, Any]) -> None:
    for violation in report["violations"]:
        print(f"{violation['promise']} {violation['code']}: {violation['message']}")
    print_fields(
        {PROMISE_TITLES.get(name, name): text for name, text in report["promises"].items()}
    )
    if report["unverified_count"]:
        print(f"Unverified for lack of evidence: {format_cell(report['unverified'])}")
    if missing_count := report["counts"].get("missing_tile_count"):
        print(
            f"{missing_count:,} tiles are in no verified store. "
            "If the run has reached a target, `resume` restores those that have another copy."
        )
    if report["verdict"] == "violated":
        print(f"FAILED: {report['violation_count']:,} violations.")
    elif report["verdict"] == "incomplete":
        print("Incomplete: no violation was found, but tiles or evidence are missing.")
    else:
        print("Passed: no violation of P1 to P4 or the link schedule.")


def write_html_report(
    directory: DirectoryArgument,
    output: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Default: RUN_DIRECTORY/report.html.")
    ] = None,
    figures: Annotated[
        Literal["svg", "pdf"] | None,
        typer.Option(help="Also export the figures as svg or pdf, and the tables as CSV."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write one self-contained HTML file for a run, a comparison or a sweep."""
    # A notebook exports its own backend, and importing matplotlib fails if that is not installed.
    os.environ["MPLBACKEND"] = "agg"

    from orbital_rebalancer.report.writer import write_report

    path = write_report(directory, output, figures)
    if as_json:
        print_json({"report": path})
    else:
        print(path)
