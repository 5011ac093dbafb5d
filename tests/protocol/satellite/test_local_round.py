"""A satellite's training step with replay, on a scripted store."""

from types import SimpleNamespace

import numpy as np
from support.rounds import Fleet, draw_tiles

from orbital_rebalancer.base.ranges import list_tile_ids
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.satellite.local_round import RoundAssignment, train_round
from orbital_rebalancer.records.tiles import CHECKSUM_BYTES
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.storage.client_state import ClientStateLog
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.training.codecs.tally import split_tally
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import build_broadcast, compute_update

RECIPE = build_recipe("shampoo", TrainingSettings())
CLASS_OFFSETS = [0, 5000, 10_000, 15_000]
TILES = draw_tiles(np.arange(3).repeat(5000), np.random.default_rng(0))
FLEET = Fleet()


def run_round(disk, version, owned=((0, 15_000),), quotas=(2, 2, 2)):
    """Return the ids of the round's tiles, and the checksum of its update."""
    header = SimpleNamespace(round=SimpleNamespace(recipe=RECIPE), model_version=version)
    broadcast = build_broadcast(FLEET.layout, FLEET.state, RECIPE, np.array([quotas]))
    assignment = RoundAssignment(header, broadcast, list(owned), quotas, 0.0)
    handler = train_round(FLEET.model, assignment, CLASS_OFFSETS, (0, 0), compute_update)
    result = None
    try:
        while True:
            match effect := handler.send(result):
                case effects.GetHeldRanges():
                    result = [(0, 15_000)]
                case effects.LoadClientState():
                    result = ClientStateLog(disk).load_state(effect.model_version)
                case effects.ReadTiles():
                    tiles = TILES[list_tile_ids(effect.ranges)]
                    result = np.pad(tiles, ((0, 0), (0, CHECKSUM_BYTES)))
                case effects.Train():
                    result = effect.step.compute_result(effect.compute_update)
                    ClientStateLog(disk).save_state(version, result.client_state)
    except StopIteration as stop:
        contribution = stop.value
    tile_ids = list_tile_ids(contribution.ranges)
    tally = split_tally(FLEET.layout, RECIPE, contribution.update)[1]
    assert np.array_equal(tally.class_counts, np.bincount(tile_ids // 5000, minlength=3))
    assert contribution.sample_counts == tally.class_counts.tolist()
    assert len(set(tile_ids)) == sum(quotas)
    return set(tile_ids.tolist()), contribution.checksum


def test_replay_repeats_only_owned_tiles_of_planned_classes(tmp_path):
    disk = DirectoryDisk(tmp_path)
    disk.open_directory()
    used_ids = set().union(*(run_round(disk, version)[0] for version in range(40)))
    for version in range(40, 45):
        tile_ids, _ = run_round(disk, version, [(2500, 15_000)], (3, 3, 0))
        assert tile_ids & used_ids
        assert 2500 <= min(tile_ids) <= max(tile_ids) < 10_000


def test_repeated_round_is_identical_and_a_lost_table_only_ends_the_replay(tmp_path):
    disk = DirectoryDisk(tmp_path)
    disk.open_directory()
    used_ids = set().union(*(run_round(disk, version)[0] for version in range(20)))
    tile_ids, checksum = run_round(disk, 20)
    assert tile_ids & used_ids
    assert run_round(disk, 20) == (tile_ids, checksum)
    for name in disk.list_files():
        disk.remove(name)
    assert not run_round(disk, 20)[0] & used_ids
