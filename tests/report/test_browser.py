import json
from itertools import permutations

import numpy as np
import pandas
import pytest
from support.markup_names import CLASS_NAMES, SATELLITE_NAMES

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.scenario.loader import load_scenario

pytestmark = pytest.mark.processes


def move_slider(page, fraction):
    """Return the fraction of the run that the slider then shows."""
    maximum = int(page.get_attribute("#map-time", "max"))
    page.fill("#map-time", str(round(fraction * maximum)))
    return round(fraction * maximum) / maximum


def read_tooltip(page, longitude, latitude):
    box = page.locator("#map-canvas").bounding_box()
    x, y = (longitude + 180) / 360 * box["width"], (90 - latitude) / 180 * box["height"]
    page.hover("#map-canvas", position={"x": x, "y": y})
    return page.inner_text("#map-tooltip")


def read_frame(page):
    return page.evaluate("document.getElementById('map-canvas').toDataURL()")


def download_file(page, selector):
    with page.expect_download() as event:
        page.click(selector)
    return event.value.path().read_bytes()


def test_map_agrees_with_the_world_at_the_slider_time(open_report, fault_run):
    page = open_report(fault_run)
    summary = json.loads((fault_run / "summary.json").read_text())
    world = build_world(load_scenario(fault_run / "scenario.toml"))
    time_s = move_slider(page, 0.6) * summary["mission_time_s"]
    open_count = len(world.contacts.get_overlapping(time_s, time_s + 1e-6)) // 2
    assert f" {open_count} open links" in page.inner_text("#map-status")
    sunlight = world.energy.sunlight
    sunlit = sunlight["satellite"][(sunlight["start_s"] <= time_s) & (time_s < sunlight["end_s"])]
    latitudes, longitudes = world.get_subpoints(time_s)
    eclipsed = np.setdiff1d(np.arange(world.satellite_count), sunlit)
    for satellite, expected in ((sunlit[1], "sunlit"), (eclipsed[0], "in eclipse")):
        tooltip = read_tooltip(page, longitudes[satellite, 0], latitudes[satellite, 0])
        assert tooltip.startswith(f"sat{satellite}\n{expected}")

    move_slider(page, 1)
    status = page.inner_text("#map-status")
    assert f"{summary['moved_tile_count']:,} tiles moved" in status
    assert f"accuracy {summary['validation_accuracy']:.1%}" in status


def test_controls_change_the_frame(open_report, fault_run):
    page = open_report(fault_run)
    frames = {read_frame(page)}
    for selector in ("#map-flows", "#map-links"):
        page.uncheck(selector)
        frames.add(read_frame(page))
    move_slider(page, 0)
    frames.add(read_frame(page))
    assert len(frames) == 4
    page.click("#map-play")
    page.wait_for_function("() => document.getElementById('map-time').valueAsNumber > 0")


def test_downloads_equal_the_exported_files(open_report, fault_run):
    page = open_report(fault_run)
    assert page.inner_text("#verdict") == "Check passed"
    for name in ("battery.svg", "link-utilization.csv"):
        expected = (fault_run / "report-files" / name).read_bytes()
        assert download_file(page, f"[data-file='{name}']") == expected
    assert b"Ground station" in download_file(page, "[data-file='map.svg']")
    assert download_file(page, "#map-png").startswith(b"\x89PNG")


def record_canvas_texts(page):
    """Make window.drawnTexts receive [text, left, top, width] of each text on any canvas."""
    page.evaluate("""() => {
      const prototype = CanvasRenderingContext2D.prototype, fillText = prototype.fillText;
      window.drawnTexts = [];
      prototype.fillText = function (text, x, y) {
        drawnTexts.push([text, x, y, this.measureText(text).width]);
        fillText.call(this, text, x, y);
      };
    }""")


def test_map_labels_are_whole_and_do_not_overlap(open_report, fault_run):
    page = open_report(fault_run)
    record_canvas_texts(page)
    page.select_option("#map-limit", "30")
    labels, map_width = (
        page.evaluate("drawnTexts"),
        page.locator("#map-canvas").bounding_box()["width"],
    )
    assert len(labels) > 30
    for (_, x, y, width), (_, other_x, other_y, _) in permutations(labels, 2):
        assert 0 <= x <= map_width - width
        assert not (x <= other_x < x + width and abs(y - other_y) < 12)


def test_the_downloaded_map_has_its_time_and_legend(open_report, fault_run):
    page = open_report(fault_run)
    page.uncheck("#map-links")
    record_canvas_texts(page)
    download_file(page, "#map-png")
    texts = {label[0] for label in page.evaluate("drawnTexts")}
    assert {page.inner_text("#map-status").split(" · ")[0], "Sunlit", "Tile flows"} <= texts
    assert "Open links" not in texts


def test_names_stay_text_on_the_page(open_report, table_run):
    page = open_report(table_run)
    assert page.locator("b").count() == 0
    assert {*CLASS_NAMES, *SATELLITE_NAMES} <= set(page.locator("td").all_text_contents())
    first_name = pandas.read_csv(table_run / "report-files/label-mix.csv")["satellite"][0]
    assert read_tooltip(page, 0, 78).splitlines()[0] == first_name.removeprefix("'")
    assert page.locator("b").count() == 0


def test_comparison_opens(open_report, comparison):
    page = open_report(comparison)
    assert page.inner_text("#verdict") == "Check passed on 2 of 2 runs"
    assert page.locator("img").count() == 4


def test_the_answers_fit_on_the_first_screen(open_report, fault_run):
    page = open_report(fault_run)
    labels = page.locator(".findings dt").all_inner_texts()
    assert labels[:3] == ["Target", "Moved", "Did moving pay?"]
    assert [label[:2] for label in labels[3:7]] == ["P1", "P2", "P3", "P4"]
    summary = json.loads((fault_run / "summary.json").read_text())
    text = page.inner_text(".findings")
    assert f"{summary['validation_accuracy']:.1%}. On the test images" in text
    assert f"{summary['moved_tile_count']:,} tiles" in text
    assert text.count("Held.") == 4
    assert page.locator("#caveats").bounding_box()["y"] < page.viewport_size["height"]


def test_a_missed_target_has_no_green_badge(open_report, table_run):
    assert open_report(table_run).get_attribute("#verdict", "class") == "warning"


def test_a_table_shows_all_rows_and_sorts_and_filters_them(open_report, fault_run):
    table = open_report(fault_run).locator("#table-label-mix")
    expected = pandas.read_csv(fault_run / "report-files" / "label-mix.csv")
    table.locator("summary").press("Enter")
    for is_descending in (False, True):
        table.get_by_role("button", name="final_tile_count").click()
        counts = list(map(int, table.locator("td:last-child").all_text_contents()))
        assert counts == sorted(expected["final_tile_count"], reverse=is_descending)
    table.locator("input").fill("SAT7")
    assert table.locator("td:first-child").all_text_contents() == ["sat7"] * 10


def test_search_centers_the_zoomed_map_on_a_satellite(open_report, fault_run):
    page = open_report(fault_run)
    overview = read_frame(page)
    for _ in range(6):
        page.click("#map-zoom-in")
    page.fill("#map-search", "Sat5")
    assert read_tooltip(page, 0, 0).startswith("sat5\n")
    page.fill("#map-search", "absent")
    assert "No satellite" in page.inner_text("#map-selection")
    page.click("#map-reset")
    assert read_frame(page) == overview
