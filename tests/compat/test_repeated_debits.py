"""The energy of an older run counts a repeated action twice, and a repeated record once."""

from orbital_rebalancer.compat.reading.bundle_loads import read_recorded_bundle_loads
from orbital_rebalancer.records.history import HostStarted, LoadDebited
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter


def test_step_that_a_standby_takes_again_is_charged_again(tmp_path):
    directory, loads = RunDirectory(tmp_path), [(43.0, 43.5, 25.0), (56.0, 56.5, 25.0)]
    directory.history.mkdir()
    history = HistoryWriter(directory.history / "host-0-1.jsonl")
    history.write(HostStarted(7, 0, 0, 12, None))
    for load in (loads[0], loads[0], loads[1]):
        history.write(LoadDebited(11, "step 10", [load]))
    history.close()
    assert read_recorded_bundle_loads(directory).tolist() == [(11, *load) for load in loads]
