import numpy as np
import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.landcover import list_landcover_notices
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES


@pytest.fixture
def build_counts(build_scenario):
    def build_test_counts(class_names=CLASS_NAMES, **keys):
        scenario = build_scenario(**keys)
        return build_label_counts(scenario, class_names, build_world(scenario))

    return build_test_counts


@pytest.mark.parametrize("skew", ["ocean", "dirichlet", "shards", "hot_spot", "iid"])
def test_counts_are_exact_and_depend_only_on_the_seed(build_counts, skew):
    counts = build_counts(skew=skew, tiles_per_satellite=1003)
    assert counts.min() >= 0
    assert counts.sum(axis=1).tolist() == [1003] * 20
    assert np.array_equal(counts, build_counts(skew=skew, tiles_per_satellite=1003))
    assert not np.array_equal(counts, build_counts(skew=skew, tiles_per_satellite=1003, seed=1))


def test_ocean_has_two_water_shares(build_counts):
    counts = build_counts(skew="ocean", water_class="forest")
    assert sorted(counts[:, 1]) == [100] * 12 + [900] * 8


def test_dirichlet_concentration_follows_alpha(build_counts):
    assert build_counts(skew="dirichlet", alpha=0.01).max(axis=1).mean() > 800
    assert build_counts(skew="dirichlet", alpha=100).max() < 160


def test_shards_cover_all_classes_equally(build_counts):
    counts = build_counts(skew="shards", classes_per_satellite=2)
    assert (np.sort(counts) == [0] * 8 + [500, 500]).all()
    assert counts.sum(axis=0).tolist() == [2000] * 10


def test_plane_shards_give_a_planes_satellites_the_same_classes(build_scenario):
    scenario = build_scenario(skew="plane_shards", classes_per_satellite=2)
    world = build_world(scenario)
    counts = build_label_counts(scenario, CLASS_NAMES, world)
    assert (np.sort(counts) == [0] * 8 + [500, 500]).all()
    is_same_mix = (counts[:, None] == counts).all(axis=2)
    assert np.array_equal(is_same_mix, world.plane_indices[:, None] == world.plane_indices)


def test_hot_spot_has_few_balanced_satellites(build_counts):
    counts = build_counts(skew="hot_spot")
    is_balanced = (counts == 100).all(axis=1)
    assert is_balanced.sum() == 1
    assert (counts[~is_balanced, 9] == 900).all()
    assert (counts[~is_balanced, :9].max(axis=1) == 100).all()


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"skew": "ocean", "water_class": "Sea"}, "water_class = 'Sea'"),
        ({"skew": "shards", "classes_per_satellite": 11}, "exceeds the 10 classes"),
        ({"skew": "ground_track"}, "landcover"),
        ({"tile_bytes": 1e6, "storage_bytes": 1e8}, "storage_bytes"),
    ],
)
def test_impossible_settings_are_refused(build_counts, keys, message):
    with pytest.raises(InputError, match=message):
        build_counts(**keys)


def test_table_is_read_by_name_with_empty_and_tiny_satellites(build_counts, tmp_path):
    rows = [f"sat{index};{index};" for index in reversed(range(20))]
    (tmp_path / "counts.csv").write_text("\r\n".join(["\ufeffSatellite; b ;A", *rows]))
    counts = build_counts(("A", "B"), label_counts=tmp_path / "counts.csv")
    assert counts.tolist() == [[0, index] for index in range(20)]


@pytest.mark.parametrize(
    ("header", "last_row", "message"),
    [
        ("satellite,A,B", "", "no row for sat19"),
        ("satellite,A,B", "sat20,1,1", "row 21.*sat20"),
        ("satellite,A,B", "sat19,1,-1", "row 21"),
        ("satellite,A,B", "sat19,0,0", "0 tiles in all"),
        ("satellite,A,B", "sat19,1,3000000000", "tiles in all"),
        ("satellite,A,Z", "sat19,1,1", "unknown column 'Z'"),
        ("satellite,A", "sat19,1", "no column for the classes B"),
    ],
)
def test_bad_tables_are_refused(build_counts, tmp_path, header, last_row, message):
    rows = [f"sat{index}" + ",0" * header.count(",") for index in range(19)]
    (tmp_path / "counts.csv").write_text("\n".join([header, *rows, last_row]))
    with pytest.raises(InputError, match=message):
        build_counts(("A", "B"), label_counts=tmp_path / "counts.csv")


def test_further_arrays_of_a_land_cover_grid_are_named(build_scenario, tmp_path):
    np.savez(path := tmp_path / "grid.npz", percent=[[[100]]], class_names=["a"], latitudes=[0])
    [notice] = list_landcover_notices(build_scenario(skew="ground_track", landcover=path).data)
    assert "ignored the arrays latitudes" in notice
    assert not list_landcover_notices(build_scenario(skew="iid", landcover=path).data)


def test_ground_track_reads_the_cell_under_each_satellite(build_scenario, tmp_path, monkeypatch):
    names = ["north-west", "north-east", "south-west", "south-east"]
    np.savez(tmp_path / "grid.npz", percent=100 * np.eye(4).reshape(2, 2, 4), class_names=names)
    scenario = build_scenario(
        skew="ground_track",
        landcover=tmp_path / "grid.npz",
        track_duration_s=10,
        landcover_classes={name: name.upper() for name in names},
    )
    world = build_world(scenario)
    latitudes, longitudes = world.get_subpoints([-5.0])
    expected = 2 * (latitudes[:, 0] < 0) + (longitudes[:, 0] > 0)
    assert set(expected) == {0, 1, 2, 3}
    assert np.array_equal(build_label_counts(scenario, names, world).argmax(axis=1), expected)

    subpoints = np.array(world.get_subpoints(np.full(720, -5.0)))
    subpoints[..., :700] = np.nan
    monkeypatch.setattr(type(world), "get_subpoints", lambda self, times_s: tuple(subpoints))
    assert np.array_equal(build_label_counts(scenario, names, world), 1000 * np.eye(4)[expected])


def test_real_ground_tracks_are_mostly_water(build_counts, shared_data):
    keys = {"skew": "ground_track", "landcover": shared_data / "landcover_igbp.npz"}
    counts = build_counts(**keys)
    assert 0.65 < counts[:, 9].sum() / counts.sum() < 0.9
    overridden = build_counts(**keys, landcover_classes={"water bodies": {"River": 3, "Forest": 1}})
    assert overridden[:, 9].sum() == 0
    added_count = overridden[:, 8].sum() - counts[:, 8].sum()
    assert added_count == pytest.approx(0.75 * counts[:, 9].sum(), abs=40)
    for mapping in ({"Lava": "Forest"}, {"Barren": "Sand"}, {"Barren": {"Forest": -1}}):
        with pytest.raises(InputError, match="landcover_classes"):
            build_counts(**keys, landcover_classes=mapping)
