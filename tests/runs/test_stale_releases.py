"""`resume` verifies the tiles that an owner's scheduled disk fault has spared."""

from types import SimpleNamespace

import msgspec
import pytest
from support.handoffs import RECEIVER, build_move

from orbital_rebalancer.records.history import DiskDamaged, FaultInjected, Recovered
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.stale_releases import ReleaseReplay, _list_copied_tiles

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("has_recovered", [False, True])
@pytest.mark.parametrize("record", ["empty", "complete", "absent", "corrupt"])
def test_only_the_damage_of_an_unreported_fault_is_exempt(tmp_path, has_recovered, record):
    move, directory = build_move(tmp_path, "ground"), RunDirectory(tmp_path)
    (cluster := move.build_cluster()).run_until_epoch(move.deletion_epoch - 1)
    ((first, stop),) = move.tiles
    spared, time_s = [(first + 1, stop)], cluster.leader.committed.time_s
    events = [
        Recovered(RECEIVER, move.tiles),
        FaultInjected("0", "corrupt_disk", (RECEIVER,), False, time_s, 0),
        DiskDamaged(RECEIVER, "corrupt_disk"),
        *[Recovered(RECEIVER, spared)] * has_recovered,
    ]
    directory.history.mkdir()
    (directory.history / "host-0-1.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(events))
    if record != "absent":
        (path := directory.get_intact_tiles_path(RECEIVER)).parent.mkdir()
        contents = {"empty": b"[]", "complete": msgspec.json.encode(move.tiles), "corrupt": b"["}
        path.write_bytes(contents[record])
    log = SimpleNamespace(directory=directory, satellites=range(4))
    replay = ReleaseReplay().add_payloads(entry.payload for entry in cluster.log.read_entries())
    tiles = _list_copied_tiles(log, replay)
    recovered = spared if has_recovered else []
    assert tiles.get(RECEIVER, []) == (recovered if record == "empty" else move.tiles)
