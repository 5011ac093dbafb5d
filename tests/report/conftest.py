"""Real runs and grids, and a browser. Each is created once."""

import os
import shutil

import numpy as np
import pytest
from playwright.sync_api import sync_playwright
from support.commands import QUICK_OPTIONS, run_command
from support.markup_names import CLASS_NAMES, SATELLITE_NAMES

from orbital_rebalancer.report.writer import write_report
from orbital_rebalancer.scenario.tables import write_table

CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
TABLE_SCENARIO = """
[constellation]
contacts = "contacts.csv"
period_s = 5000
[data]
source = "images.npz"
skew = "shards"
tiles_per_satellite = 200
[training]
samples_per_round = 100
target_accuracy = 1.0
horizon_s = 12
"""


@pytest.fixture(scope="session")
def fault_run(tmp_path_factory):
    """16 satellites in orbit that move tiles and reach the target, with one link drop."""
    root = tmp_path_factory.mktemp("faults")
    (root / "faults.csv").write_text("time_s,kind,target,duration_s\n1,link_drop,sat0;sat1,4\n")
    schedule = f"faults.schedule={root / 'faults.csv'}"
    options = [*QUICK_OPTIONS, "--set", schedule, "--policy", "full"]
    options.append("--set=training.aggregator=ground")
    run_command("run", *options, "--output", root / "run")
    run_command("report", root / "run", "--figures", "svg")
    return root / "run"


@pytest.fixture(scope="session")
def orbit_run(tmp_path_factory):
    """A satellite leads, and the downlinks are too slow for a checkpoint of every round."""
    directory = tmp_path_factory.mktemp("orbit")
    options = ["--set=training.aggregator=orbit", "--set=ground.rate_bps=2e6"]
    options.append("--set=training.grow_kernels=false")  # a stage's checkpoints would all fit
    run_command("run", *QUICK_OPTIONS, *options, "--output", directory)
    write_report(directory, figure_format="svg")
    return directory


@pytest.fixture(scope="session")
def table_run(tmp_path_factory):
    """A world without orbits and with markup in its names. The run misses its target."""
    inputs, directory = tmp_path_factory.mktemp("inputs"), tmp_path_factory.mktemp("table")
    images = np.random.default_rng(0).integers(256, size=(200, 16, 16, 3), dtype=np.uint8)
    np.savez(inputs / "images.npz", images=images, labels=np.resize(CLASS_NAMES, 200))
    contacts = [("gs0", name, 0, 1000, 1e9) for name in SATELLITE_NAMES]
    contacts.append((*SATELLITE_NAMES[:2], 0, 1000, 1e9))
    columns = ("source", "target", "start_s", "end_s", "rate_bps")
    write_table(inputs / "contacts.csv", columns, contacts)
    (inputs / "scenario.toml").write_text(TABLE_SCENARIO)
    run_command("run", inputs / "scenario.toml", "--output", directory, exit_status=3)
    shutil.rmtree(inputs)
    shutil.rmtree(directory / "inputs")
    write_report(directory, figure_format="svg")
    return directory


@pytest.fixture(scope="session")
def comparison(tmp_path_factory):
    directory = tmp_path_factory.mktemp("comparison")
    arguments = ["--policies", "none,full", "--seeds", 1, "--output", directory]
    run_command("compare", *QUICK_OPTIONS, *arguments)
    write_report(directory, figure_format="svg")
    return directory


@pytest.fixture(scope="module")
def browser():
    if (executable := shutil.which("chromium")) is None:
        stop_test = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        stop_test("chromium is not on PATH: `apt-get install chromium` enables the browser tests")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def open_report(browser, tmp_path):
    """Opens a copy of a report. The test fails on any console message, error or request."""
    page, problems, path = browser.new_page(), [], tmp_path / "copy.html"
    page.on("console", lambda message: problems.append(message.text))
    page.on("pageerror", lambda error: problems.append(str(error)))
    requests = []
    page.on("request", lambda request: requests.append(request.url))

    def open_page(directory):
        shutil.copy(directory / "report.html", path)
        page.goto(path.as_uri())
        page.wait_for_selector("body[data-state=ready]")
        assert page.evaluate("[...document.images].every((image) => image.naturalWidth > 0)")
        return page

    yield open_page
    page.close()
    assert problems == []
    assert [url for url in requests if not url.startswith(("data:", "blob:"))] == [path.as_uri()]
