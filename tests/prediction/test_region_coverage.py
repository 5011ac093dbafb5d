"""If the images of the regions differ, the predictor and the moves count where tiles come from."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_profile

from orbital_rebalancer.datasets.regions import TileRegions
from orbital_rebalancer.planning.regional_tiles import build_regional_tiles, limit_offers
from orbital_rebalancer.prediction.coverage import RegionMap
from orbital_rebalancer.prediction.predictor import bind_held_counts, bind_regions, build_predictor
from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.records.arrays import SHIPMENT, TRANSFER
from orbital_rebalancer.scenario.schema import DataSettings, Scenario, TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe

INITIAL_COUNTS = np.vstack([np.full((24, 10), 500), np.zeros((1, 10), int)])
"""Each of 24 satellites has its own region, and the last one is empty."""
REGIONS = TileRegions(
    0.8, 25, 24, [(index, label, index, 500) for index in range(24) for label in range(10)]
)


def predict_rounds(held_counts, trainers, regions=REGIONS, turnover=1.0):
    training = TrainingSettings(algorithm="shampoo", target_accuracy=0.85)
    scenario = Scenario(data=DataSettings(source="images"), training=training)
    profile = replace(build_profile(scenario), regions=regions)
    predictor = build_predictor(scenario, profile, build_recipe("shampoo", training))
    samples = np.zeros(held_counts.shape)
    samples[trainers] = 30 / len(trainers)
    predictor = bind_regions(bind_held_counts(predictor, held_counts), held_counts, turnover)
    return predictor.predict_rounds(samples)


def move_tiles(sources, tile_count):
    counts = INITIAL_COUNTS.copy()
    counts[sources] -= tile_count // len(sources)
    counts[-1] += tile_count
    return counts


def test_trainers_from_few_regions_need_more_rounds():
    few, some, every = (predict_rounds(INITIAL_COUNTS, range(count)) for count in (3, 12, 24))
    assert few > 10 * every
    assert 1.1 * every < some < 2.5 * every
    assert every == pytest.approx(predict_rounds(INITIAL_COUNTS, range(24), None))
    assert predict_rounds(INITIAL_COUNTS, range(3), None) < 1.2 * every


def test_trainers_that_take_turns_cover_more_regions():
    fixed, changing = (predict_rounds(INITIAL_COUNTS, range(4), turnover=ratio) for ratio in (1, 6))
    assert changing < fixed / 2


def test_received_tiles_count_by_their_origin():
    near, wide = (predict_rounds(move_tiles(range(count), 480), [24]) for count in (2, 24))
    assert near > 10 * wide


def test_a_satellite_can_hold_tiles_of_several_regions():
    region_map = RegionMap(TileRegions(0.5, 2, 2, [(0, 0, 0, 30), (0, 0, 1, 10), (1, 0, 1, 40)]), 1)
    own_counts = np.array([[8.0], [2.0]])
    assert region_map.split_by_region(own_counts).tolist() == [[[6, 2]], [[0, 2]]]
    assert region_map.sum_by_region(own_counts).tolist() == [[6, 4]]
    assert region_map.fleet_mixes == pytest.approx(np.array([[3 / 8, 5 / 8]]))


def test_a_region_offers_only_what_carried_tiles_lack_of_it():
    region_map, members = RegionMap(REGIONS, 10), np.array([0, 1, 24])
    counts = move_tiles([0], 10)
    offers = limit_offers(region_map, counts, members, carried_tile_count=240)
    assert offers[members, 0].tolist() == [0, 10, 10]
    assert limit_offers(None, counts, members, 240) is counts


def test_a_region_gives_again_once_the_leader_has_left_its_tiles_behind():
    offers = limit_offers(RegionMap(REGIONS, 10), move_tiles([0], 10), np.array([0, 1]), 240)
    assert offers[:2, 0].tolist() == [10, 10]


def test_a_path_values_a_few_tiles_of_many_regions_over_many_of_one():
    carried_tiles = build_regional_tiles(RegionMap(REGIONS, 10), INITIAL_COUNTS)
    single = carried_tiles.held_counts[:1]
    mixed = carried_tiles.held_counts.sum(0, keepdims=True) / 100
    assert carried_tiles.sum_classes(single).min() > carried_tiles.sum_classes(mixed).max()
    assert (
        carried_tiles.count_effective_tiles(mixed).min()
        > 10 * carried_tiles.count_effective_tiles(single).max()
    )


def test_forwarded_tiles_are_not_always_those_of_the_same_first_owners():
    """Satellite 40 collects a tile range from each of 40 others, and passes on half of them."""
    counts = np.array([[10]] * 40 + [[0], [0]])
    ownership, no_rows = Ownership.from_counts(counts), np.zeros(0, SHIPMENT)
    for sources, target, tile_count in (range(40), 40, 5), ([40], 41, 100):
        transfers = np.zeros(len(sources), TRANSFER)
        transfers["source"], transfers["tile_count"] = sources, tile_count
        shipments = ownership.select_shipments(transfers, no_rows)
        ownership = ownership.assign_ranges(shipments, np.full(len(shipments), target), False)
    assert 0.25 < np.mean(shipments["first"] < 200) < 0.75
