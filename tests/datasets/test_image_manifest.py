"""data.manifest keeps the user's images, splits and placement."""

import csv
import shutil

import numpy as np
import pytest
from PIL import Image

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.overpasses import find_overpasses
from orbital_rebalancer.datasets.placement import place_tiles
from orbital_rebalancer.jobs.fingerprint import Fingerprinter
from orbital_rebalancer.jobs.unused_keys import list_unused_key_notices, require_used_keys
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.training.models.export import ModelMetadata
from orbital_rebalancer.training.models.initial_split import _require_disjoint_records
from orbital_rebalancer.training.trial import render_tile_pool

pytestmark = pytest.mark.usefixtures("cache_directory")
SPLITS = ["train"] * 14 + ["validation"] * 2 + ["test"] * 4


@pytest.fixture
def rows(build_scenario):
    names = build_world(build_scenario()).node_names
    return [
        {
            "path": f"{label}/{index}.png",
            "label": label,
            "split": split,
            "satellite": names[index % 5] if split == "train" else "",
        }
        for label in "ABC"
        for index, split in enumerate(SPLITS)
    ]


@pytest.fixture
def write_scenario(tmp_path, image_directory, build_scenario):
    def write_manifest_scenario(rows, omitted=(), **data):
        columns = {key: None for row in rows for key in row if key not in omitted}
        with open(tmp_path / "manifest.csv", "w", newline="") as file:
            writer = csv.DictWriter(file, columns, extrasaction="ignore")
            writer.writeheader()
            writer.writerows(rows)
        return build_scenario(**{"source": image_directory, "manifest": file.name, **data})

    return write_manifest_scenario


def load_archive(scenario):
    world = build_world(scenario)
    dataset, counts = place_tiles(scenario, load_dataset(scenario), world)
    return dataset, TileArchive(dataset, counts, scenario, world)


def list_held_tiles(archive, satellite):
    records = archive.render_tiles(archive.list_tiles(satellite))
    return sorted(record[: archive.spec.pixel_byte_count].tobytes() for record in records)


def describe_tiles(archive):
    records = archive.render_records(0, archive.class_offsets[-1])
    return archive.label_counts.tobytes(), records.tobytes()


def list_center_tiles(spec, source_images, indices):
    images = np.concatenate([images[indices] for images in source_images.values()])
    return sorted(tile.tobytes() for tile in spec.from_images(images[:, 2:18, 2:18]))


def test_each_training_row_is_one_tile_on_its_satellite(rows, write_scenario, source_images):
    dataset, archive = load_archive(write_scenario(rows))
    assert archive.label_counts.sum() == 42
    for satellite in range(5):
        expected = list_center_tiles(dataset.spec, source_images, slice(satellite, 14, 5))
        assert list_held_tiles(archive, satellite) == expected
    for split, indices in (dataset.validation, slice(14, 16)), (dataset.test, slice(16, 20)):
        expected = list_center_tiles(dataset.spec, source_images, indices)
        assert sorted(map(bytes, split.tiles)) == expected


def test_a_repeated_row_is_a_further_tile_and_gets_a_notice(rows, write_scenario):
    dataset, archive = load_archive(write_scenario([*rows, rows[0] | {"satellite": "sat7"}]))
    assert archive.label_counts.sum() == 43
    assert list_held_tiles(archive, 7)[0] in list_held_tiles(archive, 0)
    assert "row 62 has the same pixels as" in "".join(dataset.notices)


def test_the_pilot_trains_on_the_tiles_of_the_run(rows, write_scenario):
    dataset, archive = load_archive(scenario := write_scenario(rows))
    pool = render_tile_pool(scenario, dataset, build_world(scenario))
    assert np.array_equal(pool[1, 14:28], archive.render_records(14, 28)[:, : pool.shape[2]])


def test_an_untidy_manifest_of_a_zip_gives_the_same_tiles(
    rows, write_scenario, image_directory, tmp_path
):
    expected = describe_tiles(load_archive(write_scenario(rows))[1])
    source = shutil.make_archive(tmp_path / "images", "zip", image_directory)
    scenario = write_scenario(rows, source=source)
    rows[3]["label"] = "a"
    lines = ["\ufeffMy images", "Sat;Path;LABEL;Split;Cloud", "# a comment"] + [
        f"{row['satellite'] or 'NA'};.\\{row['path']};{row['label']};{row['split'].upper()};0,5"
        for row in reversed(rows)
    ]
    (tmp_path / "manifest.csv").write_text("\r\n".join(lines))
    dataset, archive = load_archive(scenario)
    assert describe_tiles(archive) == expected
    assert "Cloud" in "".join(dataset.notices)


