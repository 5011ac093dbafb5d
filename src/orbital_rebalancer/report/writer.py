"""Writes a report as one HTML file, and optionally its figures and tables as separate files."""

import base64
from pathlib import Path

import jinja2

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.analyses import start_analyses
from orbital_rebalancer.report.content import FigureFormat, Report
from orbital_rebalancer.report.fork_executor import ForkExecutor
from orbital_rebalancer.report.map_data import compress_bytes
from orbital_rebalancer.runs.outputs import MANIFEST_FILE, RESULT_FILE, prepare_output_file
from orbital_rebalancer.runs.status import require_run_directory


def write_report(
    directory: Path, output: Path | None = None, figure_format: FigureFormat | None = None
) -> Path:
    """Write the report of a run, comparison or sweep, and return the path of the HTML file.

    output defaults to directory/report.html. With figure_format, the figures and the CSV tables
    also go into the directory STEM-files beside it.
    """
    output = output or directory
    output = output / "report.html" if output.is_dir() else output
    run_directory = None if (directory / MANIFEST_FILE).is_file() else _require_run(directory)
    if output.suffix.lower() not in (".html", ".htm"):
        raise InputError(f"--output {output}: expected a directory or a name that ends in .html.")
    report = _build_report(directory, run_directory)
    files = {output: render_page(report).encode()}
    if figure_format is not None:
        export_directory = output.with_name(f"{output.stem}-files")
        for section in report.sections:
            for name, figure in section.figures.items():
                files[export_directory / f"{name}.{figure_format}"] = figure[figure_format]
            files |= {export_directory / f"{item.name}.csv": item.csv for item in section.tables}
    for path, content in files.items():
        with prepare_output_file(path):
            path.write_bytes(content)
    return output


def _build_report(directory: Path, run_directory: RunDirectory | None) -> Report:
    """Import matplotlib only after the analyses have started."""
    if run_directory is None:
        from orbital_rebalancer.report.grid_report import build_grid_report

        return build_grid_report(directory)
    with ForkExecutor() as executor:
        analyses = start_analyses(run_directory, executor)
        from orbital_rebalancer.report.run_report import build_run_report

        return build_run_report(run_directory, analyses)


def render_page(report: Report) -> str:
    """Return the HTML. Every value is escaped, and the page refers to no other file."""
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("orbital_rebalancer.report", "assets"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters["base64"] = lambda data: base64.b64encode(data).decode()
    environment.filters["compress"] = compress_bytes
    return environment.get_template("page.html").render(report=report)


def _require_run(path: Path) -> RunDirectory:
    directory = require_run_directory(path)
    if (path / RESULT_FILE).exists() and not directory.commit_log.exists():
        raise InputError(
            f"{path}: the grid deleted this run's commit log. Report on the grid's directory, or "
            "repeat the grid in a new directory with --keep-runs."
        )
    contacts = directory.contacts_v1 if directory.contacts_v1.exists() else directory.contacts
    for required in (directory.commit_log, directory.world, contacts):
        if not required.is_file():
            raise InputError(f"{required} is absent, and the report needs it.")
    return directory
