"""The figure style, and rendering to SVG and PDF."""

import io
import warnings
from collections.abc import Callable
from typing import Any

import matplotlib.style
from matplotlib.axis import Axis
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

from orbital_rebalancer.report.content import FigureFiles, FigureFormat

# The Okabe-Ito palette, which stays distinguishable under colour-vision deficiency.
BLUE, VERMILION, GREEN, ORANGE = "#0072b2", "#d55e00", "#009e73", "#e69f00"
PURPLE, SKY_BLUE = "#cc79a7", "#56b4e9"
INK, GRAY, LIGHT_GRAY = "#1f2933", "#6b7580", "#c5cbd2"
SERIES_COLORS = (BLUE, VERMILION, GREEN, INK, PURPLE, SKY_BLUE, ORANGE)
SERIES_LINE_STYLES = ("-", "--", ":")
MAX_SERIES_COUNT = len(SERIES_COLORS) * len(SERIES_LINE_STYLES)
MAX_LABEL_LENGTH = 40
TIME_LABEL = "Mission time (s)"

_STYLE = {
    "figure.figsize": (10, 3.5),
    "figure.constrained_layout.use": True,
    "font.size": 9.5,
    "text.parse_math": False,  # names may contain "$"
    "text.color": INK,
    "axes.labelcolor": INK,
    "axes.edgecolor": GRAY,
    "axes.linewidth": 0.7,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.titlesize": 10,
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
    "legend.fontsize": 9,
    "lines.linewidth": 1.7,
    "svg.fonttype": "none",
    "svg.hashsalt": "report",
    "pdf.fonttype": 42,
}
_METADATA: dict[FigureFormat, dict[str, None]] = {
    "svg": {"Date": None, "Creator": None},
    "pdf": {"CreationDate": None, "Creator": None},
}


def render_figure(draw: Callable[..., None], *arguments: Any) -> FigureFiles:
    """Call draw(figure, *arguments) and return the files. The user's matplotlibrc is ignored."""
    files = {}
    with matplotlib.style.context(["default", _STYLE]), warnings.catch_warnings():
        # An SVG keeps such a character as text, and the viewer supplies the glyph.
        warnings.filterwarnings("ignore", r"Glyph \d+ .* missing from")
        figure = Figure()
        draw(figure, *arguments)
        for figure_format, metadata in _METADATA.items():
            buffer = io.BytesIO()
            figure.savefig(buffer, format=figure_format, metadata=metadata)
            figure.set_layout_engine("none")  # the second format reuses the layout
            files[figure_format] = buffer.getvalue()
    return files


def format_label(name: str) -> str:
    """Return name shortened to MAX_LABEL_LENGTH, without characters that XML forbids."""
    text = "".join(character if character.isprintable() else " " for character in name)
    return text if len(text) <= MAX_LABEL_LENGTH else text[: MAX_LABEL_LENGTH - 1] + "…"


def get_series_style(index: int, series_count: int) -> dict[str, Any]:
    """Return a series' colour and line style. Above MAX_SERIES_COUNT all series look the same."""
    if series_count > MAX_SERIES_COUNT:
        return {"color": BLUE, "linestyle": "-"}
    style_index, color_index = divmod(index, len(SERIES_COLORS))
    return {"color": SERIES_COLORS[color_index], "linestyle": SERIES_LINE_STYLES[style_index]}


def format_log_axis(axis: Axis) -> None:
    """Label a logarithmic axis with plain numbers. The default formatter emits mathtext."""
    low, high = sorted(axis.get_view_interval())
    multiples = (1,) if high > 300 * low else (1, 2, 5) if high > 6 * low else (1, 1.5, 2, 3, 5, 7)
    axis.set_major_locator(LogLocator(subs=multiples))
    axis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:,.10g}"))
    axis.set_minor_formatter(NullFormatter())
