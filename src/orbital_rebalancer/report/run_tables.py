"""The tables of one run. journal/rules/outputs.md lists their columns."""

from collections.abc import Mapping
from operator import attrgetter

import numpy as np

from orbital_rebalancer.report.content import ReportTable, build_table
from orbital_rebalancer.report.run_data import RunData
from orbital_rebalancer.report.run_statistics import (
    LinkUsage,
    compute_round_phases,
)
from orbital_rebalancer.results.account.energy_account import EnergyParts
from orbital_rebalancer.results.account.tile_account import TileFlows
from orbital_rebalancer.results.account.time_account import Phases

GROUND_NAME = "ground"
ENERGY_USES = {
    "round_energy_wh": "training, models, plans and reports",
    "failed_energy_wh": "the same in rounds that failed",
    "move_energy_wh": "moving tiles",
    "restoration_hop_energy_wh": "restoring lost tiles",
    "abandoned_energy_wh": "forks that the ground did not commit",
    "surplus_energy_wh": "epochs after the last version",
    "bundle_energy_wh": "leases, checkpoints and standbys",
    "energy_after_target_wh": "work of satellites that had not learned of the end",
    "restoration_energy_wh": "finding and restoring lost tiles after the training",
}


def build_accuracy_table(run: RunData) -> ReportTable:
    names = "round", "mission_time_s", "validation_accuracy", "min_class_recall", "moved_tile_count"
    return build_table("accuracy", names, map(attrgetter(*names), run.versions))


def build_region_tables(run: RunData) -> list[ReportTable]:
    """Return the test accuracy by region, lowest first, or no table if the run has no regions."""
    accuracies, image_counts, class_counts = (
        run.summary.get(f"test_region_{name}", {})
        for name in ("accuracies", "image_counts", "class_counts")
    )
    rows = [
        (region, accuracies[region], image_counts.get(region), class_counts.get(region))
        for region in sorted(accuracies, key=accuracies.get)
    ]
    names = "region", "test_accuracy", "test_image_count", "class_count"
    return [build_table("regions", names, rows, is_expanded=True)] if rows else []


def build_label_table(run: RunData) -> ReportTable:
    counts = np.stack([run.initial_counts, run.final_counts], axis=-1).tolist()
    owners = list(zip(run.node_names, counts, strict=False))
    if run.ground_counts.any():
        owners.append((GROUND_NAME, [(0, count) for count in run.ground_counts.tolist()]))
    return build_table(
        "label-mix",
        ("satellite", "class_name", "initial_tile_count", "final_tile_count"),
        (
            (satellite, class_name, *pair)
            for satellite, pairs in owners
            for class_name, pair in zip(run.class_names, pairs, strict=True)
        ),
    )


def build_tile_table(run: RunData) -> ReportTable:
    """Return each satellite's account of its tiles, and the ground's if it has received any."""
    columns = run.initial_counts.sum(1), *run.tiles, run.missing_counts, run.final_counts.sum(1)
    names = "initial_tile_count", *TileFlows._fields, "missing_tile_count", "final_tile_count"
    rows = list(zip(run.node_names, *(column.tolist() for column in columns), strict=False))
    if run.ground_tiles.received_tile_count:
        values = run.ground_tiles._asdict()
        rows.append((GROUND_NAME, *(values.get(name, 0) for name in names)))
    return build_table("tiles", ("satellite", *names), rows)


def build_receiver_table(run: RunData) -> ReportTable:
    """Return one row per satellite, the one that received the most tiles first."""
    tiles = run.tiles
    received = tiles.received_tile_count + tiles.restored_tile_count
    received_bytes = received * float(run.scenario.data.tile_bytes)
    columns = received, received_bytes, tiles.sent_tile_count, tiles.restored_tile_count
    rows = zip(run.node_names, *(column.tolist() for column in columns), strict=False)
    return build_table(
        "receivers",
        (
            "satellite",
            "received_tile_count",
            "received_bytes",
            "sent_tile_count",
            "restored_tile_count",
        ),
        sorted(rows, key=lambda row: -row[1]),
    )


def build_energy_table(run: RunData) -> ReportTable:
    rows = (
        (name, run.summary[name], description, name not in EnergyParts._fields)
        for name, description in ENERGY_USES.items()
    )
    columns = "use", "energy_wh", "description", "is_after_mission_time"
    return build_table("energy-use", columns, rows, is_expanded=True)


def build_link_table(run: RunData, usage: LinkUsage) -> ReportTable:
    rows = zip(*(column.tolist() for column in usage), strict=True)
    return build_table(
        "link-utilization",
        LinkUsage._fields,
        ((run.node_names[source], run.node_names[target], *rest) for source, target, *rest in rows),
    )


def build_battery_table(run: RunData) -> ReportTable:
    """Return one row per satellite, the smallest margin first."""
    world, lowest_wh = run.world, run.lowest_levels_wh
    final_wh = run.epochs[-1].levels_wh if run.epochs else world.initial_wh
    margins_wh = lowest_wh - world.reserve_wh
    values = np.stack([world.initial_wh, final_wh, lowest_wh, world.reserve_wh, margins_wh], axis=1)
    return build_table(
        "battery",
        ("satellite", "initial_wh", "final_wh", "lowest_wh", "reserve_wh", "margin_wh"),
        ((run.node_names[i], *values[i].tolist()) for i in margins_wh.argsort(kind="stable")),
    )


def build_phase_table(run: RunData) -> ReportTable:
    """The row for the time after the last round, if there is any, has no round number."""
    return build_table(
        "round-time",
        ("round", *Phases._fields),
        (
            (number if number <= run.summary["round_count"] else None, *phases_s)
            for number, phases_s in enumerate(compute_round_phases(run).tolist(), 1)
        ),
    )


def build_value_table(table_name: str, values: Mapping[str, object]) -> ReportTable:
    """Return one row per value of a JSON object. Nested values get dotted names."""
    rows: list[tuple[str, object]] = []
    for name, value in values.items():
        if isinstance(value, dict | list):
            items = value.items() if isinstance(value, dict) else enumerate(value)
            rows += [(f"{name}.{key}", nested_value) for key, nested_value in items]
        else:
            rows.append((name, value))
    return build_table(table_name, ("name", "value"), rows)