def test_exchanged_satellites_change_the_tiles_and_the_cache_key(rows, write_scenario):
    def compute_keys():
        scenario = write_scenario(rows)
        return describe_tiles(load_archive(scenario)[1]), Fingerprinter().compute_fingerprint(
            scenario
        )

    keys = compute_keys()
    assert compute_keys() == keys
    rows[0]["satellite"], rows[1]["satellite"] = rows[1]["satellite"], rows[0]["satellite"]
    assert set(compute_keys()).isdisjoint(keys)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"path": "A/absent.png"}, "no such file"),
        ({"path": "../images/A/3.png"}, "no such file"),
        ({"label": ""}, "label has no value"),
        ({"split": ""}, "expected train, validation or test"),
        ({"path": "A/0.png", "split": "test"}, "two splits.*row 2 has the same pixels"),
        ({"path": "copy.png", "split": "validation"}, "two splits"),
        ({"satellite": "absent"}, "unknown satellite"),
        ({"satellite": ""}, "a training image needs satellite"),
        ({"latitude_deg": 90.5, "longitude_deg": 0}, "latitude_deg = 90.5: expected -90 to 90"),
        ({"latitude_deg": 0, "longitude_deg": -181}, "expected -180 to 180"),
        ({"latitude_deg": 0, "longitude_deg": ""}, "expected both"),
        ({"latitude_deg": "north", "longitude_deg": 0}, "expected a finite number"),
        ({"satellite": "", "latitude_deg": 89, "longitude_deg": 0}, "no satellite passes"),
        ({"path": "corrupt.png"}, ""),
    ],
)
def test_a_bad_row_is_refused_with_its_number(
    rows, write_scenario, image_directory, changes, message
):
    shutil.copy(image_directory / "A/0.png", image_directory / "copy.png")
    (image_directory / "corrupt.png").write_text("text")
    rows[3] |= changes
    with pytest.raises(InputError, match=f"manifest.csv, row 5.*{message}"):
        load_archive(write_scenario(rows))


def test_unusable_manifests_are_refused(rows, write_scenario):
    with pytest.raises(InputError, match=r"row 2: capture_time_s = 6e\+08: expected seconds"):
        load_archive(write_scenario([row | {"Capture time (min)": 1e7} for row in rows]))
    with pytest.raises(InputError, match="no row with split = 'test' for the classes C"):
        load_archive(write_scenario(rows[:-4]))
    with pytest.raises(InputError, match="above its storage_bytes"):
        load_archive(write_scenario(rows, tile_bytes=1e6, storage_bytes=8e6))
    with pytest.raises(InputError, match="expected the directory or zip"):
        write_scenario(rows, source="synthetic")


def test_a_class_may_lack_training_rows(rows, write_scenario):
    dataset, archive = load_archive(scenario := write_scenario(rows[:40] + rows[54:]))
    assert archive.label_counts.sum(axis=0).tolist() == [14, 14, 0]
    assert len(render_tile_pool(scenario, dataset, build_world(scenario))) == 3


def test_coordinates_select_the_satellite_above_them(rows, write_scenario, source_images):
    latitudes, longitudes = build_world(write_scenario(rows)).get_subpoints([0.0])
    for index, row in enumerate(rows):
        satellite = index % 20
        row |= {"Lat": latitudes[satellite, 0], "Longitude": longitudes[satellite, 0]}
    dataset, archive = load_archive(write_scenario(rows, omitted=["satellite"]))
    for satellite in range(14):
        expected = list_center_tiles(dataset.spec, source_images, [satellite])
        assert list_held_tiles(archive, satellite) == expected


def test_a_small_fleet_passes_over_every_point_in_earlier_orbits(build_scenario):
    fleet = {"constellation.planes": 1, "constellation.satellites_per_plane": 2}
    world = build_world(apply_overrides(build_scenario(), fleet))
    points = np.random.default_rng(0).uniform([-50, -180], [50, 180], (200, 2))
    assert set(find_overpasses(points, world)) == {0, 1}


@pytest.mark.parametrize("omitted", [["satellite"], ["satellite", "split"]])
def test_rows_without_placement_follow_the_skew(rows, write_scenario, omitted):
    scenario = write_scenario(rows, omitted, skew="shards", classes_per_satellite=1)
    _, archive = load_archive(scenario)
    assert archive.label_counts.sum(axis=0).tolist() == [14, 14, 14]
    assert (archive.label_counts > 0).sum(axis=1).tolist() == [1] * 20
    assert len({tile for index in range(20) for tile in list_held_tiles(archive, index)}) == 42


def test_keys_that_the_manifest_replaces_are_named(rows, write_scenario):
    scenario = write_scenario(rows, skew="iid", split_seed=3)
    columns = load_dataset(scenario).manifest_columns
    notices = "".join(list_unused_key_notices(scenario, build_world(scenario), columns))
    for key in ("data.skew", "data.split_seed", "data.tiles_per_satellite"):
        assert key in notices
        with pytest.raises(InputError, match=f"{key} has no effect"):
            require_used_keys([key], [scenario])
    scenario = write_scenario(rows, ["satellite", "split"], skew="iid", split_seed=3)
    require_used_keys(["data.skew", "data.split_seed"], [scenario])


def test_a_warm_start_never_holds_out_a_training_image(rows, write_scenario, image_directory):
    rng = np.random.default_rng(1)
    for index, pixels in enumerate(rng.integers(0, 256, (280, 20, 20, 3), "u1")):
        Image.fromarray(pixels).save(image_directory / f"{index}.png")
        rows.append(rows[0] | {"path": f"{index}.png"})
    dataset = load_dataset(write_scenario(rows[:-1]))
    metadata = ModelMetadata(1, "mlp", dataset.spec, splits=dataset.split_records)

    def check_warm_start(rows):
        scenario = write_scenario(rows)
        _require_disjoint_records(scenario, load_dataset(scenario), metadata, "the model")

    check_warm_start(rows)  # another training image
    check_warm_start([*rows[:-1], rows[-1] | {"split": "test"}])  # another test image
    ids, training_rows = np.frombuffer(dataset.image_ids, "<u8"), dataset.manifest_rows[1]
    rows[training_rows[ids[training_rows].argmax()]]["split"] = "test"  # not among the sampled ids
    with pytest.raises(InputError, match="may hold out its training images"):
        check_warm_start(rows)
