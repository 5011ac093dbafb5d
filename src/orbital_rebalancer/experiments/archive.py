"""Moves a grid's earlier tables and runs to previous-N/ before they would be replaced."""

import itertools
import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.runs.output_files import has_user_content
from orbital_rebalancer.runs.outputs import MANIFEST_FILE


def archive_results(
    directory: Path,
    table_names: Sequence[str],
    outdated_runs: Sequence[Path] = (),
    loses_rows: bool = False,
) -> None:
    """Move the tables and outdated_runs, unless the new tables would lose nothing."""
    tables = [path for name in table_names if (path := directory / name).exists()]
    if not (outdated_runs or (tables and loses_rows) or any(map(has_user_content, tables))):
        return
    for number in itertools.count(1):
        with suppress(FileExistsError):
            (archive := directory / f"previous-{number}").mkdir()
            break
    with suppress(FileNotFoundError):  # The merged runs of shards have no manifest.
        shutil.copy(directory / MANIFEST_FILE, archive)
    for path in (*tables, *outdated_runs):
        target = archive / path.relative_to(directory)
        target.parent.mkdir(exist_ok=True)
        with suppress(FileNotFoundError):  # Another shard has moved it.
            path.rename(target)
    sync_path(archive)
