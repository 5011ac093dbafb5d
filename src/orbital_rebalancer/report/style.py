"""The figure style, for one column of a two-column paper, and rendering to SVG and PDF."""

import io
import textwrap
import warnings
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, TypeAlias

import matplotlib.style
from matplotlib.axes import Axes
from matplotlib.axis import Axis
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, MaxNLocator, NullFormatter

from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.report.content import FigureFiles, FigureFormat

Drawing: TypeAlias = Callable[[Figure], None]

# The Okabe-Ito palette, which stays distinguishable under colour-vision deficiency.
BLUE, VERMILION, GREEN, ORANGE = "#0072b2", "#d55e00", "#009e73", "#e69f00"
PURPLE, SKY_BLUE = "#cc79a7", "#56b4e9"
INK, GRAY, LIGHT_GRAY = "#1f2933", "#6b7580", "#c5cbd2"
SERIES_COLORS = (BLUE, VERMILION, GREEN, INK, PURPLE, SKY_BLUE, ORANGE)
SERIES_LINE_STYLES = ("-", "--", ":")
MAX_SERIES_COUNT = len(SERIES_COLORS) * len(SERIES_LINE_STYLES)
SERIES_MARKERS = (("o", 7), ("x", 4.5), ("+", 6), ("s", 7.5), ("D", 6), ("^", 7), ("v", 7))
"""Shapes and sizes that stay recognizable when they are drawn unfilled at one point."""
MAX_LABEL_LENGTH = 22
MAX_LABEL_LINE_COUNT = 12
MAX_WORKER_COUNT = 8
TEXT_LINE_INCHES = 0.14
LEGEND_ROW_INCHES = 0.16
TIME_LABEL = "Mission time (s)"

_STYLE = {
    "figure.figsize": (3.5, 2.2),
    "figure.constrained_layout.use": True,
    "font.size": 8,
    "text.parse_math": False,  # names may contain "$"
    "text.color": INK,
    "axes.labelcolor": INK,
    "axes.edgecolor": GRAY,
    "axes.linewidth": 0.7,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.titlesize": 8,
    "axes.titlelocation": "left",
    "axes.axisbelow": True,
    "axes.grid": True,
    "axes.formatter.useoffset": False,
    "grid.color": "#eceef1",
    "xtick.color": GRAY,
    "ytick.color": GRAY,
    "xtick.labelcolor": INK,
    "ytick.labelcolor": INK,
    "legend.frameon": False,
    "legend.fontsize": 7,
    "legend.title_fontsize": 7,
    "legend.columnspacing": 1.2,
    "legend.handlelength": 1.6,
    "legend.handletextpad": 0.5,
    "xtick.labelsize": 7,
    "ytick.labelsize": 7,
    "lines.linewidth": 1.2,
    "lines.markersize": 2.5,
    "svg.fonttype": "none",
    "svg.hashsalt": "report",
    "pdf.fonttype": 42,
}
_METADATA: dict[FigureFormat, dict[str, None]] = {
    "svg": {"Date": None, "Creator": None},
    "pdf": {"CreationDate": None, "Creator": None},
}


def render_figures(
    drawings: Mapping[str, Mapping[str, Drawing]], figure_format: FigureFormat
) -> dict[str, dict[str, FigureFiles]]:
    """Render drawings[section][name] as SVG, for the page, and as figure_format.

    The workers are forked, so they share the data without a copy.
    """
    flattened = [draw for section in drawings.values() for draw in section.values()]
    render = partial(_render_figure, ("svg", figure_format))
    files = iter(map_in_workers(render, flattened, MAX_WORKER_COUNT))
    return {key: {name: next(files) for name in section} for key, section in drawings.items()}


def _render_figure(figure_formats: Sequence[FigureFormat], draw: Drawing) -> FigureFiles:
    """The user's matplotlibrc is ignored."""
    files = {}
    with matplotlib.style.context(["default", _STYLE]), warnings.catch_warnings():
        # An SVG keeps such a character as text, and the viewer supplies the glyph.
        warnings.filterwarnings("ignore", r"Glyph \d+ .* missing from")
        figure = Figure()
        draw(figure)
        for figure_format in dict.fromkeys(figure_formats):
            buffer = io.BytesIO()
            figure.savefig(buffer, format=figure_format, metadata=_METADATA[figure_format])
            figure.set_layout_engine("none")  # the second format reuses the layout
            files[figure_format] = buffer.getvalue()
    return files


def add_legend(figure: Figure, column_count: int = 2, title: str = "") -> None:
    """Put the legend of the first axes below them, and make the figure higher by its rows."""
    handles, labels = figure.axes[0].get_legend_handles_labels()
    row_count = -(-len(labels) // column_count) * count_lines(labels) + len(title.splitlines())
    figure.set_figheight(figure.get_figheight() + LEGEND_ROW_INCHES * row_count)
    if labels:
        figure.legend(handles, labels, loc="outside lower center", ncols=column_count, title=title)


def format_label(name: str, max_length: int = MAX_LABEL_LENGTH) -> str:
    """Return name in lines of max_length characters, without characters that XML forbids."""
    text = "".join(character if character.isprintable() else " " for character in name)
    return textwrap.fill(text, max_length, max_lines=MAX_LABEL_LINE_COUNT, placeholder="…")


def count_lines(labels: Sequence[str]) -> int:
    """Return the number of lines of the highest label."""
    return max((label.count("\n") + 1 for label in labels), default=1)


def label_rows(axes: Axes, labels: Sequence[str], min_row_inches: float = 0.0) -> None:
    """Label the rows 0, 1, ... of the y axis, and make the figure high enough for them."""
    axes.set_yticks(range(len(labels)), labels)
    row_inches = max(min_row_inches, TEXT_LINE_INCHES * count_lines(labels))
    axes.figure.set(figheight=0.9 + max(row_inches * len(labels), 6 * TEXT_LINE_INCHES))


def format_value_axis(axes: Axes, label: str, row_count: int) -> None:
    """Format the x axis of a chart with row_count rows, of which the first is at the top."""
    axes.set(xlabel=label, xlim=(0, None), ylim=(row_count - 0.5, -0.5))
    axes.xaxis.set_major_locator(MaxNLocator(4))
    axes.grid(axis="y", visible=False)


def get_series_style(index: int, series_count: int) -> dict[str, Any]:
    """Return a series' colour, line and marker. Above MAX_SERIES_COUNT all look the same."""
    style_index, color_index = divmod(
        index * (series_count <= MAX_SERIES_COUNT), len(SERIES_COLORS)
    )
    marker, size = SERIES_MARKERS[(color_index + style_index) % len(SERIES_MARKERS)]
    return {
        "color": SERIES_COLORS[color_index],
        "linestyle": SERIES_LINE_STYLES[style_index],
        "marker": marker,
        "ms": size,
        "mfc": "none",
    }


def format_log_axis(axis: Axis) -> None:
    """Label a logarithmic axis with plain numbers. The default formatter emits mathtext."""
    low, high = sorted(axis.get_view_interval())
    multiples = (1,) if high > 100 * low else (1, 2, 5) if high > 6 * low else (1, 1.5, 2, 3, 5, 7)
    axis.set_major_locator(LogLocator(subs=multiples))
    axis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:,.10g}"))
    axis.set_minor_formatter(NullFormatter())
