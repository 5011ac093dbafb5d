"""Moves a grid's earlier tables and runs to previous-N/ before they would be replaced."""

import itertools
import shutil
from collections.abc import Sequence
from contextlib import AbstractContextManager, suppress
from pathlib import Path

from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.jobs.output_files import has_user_content
from orbital_rebalancer.jobs.outputs import MANIFEST_FILE
from orbital_rebalancer.results.status import get_cell_lock_path

RESULTS_FILE = "results.csv"
RATIOS_FILE = "ratios.csv"
COMPARISON_FILE = "comparison.json"
ACCURACIES_FILE = "accuracies.csv"
TABLE_NAMES = (RESULTS_FILE, RATIOS_FILE, ACCURACIES_FILE, COMPARISON_FILE)


def get_grid_lock_path(directory: Path) -> Path:
    return get_cell_lock_path(directory / "runs" / "grid")


def lock_grid(directory: Path) -> AbstractContextManager[None]:
    """Exclude the other shards from the tables, the manifest and the outdated runs of directory."""
    return lock_file(get_grid_lock_path(directory))


def create_archive_directory(directory: Path) -> Path:
    """Create and return directory/previous-N, with the lowest unused N."""
    for number in itertools.count(1):
        with suppress(FileExistsError):
            (archive := directory / f"previous-{number}").mkdir()
            break
    return archive


def archive_results(
    directory: Path,
    table_names: Sequence[str],
    outdated_runs: Sequence[Path] = (),
    loses_rows: bool = False,
) -> None:
    """Move the tables and outdated_runs, unless the new tables would lose nothing.

    Hold lock_grid from the selection of outdated_runs on: another shard may be repeating them.
    """
    tables = [path for name in table_names if (path := directory / name).exists()]
    if not (outdated_runs or (tables and loses_rows) or any(map(has_user_content, tables))):
        return
    archive = create_archive_directory(directory)
    with suppress(FileNotFoundError):  # The merged runs of shards have no manifest.
        shutil.copy(directory / MANIFEST_FILE, archive)
    for path in (*tables, *outdated_runs):
        target = archive / path.relative_to(directory)
        target.parent.mkdir(exist_ok=True)
        path.rename(target)
    sync_path(archive)
