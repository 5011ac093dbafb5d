"""The tables of a finished, stopped or running run as DataFrames."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pandas

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import has_started_log, read_world
from orbital_rebalancer.results.batteries import BatterySeries
from orbital_rebalancer.results.etcd_snapshot import open_current_log
from orbital_rebalancer.results.forks import UncommittedEpoch
from orbital_rebalancer.results.log_reader import LoggedEpoch, LogReader
from orbital_rebalancer.results.log_summary import summarize_log
from orbital_rebalancer.results.log_tables import EpochRow, RoundRow, TransferRow
from orbital_rebalancer.results.time_series import (
    LinkColumns,
    LinkSeries,
    SatelliteColumns,
    compute_satellite_columns,
)
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.tables import unescape_text

NODE_COLUMNS = ("satellite", "source", "target")
TEXT_COLUMNS = (*NODE_COLUMNS, "class_name", "leader")
COLUMN_NAMES: dict[str, tuple[str, ...]] = {
    "epochs": EpochRow._fields,
    "links": ("epoch", "mission_time_s", *LinkColumns._fields),
    "move_reasons": ("epoch", "reason", *MoveReason.__struct_fields__),
    "rounds": RoundRow._fields,
    "satellites": ("epoch", "mission_time_s", *SatelliteColumns._fields),
    "transfers": TransferRow._fields,
    "uncommitted_epochs": UncommittedEpoch._fields,
}


def read_frame(path: Path, table_name: str) -> pandas.DataFrame:
    """Return the table of the run in path that the RunResult property table_name describes."""
    with open_current_log(RunDirectory(path)) as directory:
        return _read_table(directory, table_name)


def _read_table(directory: RunDirectory, table_name: str) -> pandas.DataFrame:
    csv_path = directory.root / f"{table_name}.csv"
    if not directory.commit_log.exists() and csv_path.exists():  # a run of a grid
        # Names such as 007 and NA stay text.
        converters = dict.fromkeys(TEXT_COLUMNS, unescape_text)
        return pandas.read_csv(
            csv_path, converters=converters, keep_default_na=False, na_values=[""]
        )
    scenario = read_stored_scenario(directory.scenario)
    if not directory.summary.exists() and not has_started_log(directory, scenario):
        return pandas.DataFrame(columns=COLUMN_NAMES[table_name])
    if not directory.commit_log.exists():
        raise InputError(
            f"{directory.commit_log} is absent, and the table {table_name} needs it. A grid keeps "
            "it with keep_runs=True."
        )
    reader = LogReader(directory)
    if table_name == "satellites":
        batteries = BatterySeries(reader, read_world(directory))
        compute_columns = partial(compute_satellite_columns, batteries=batteries)
        return _read_series(reader, table_name, compute_columns)
    if table_name == "links":
        return _read_series(reader, table_name, LinkSeries(directory).compute_columns)
    if table_name == "move_reasons":
        return _read_move_reasons(reader)
    account = summarize_log(reader).account
    rows = getattr(account, "versions" if table_name == "rounds" else table_name)
    return pandas.DataFrame(rows, columns=COLUMN_NAMES[table_name])


def _read_move_reasons(reader: LogReader) -> pandas.DataFrame:
    rows = []
    values = {"reason": f"The policy {reader.scenario.planner.policy} requested the tiles."}
    for epoch in reader.read_epochs():
        schedule = epoch.plans[0].schedule
        if reason := schedule.move_reason:
            values = {"reason": reason.format_sentence(), **msgspec.structs.asdict(reason)}
        has_plan = (schedule.transfers["source"] < len(schedule.eligible)).any()
        if has_plan or epoch.committed.moved_tile_count > epoch.previous.moved_tile_count:
            rows.append({"epoch": epoch.commit.epoch, **values})
    return pandas.DataFrame(rows, columns=COLUMN_NAMES["move_reasons"])


def _read_series(
    reader: LogReader,
    table_name: str,
    compute_columns: Callable[[LoggedEpoch], SatelliteColumns | LinkColumns],
) -> pandas.DataFrame:
    node_names, frames = np.array(reader.genesis.node_names, object), []
    for epoch in reader.read_epochs():
        columns = {
            name: node_names[values] if name in NODE_COLUMNS else values
            for name, values in compute_columns(epoch)._asdict().items()
        }
        times = {"epoch": epoch.commit.epoch, "mission_time_s": epoch.commit.time_s}
        frames.append(pandas.DataFrame({**times, **columns}))
    if not frames:
        return pandas.DataFrame(columns=COLUMN_NAMES[table_name])
    return pandas.concat(frames, ignore_index=True)
