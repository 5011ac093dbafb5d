"""One frame of the map as a vector figure."""

import numpy as np
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure
from matplotlib.patches import PathPatch
from matplotlib.path import Path

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.report import style
from orbital_rebalancer.report.map_data import find_busiest_time, merge_directions
from orbital_rebalancer.report.map_layout import load_land_rings
from orbital_rebalancer.report.run_data import RunData

MAX_FLOW_COUNT = 100


def draw_map(run: RunData, positions_deg: FloatArray, is_geographic: bool, figure: Figure) -> None:
    """Draw the busiest epoch. positions_deg holds the nodes at find_busiest_time."""
    axes = figure.subplots()
    epoch_index, time_s = find_busiest_time(run)
    scale = 0.4 * float(np.clip((600 / run.satellite_count) ** 0.35, 0.3, 1.6))
    if is_geographic:
        land = Path.make_compound_path(*map(Path, load_land_rings()))
        axes.add_artist(PathPatch(land, facecolor="#e6e9ec", lw=0))
        axes.set(xlabel="Longitude (°)", ylabel="Latitude (°)")
        axes.set(xticks=range(-180, 181, 90), yticks=range(-90, 91, 45))
    else:
        axes.set_axis_off()

    contacts = run.contacts
    links = merge_directions(
        contacts[(contacts["start_s"] <= time_s) & (time_s < contacts["end_s"])]
    )
    segments, _ = _build_segments(positions_deg, links["source"], links["target"], is_geographic)
    polyline = np.pad(segments, ((0, 0), (0, 1), (0, 0)), constant_values=np.nan).reshape(-1, 2)
    axes.plot(*polyline.T, color="#9fb4c7", lw=0.5 * scale, label="Open link")
    if run.epochs and len((flows := run.epochs[epoch_index].flows).source):
        order = np.argsort(-flows.tile_count, kind="stable")[:MAX_FLOW_COUNT]
        sources, targets, counts = flows.source[order], flows.target[order], flows.tile_count[order]
        segments, indices = _build_segments(positions_deg, sources, targets, is_geographic)
        widths = 0.3 + 1.2 * counts[indices] / counts[0]
        axes.add_collection(LineCollection(list(segments), lw=widths, color=style.VERMILION))
        label = f"Largest flows (≤ {counts[0]:,} tiles)"
        axes.plot([], [], color=style.VERMILION, lw=1.5, label=label)

    sunlight = run.world.sunlight
    is_sunlit = np.zeros(run.satellite_count, bool)
    is_current = (sunlight["start_s"] <= time_s) & (time_s < sunlight["end_s"])
    is_sunlit[sunlight["satellite"][is_current]] = True
    satellites, stations = np.split(positions_deg, [run.satellite_count])
    for points, marker, size, color, label in (
        (satellites[is_sunlit], "o", 4.5 * scale, "#ffd54a", "Sunlit"),
        (satellites[~is_sunlit], "o", 4.5 * scale, style.INK, "In eclipse"),
        (stations, "^", 4.5, style.BLUE, "Ground station"),
    ):
        axes.plot(*points.T, marker, ms=size, color=color, mec=style.INK, mew=0.2, label=label)
    axes.set(xlim=(-180, 180), ylim=(-90, 90), aspect="equal")
    epoch = f"Epoch {run.epochs[epoch_index].number}" if run.epochs else "No epoch"
    axes.set_title(f"{epoch}, mission time {time_s:,.0f} s")
    axes.grid(False)
    style.add_legend(figure)


def _build_segments(
    positions_deg: FloatArray, sources: IntArray, targets: IntArray, is_geographic: bool
) -> tuple[FloatArray, IntArray]:
    """Return [segment, end, coordinate] and each segment's index in sources.

    A contact across the antimeridian gives one segment at each edge of the map.
    """
    segments = positions_deg[np.stack([sources, targets], axis=1)]
    shifts_deg = 360 * np.rint((segments[:, 1, 0] - segments[:, 0, 0]) / 360) * is_geographic
    wrapped = np.flatnonzero(shifts_deg)
    copies = segments[wrapped]
    copies[:, 0, 0] += shifts_deg[wrapped]
    segments[:, 1, 0] -= shifts_deg
    return np.concatenate([segments, copies]), np.append(np.arange(len(segments)), wrapped)
