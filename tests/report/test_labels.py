"""Every text of every figure lies inside the figure, and covers no other text."""

from itertools import combinations

import pytest
from matplotlib.backends.backend_agg import FigureCanvasAgg
from matplotlib.figure import Figure
from matplotlib.text import Text
from support.commands import QUICK_OPTIONS, run_command

from orbital_rebalancer.report import style
from orbital_rebalancer.report.writer import write_report

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def long_name_sweep(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sweep")
    names = [f"a_variant_whose_long_name_differs_only_at_the_end_{index}" for index in (1, 2)]
    run_command("init", directory / "scenario.toml", *QUICK_OPTIONS)
    with (directory / "scenario.toml").open("a") as file:
        file.writelines(f"[variants.{name}]\nenergy.idle_w = {name[-1]}\n" for name in names)
    axes = [f"--vary=variant={','.join(names)}", "--vary=planner.policy=none,full"]
    run_command("sweep", directory / "scenario.toml", *axes, "--output", directory / "grid")
    return directory / "grid"


@pytest.mark.parametrize(
    "fixture_name", ["fault_run", "table_run", "orbit_run", "comparison", "long_name_sweep"]
)
def test_no_label_is_cut_or_overlaps(fixture_name, request, tmp_path, monkeypatch):
    directory, problems, boxes = request.getfixturevalue(fixture_name), [], {}
    draw_text, save_figure = Text.draw, Figure.savefig

    def record_text(text, renderer):
        draw_text(text, renderer)
        if text.get_visible() and text.get_text().strip("↑ "):
            boxes[text] = text.get_window_extent(renderer).padded(-0.5)

    def inspect_figure(figure, *arguments, **options):
        save_figure(figure, *arguments, **options)
        boxes.clear()
        FigureCanvasAgg(figure).draw()
        for text, box in boxes.items():
            if figure.bbox.count_contains(box.corners()) < 4 or "…" in text.get_text():
                problems.append(text)
        problems.extend((a, b) for a, b in combinations(boxes, 2) if boxes[a].overlaps(boxes[b]))

    monkeypatch.setattr(style, "MAX_WORKER_COUNT", 1)
    monkeypatch.setattr(Text, "draw", record_text)
    monkeypatch.setattr(Figure, "savefig", inspect_figure)
    write_report(directory, tmp_path / "report.html")
    assert boxes
    assert problems == []
