"""A launcher reports each fault of its history once, and all of them again after a restart."""

import msgspec

from orbital_rebalancer.records.history import UnscheduledFault
from orbital_rebalancer.runtime.faults.history_scanner import HistoryScanner

LINE = msgspec.json.encode(UnscheduledFault("sat0", "was killed")) + b"\n"


def test_line_is_read_once_it_is_complete(tmp_path):
    (path := tmp_path / "host-0-1.jsonl").write_bytes(LINE + LINE[:-9])
    scanner = HistoryScanner(path, 0, ["sat0"])
    (first,) = scanner.read_new_faults().unscheduled
    assert not scanner.read_new_faults()
    path.write_bytes(2 * LINE)
    (second,) = scanner.read_new_faults().unscheduled
    assert first.fault_id != second.fault_id


def test_restarted_launcher_repeats_the_faults_of_its_own_host(tmp_path):
    for name in "host-0-1.jsonl", "host-1-1.jsonl":
        (tmp_path / name).write_bytes(LINE)
    expected = HistoryScanner(tmp_path / "host-0-1.jsonl", 0, ["sat0"]).read_new_faults()
    (path := tmp_path / "host-0-2.jsonl").touch()
    assert HistoryScanner(path, 0, ["sat0"]).read_new_faults() == expected
