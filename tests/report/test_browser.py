import json

import numpy as np
import pandas
from report_names import CLASS_NAMES, SATELLITE_NAMES

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.scenario.loader import load_scenario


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
    assert download_file(page, "[data-file='map.pdf']").startswith(b"%PDF")
    assert download_file(page, "#map-png").startswith(b"\x89PNG")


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
