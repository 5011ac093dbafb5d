"""One frame of the map as a vector figure."""

import numpy as np
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure
from matplotlib.patches import PathPatch
from matplotlib.path import Path

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.report import style
from orbital_rebalancer.report.map_data import find_busiest_time, select_links
from orbital_rebalancer.report.map_layout import load_land_rings
from orbital_rebalancer.report.run_data import RunData


def draw_map(figure: Figure, run: RunData, positions_deg: FloatArray, is_geographic: bool) -> None:
    """Draw the busiest epoch. positions_deg holds the nodes at find_busiest_time."""
    figure.set_figheight(5.6)
    axes = figure.subplots()
    epoch_index, time_s = find_busiest_time(run)
    scale = float(np.clip((600 / run.satellite_count) ** 0.35, 0.3, 1.6))
    if is_geographic:
        land = Path.make_compound_path(*map(Path, load_land_rings()))
        axes.add_artist(PathPatch(land, facecolor="#e6e9ec", lw=0))
        axes.set(xlabel="Longitude (°)", ylabel="Latitude (°)")
        axes.set(xticks=range(-180, 181, 60), yticks=range(-90, 91, 30))
    else:
        axes.set_axis_off()

    links = select_links(run)
    links = links[(links["start_s"] <= time_s) & (time_s < links["end_s"])]
    segments, _ = _build_segments(positions_deg, links, is_geographic)
    polyline = np.pad(segments, ((0, 0), (0, 1), (0, 0)), constant_values=np.nan).reshape(-1, 2)
    axes.plot(*polyline.T, color="#9fb4c7", lw=0.5 * scale, label="Open link")
    if run.epochs and len((epoch := run.epochs[epoch_index]).flow_contacts):
        flows = run.contacts[epoch.flow_contacts]
        segments, indices = _build_segments(positions_deg, flows, is_geographic)
        largest_count = epoch.flow_tile_counts.max()
        widths = scale * (0.2 + 2 * epoch.flow_tile_counts[indices] / largest_count)
        axes.add_collection(LineCollection(list(segments), lw=widths, color=style.VERMILION))
        label = f"Tile flow (widest: {largest_count:,} tiles)"
        axes.plot([], [], color=style.VERMILION, lw=2.2 * scale, label=label)

    sunlight = run.world.sunlight
    is_sunlit = np.zeros(run.satellite_count, bool)
    is_current = (sunlight["start_s"] <= time_s) & (time_s < sunlight["end_s"])
    is_sunlit[sunlight["satellite"][is_current]] = True
    satellites, stations = np.split(positions_deg, [run.satellite_count])
    for points, marker, size, color, label in (
        (satellites[is_sunlit], "o", 4.5 * scale, "#ffd54a", "Sunlit"),
        (satellites[~is_sunlit], "o", 4.5 * scale, style.INK, "In eclipse"),
        (stations, "^", 9, style.BLUE, "Ground station"),
    ):
        axes.plot(*points.T, marker, ms=size, color=color, mec=style.INK, mew=0.4, label=label)
    axes.set(xlim=(-180, 180), ylim=(-90, 90), aspect="equal")
    axes.set_title(f"Epoch {epoch_index + 1}, mission time {time_s:,.0f} s")
    axes.grid(False)
    figure.legend(loc="outside lower center", ncols=5)


def _build_segments(
    positions_deg: FloatArray, contacts: RecordArray, is_geographic: bool
) -> tuple[FloatArray, IntArray]:
    """Return [segment, end, coordinate] and each segment's row in contacts.

    A contact across the antimeridian gives one segment at each edge of the map.
    """
    segments = positions_deg[np.stack([contacts["source"], contacts["target"]], axis=1)]
    shifts_deg = 360 * np.rint((segments[:, 1, 0] - segments[:, 0, 0]) / 360) * is_geographic
    wrapped = np.flatnonzero(shifts_deg)
    copies = segments[wrapped]
    copies[:, 0, 0] += shifts_deg[wrapped]
    segments[:, 1, 0] -= shifts_deg
    return np.concatenate([segments, copies]), np.append(np.arange(len(segments)), wrapped)
