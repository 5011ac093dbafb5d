"""The commands that read a run directory: `status`, `check` and `report`."""

from pathlib import Path
from typing import Annotated, Any, Literal

import typer

from orbital_rebalancer.cli.options import JsonOption, RunDirectoryArgument
from orbital_rebalancer.cli.output import (
    EXIT_FAILURE,
    format_cell,
    print_fields,
    print_json,
    print_message,
    select_summary_fields,
)

DirectoryArgument = Annotated[
    Path,
    typer.Argument(metavar="RUN_DIRECTORY", help="The output of a run, a comparison or a sweep."),
]


def show_status(directory: DirectoryArgument, as_json: JsonOption = False) -> None:
    """Show a live, stopped or finished run, comparison or sweep."""
    from orbital_rebalancer.runs.status import read_status

    status = read_status(directory)
    if as_json:
        print_json(status)
    else:
        print_fields(select_summary_fields(status) if "reason" in status else status)
    if status["state"] == "stopped":
        is_run = status["kind"] == "run"
        print_message(f"Continue it with: resume {directory}" if is_run else "Repeat its command.")


def check_promises(directory: RunDirectoryArgument, as_json: JsonOption = False) -> None:
    """Verify P1 to P4 and the link schedule from the history and the satellites' stores."""
    from orbital_rebalancer.runs.check import build_check_report

    report = build_check_report(directory)
    if as_json:
        print_json(report)
    else:
        print_fields({"event_count": report["event_count"], **report["counts"]})
        if report["unverified_count"]:
            print(f"Unverified for lack of evidence: {format_cell(report['unverified'])}")
        print_verdict(report)
    if report["violations"]:
        raise typer.Exit(EXIT_FAILURE)


def print_verdict(report: dict[str, Any]) -> None:
    for violation in report["violations"]:
        print(f"{violation['promise']} {violation['code']}: {violation['message']}")
    if report["violations"]:
        print(f"FAILED: {report['violation_count']:,} violations.")
    else:
        print("Passed: no violation of P1 to P4 or the link schedule.")


def write_html_report(
    directory: DirectoryArgument,
    output: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Default: RUN_DIRECTORY/report.html.")
    ] = None,
    figures: Annotated[
        Literal["svg", "pdf"] | None,
        typer.Option(help="Also export the figures in this format, and the tables as CSV."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write one self-contained HTML file for a run, a comparison or a sweep."""
    from orbital_rebalancer.report.writer import write_report

    path = write_report(directory, output, figures)
    if as_json:
        print_json({"report": path})
    else:
        print(path)
