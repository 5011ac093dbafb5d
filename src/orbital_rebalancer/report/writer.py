"""Writes a report as one HTML file, and optionally its figures and tables as separate files."""

import base64
import hashlib
from collections.abc import Mapping
from contextlib import ExitStack
from pathlib import Path

import jinja2

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.experiments.archive import create_archive_directory
from orbital_rebalancer.jobs.output_files import has_user_content, require_replaceable, write_output
from orbital_rebalancer.jobs.outputs import (
    MANIFEST_FILE,
    RESULT_FILE,
    require_writable_directory,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.analyses import start_analyses
from orbital_rebalancer.report.content import FigureFormat, Report
from orbital_rebalancer.report.map_data import compress_bytes
from orbital_rebalancer.results.check import open_checkable_log
from orbital_rebalancer.results.status import require_contained_run

CHECKSUM_PREFIX = b"\n<!-- orbital-rebalancer report sha256 "
PAGE_SIGNATURE = b'<p class="product">Orbital Rebalancer</p>'


@enter_stage("Building the report")
def write_report(
    directory: Path, output: Path | None = None, figure_format: FigureFormat | None = None
) -> Path:
    """Write the report of a run, comparison or sweep, and return the path of the HTML file.

    output defaults to directory/report.html. With figure_format, the figures and the CSV tables
    also go into the directory STEM-files beside it.
    """
    output = output or directory
    if output.is_dir():
        output = _require_contained(output, "report.html")
    run_directory = None if (directory / MANIFEST_FILE).is_file() else _require_run(directory)
    if output.suffix.lower() not in (".html", ".htm"):
        raise InputError(f"--output {output}: expected a directory or a name that ends in .html.")
    if _is_unmodified_report(output):
        require_writable_directory(output.parent)
    else:
        require_replaceable(output, "report")
    report, files = _build_report(directory, run_directory, figure_format or "svg"), {}
    if figure_format is not None:
        exports: dict[str, bytes] = {}
        for section in report.sections:
            for name, figure in section.figures.items():
                exports[f"{name}.{figure_format}"] = figure[figure_format]
            exports |= {f"{table.name}.csv": table.csv for table in section.tables}
        export_directory = _require_contained(output.parent, f"{output.stem}-files")
        _require_no_results(export_directory)
        files = {_require_contained(export_directory, name): exports[name] for name in exports}
    for path in files:
        require_replaceable(path, "report", is_own_kind=True)
    page = _append_checksum(render_page(report).encode(errors="replace"))
    if files:
        _archive_stale_exports(export_directory, files)
    for path, content in (files | {output: page}).items():
        with write_output(path, "report") as temporary_path:
            temporary_path.write_bytes(content)
    return output


def _archive_stale_exports(directory: Path, files: Mapping[Path, bytes]) -> None:
    """Move the unmodified exports of earlier reports that files does not replace to previous-N/.

    A figure in another format remains if every table, and so the figure's data, is unchanged.
    """
    exports = [
        path
        for path in directory.glob("*")
        if path.is_file() and not path.is_symlink() and path.stat().st_size
        if not has_user_content(path, "report")
    ]
    old_tables = {path: path.read_bytes() for path in exports if path.suffix == ".csv"}
    new_tables = {path: content for path, content in files.items() if path.suffix == ".csv"}
    current_stems = {path.stem for path in files} if old_tables == new_tables else set()
    if stale := [path for path in exports if path not in files and path.stem not in current_stems]:
        archive = create_archive_directory(directory)
        for path in stale:
            path.rename(archive / path.name)


def _require_no_results(directory: Path) -> None:
    """The tables of a run or a grid can equal a report's tables in name and content."""
    run = RunDirectory(directory)
    if any(path.exists() for path in (run.commit_log, run.summary, directory / MANIFEST_FILE)):
        raise InputError(
            f"{directory} is a run or a grid, so `report` writes no figures and tables into it. "
            "Choose another --output."
        )


def _require_contained(directory: Path, name: str) -> Path:
    """Return directory / name, which the user has not named, unless it leads elsewhere."""
    path = directory / name
    is_special = path.exists() and not (path.is_file() or path.is_dir())
    if path.name != name or path.is_symlink() or is_special:
        raise InputError(
            f"{path} is a symbolic link, a special file or outside {directory}, so `report` does "
            "not write it. Delete it, or choose another --output."
        )
    return path


def _append_checksum(page: bytes) -> bytes:
    return page + CHECKSUM_PREFIX + hashlib.sha256(page).hexdigest().encode() + b" -->\n"


def _is_unmodified_report(path: Path) -> bool:
    """A report moves between machines with its run, so it holds its own checksum.

    Those of release 0.1.0 have none.
    """
    content = path.read_bytes() if path.is_file() else b""
    page, prefix, _ = content.rpartition(CHECKSUM_PREFIX)
    return content == _append_checksum(page) if prefix else PAGE_SIGNATURE in content


def _build_report(
    directory: Path, run_directory: RunDirectory | None, figure_format: FigureFormat
) -> Report:
    """Import matplotlib only after the analyses have started."""
    if run_directory is None:
        from orbital_rebalancer.report.grid_report import build_grid_report

        return build_grid_report(directory, figure_format)
    with ExitStack() as stack:
        run_directory = stack.enter_context(open_checkable_log(run_directory))
        _require_run_files(run_directory)
        analyses = start_analyses(run_directory, stack)
        from orbital_rebalancer.report.run_report import build_run_report

        return build_run_report(run_directory, analyses, figure_format)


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
    directory = require_contained_run(path)
    if (path / RESULT_FILE).exists() and not directory.commit_log.exists():
        raise InputError(
            f"{path}: the grid deleted this run's commit log. Report on the grid's directory, or "
            "repeat the grid with --keep-runs."
        )
    return directory


def _require_run_files(directory: RunDirectory) -> None:
    contacts = directory.contacts_v1 if directory.contacts_v1.exists() else directory.contacts
    for required in (directory.commit_log, directory.world, contacts):
        if not required.is_file():
            raise InputError(f"{required} is absent, and the report needs it.")
