"""A line of the history is believed if it still parses."""

from contextlib import closing

from support.known_issues import guard_setup, mark_known_issue

from orbital_rebalancer.records.history import EpochStarted, read_events
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter


@mark_known_issue("the history has no checksums")
def test_event_with_an_inverted_bit_is_not_read(tmp_path):
    with closing(HistoryWriter(path := tmp_path / "host-0-1.jsonl")) as history:
        history.write(event := EpochStarted(term=1, epoch=6))
    with guard_setup():
        assert b'"epoch":6' in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(b'"epoch":6', b'"epoch":7'))
    assert list(read_events(path)) in ([], [event])
