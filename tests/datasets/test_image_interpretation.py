"""Each source is read as a viewer or GDAL shows it, or refused with the cause."""

import io
import zipfile
from pathlib import Path

import numpy as np
import pytest
import rasterio
import tifffile
from PIL import Image

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.decoding import decode_image, read_image
from orbital_rebalancer.datasets.images import load_tiles
from orbital_rebalancer.datasets.layout import find_classes
from orbital_rebalancer.datasets.source_image import SourceImage, select_bands
from orbital_rebalancer.scenario.loader import format_scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.tables import read_table

pytestmark = pytest.mark.usefixtures("cache_directory")


def write_raster(path, pixels, driver="GTiff", offset=0, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    height, width, count = pixels.shape
    transform = rasterio.Affine(10, 0, 5e5, 0, -10, 4e6)
    with rasterio.open(
        path, "w", driver, width, height, count, None, transform, pixels.dtype, **options
    ) as raster:
        raster.write(np.moveaxis(pixels, 2, 0))
        if offset:
            raster.offsets = [offset] * count
    return path


def list_classes(directories):
    names = [f"{directory}/{index}.png" for directory in directories.split() for index in "ab"]
    return sorted(set(find_classes(Path("source"), names, []).values()))


@pytest.mark.parametrize(
    "directories",
    [
        "data/train/A data/train/B data/test/A data/test/B figures",
        "data/train/A data/train/B docs/icons docs/logos",
        "images/A images/B docs",
        "images/A images/B docs/figures",
        "train/A train/B test/paris test/rome",
        "train/A train/B docs assets",
        "Alps/Forest Alps/Glacier Coast/Forest Coast/Sea",
        "part1/A/2019 part1/A/2020 part2/B/2019 part2/B/2020",
        "part1/A/east part1/A/west part2/B/east part2/B/west",
        "train/A/2019 train/B/2019 val/A/2019 val/A/2020",
        "train/A train/B val/A/east val/A/west",
        "train/A train/B unlabeled/scene1 unlabeled/scene2",
        "train/A train/B unlabeled/east unlabeled/west",
        "A A/masks B B/masks",
        "images/A images/B docs/figures docs/logos",
        "EuroSAT/A EuroSAT/B docs/figures docs/logos",
        "data/train/A data/train/B data/test/A data/test/B runs/train/exp1 runs/train/exp2",
        "vehicles/car vehicles/train docs",
    ],
)
def test_ambiguous_class_level_is_refused(directories):
    with pytest.raises(InputError, match=r"ambiguous: .*data\.class_depth"):
        list_classes(directories)


@pytest.mark.parametrize(
    "directories",
    [
        "A/east B/north",
        "A/2019/east A/2020/east A/2021 B/scene_1 B/scene_2",
        "A/2019 A/2020 B",
        "A/extra A B",
        "train/A train/B val/A",
        "A/train/east A/test/east B/train/north B/test/north",
    ],
)
def test_subdirectories_below_the_classes_are_read(directories):
    assert list_classes(directories) == ["A", "B"]


@pytest.mark.parametrize(
    "directories",
    ["A/east A/west B/north B/south", "A/train/east A/test/west B/train/north B/test/south"],
)
def test_named_subdirectories_need_class_depth_unless_the_run_was_stored(directories):
    with pytest.raises(InputError, match="A may be a class, or hold the classes"):
        list_classes(directories)
    names = [f"{directory}/0.png" for directory in directories.split()]
    assert set(find_classes(Path("source"), names, [], class_depth=1).values()) == {"A", "B"}
    with select_readers(3):
        assert list_classes(directories) == ["A", "B"]


def test_transparent_image_has_no_data():
    assert select_bands(SourceImage(np.zeros((4, 4, 4), np.uint8), True), None)[1].all()


@pytest.mark.parametrize("second_band", [0, 1])
@pytest.mark.parametrize("second_value", [-32768, -32767, -99999])
def test_several_fill_values_are_masked(second_band, second_value):
    pixels = np.full((4, 4, 3), 700, np.int32)
    pixels[0, 0, 0], pixels[1, 1, second_band] = -9999, second_value
    pixels[..., 2] = np.arange(-10_004, -9_988).reshape(4, 4)  # Depths, of which one is -9999.
    is_missing = select_bands(SourceImage(pixels), None)[1]
    assert np.argwhere(is_missing).tolist() == [[0, 0, 0], [1, 1, second_band]]


@pytest.mark.parametrize("driver", ["COG", "GTiff"])
def test_truncated_jpeg_tiff_is_refused(tmp_path, driver):
    pixels = np.random.default_rng(0).integers(20, 61, (64, 64, 3), np.uint8)
    content = write_raster(tmp_path / "a.tif", pixels, driver, compress="jpeg").read_bytes()
    with pytest.raises(ValueError, match="truncated"):
        decode_image(content[:-100])


@pytest.mark.parametrize("options", [{"photometric": "minisblack"}, {"interleave": "band"}])
def test_jpeg_tiff_of_plain_bands_has_the_values_of_gdal(tmp_path, options):
    pixels = np.full((32, 32, 3), [40, 120, 200], np.uint8)
    path = write_raster(tmp_path / "a.tif", pixels, compress="jpeg", **options)
    assert np.allclose(read_image(path).pixels, pixels, atol=2)


@pytest.mark.parametrize("pixels", [np.eye(8, dtype=bool), np.eye(8, dtype=np.uint8) * 90])
def test_min_is_white_tiff_is_read_as_a_viewer_shows_it(pixels):
    tifffile.imwrite(file := io.BytesIO(), pixels, photometric="miniswhite")
    expected = np.asarray(Image.open(file).convert("L"))
    assert np.array_equal(decode_image(file.getvalue()).pixels[..., 0], expected)


@pytest.mark.parametrize(
    ("suffix", "first", "second", "expected"),
    [
        ("tif", {"nbits": 12}, {}, "bit depth"),
        ("jp2", {"driver": "JP2OpenJPEG", "nbits": 12}, {"driver": "JP2OpenJPEG"}, "bit depth"),
        ("jp2", {"driver": "JP2OpenJPEG", "offset": -0.1}, {"driver": "JP2OpenJPEG"}, "offset"),
        ("png", {"driver": "PNG", "offset": -0.1}, {"driver": "PNG"}, "offset"),
    ],
)
def test_mixed_depths_and_offsets_are_refused(
    build_scenario, tmp_path, suffix, first, second, expected
):
    for index in range(6):
        pixels = np.random.default_rng(index).integers(0, 4000, (32, 32, 1), np.uint16)
        path = tmp_path / "images" / "AB"[index % 2] / f"{index}.{suffix}"
        write_raster(path, pixels, **(second if index else first))
    with pytest.raises(InputError, match=expected):
        load_dataset(build_scenario(source=tmp_path / "images"))


def test_unix_zip_without_the_utf_8_flag_keeps_its_names(build_scenario, image_directory):
    class UnflaggedInfo(zipfile.ZipInfo):
        def _encodeFilenameFlags(self):  # noqa: N802
            return self.filename.encode(), self.flag_bits

    names = {"A": "Forêt", "B": "Prairie", "C": "水体"}
    with zipfile.ZipFile(path := image_directory.with_suffix(".zip"), "w") as archive:
        for image in image_directory.glob("*/*.png"):
            name = f"{names[image.parent.name]}/{image.name}"
            archive.writestr(UnflaggedInfo(name), image.read_bytes())
    assert load_dataset(build_scenario(source=path)).spec.class_names == tuple(names.values())


def test_npz_limits_are_checked_from_the_header(build_scenario, tmp_path):
    with zipfile.ZipFile(path := tmp_path / "images.npz", "w") as archive:
        with archive.open("labels.npy", "w") as file:
            np.save(file, np.arange(10) % 2)
        with archive.open("images.npy", "w") as file:  # Without data, loading it would fail.
            header = {"descr": "|u1", "fortran_order": False, "shape": (10, 64, 64, 300)}
            np.lib.format.write_array_header_1_0(file, header)
    with pytest.raises(InputError, match="300 bands"):
        load_dataset(build_scenario(source=path))


def test_unused_npz_array_is_not_read(build_scenario, tmp_path, source_images):
    path = tmp_path / "images.npz"
    np.savez(path, images=source_images["A"], labels=np.arange(20) % 2, meta={"year": 2027})
    assert load_dataset(build_scenario(source=path)).spec.class_names == ("0", "1")


@pytest.mark.parametrize("data", [{"tile_size": 8}, {"tile_size": 32}, {"bands": [0]}])
def test_split_is_that_of_the_default_settings_unless_the_run_was_stored(
    build_scenario, tmp_path, data
):
    for index in range(60):  # The first band identifies the image at any size.
        (directory := tmp_path / "images" / "AB"[index % 2]).mkdir(parents=True, exist_ok=True)
        Image.new(*(("RGB", (40, 40), (index, 9, 99)) if index else ("L", (40, 40), 0))).save(
            directory / f"{index}.png"
        )

    def list_training_images(scenario):
        return load_dataset(scenario).training_images[:, 0, 0, 0].tolist()

    scenario = build_scenario(source=tmp_path / "images", **data)
    expected = list_training_images(build_scenario(source=tmp_path / "images"))
    assert list_training_images(scenario) == expected
    path = tmp_path / "scenario.toml"
    path.write_text(format_scenario(scenario).replace("split_by_tile = false\n", ""))
    assert read_stored_scenario(path).data.split_by_tile
    assert list_training_images(read_stored_scenario(path)) != expected


def test_title_that_starts_with_satellite_is_no_header(tmp_path):
    (path := tmp_path / "counts.csv").write_text("Satellite,Dove\n\nsatellite,a,b\nsat0,1,2\n")
    assert read_table(path, ["satellite"]).column_names == ("satellite", "a", "b")


def test_visible_bands_beside_an_empty_or_absent_infrared_band_are_used(build_scenario, tmp_path):
    for index in range(80):
        pixels = np.random.default_rng(index).integers(1, 255, (20, 20, 4), np.uint8)
        pixels[..., 3] *= index % 8 != 1
        path = tmp_path / "images" / "AB"[index % 2] / f"{index:02}.tif"
        write_raster(path, pixels[..., :3] if index == 2 else pixels)
    dataset = load_dataset(build_scenario(source=tmp_path / "images", bands=[0, 1, 2]))
    splits = dataset.training_labels, dataset.validation.labels, dataset.test.labels
    assert sum(map(len, splits)) == 80


def write_band_images(directory, band_counts):
    """Write 20 images of two classes, with band_counts in turn."""
    paths = []
    for index, band_count in enumerate(np.resize(band_counts, 20).tolist()):
        pixels = np.random.default_rng(index).integers(1, 3000, (20, 20, band_count), np.uint16)
        paths.append(write_raster(directory / "AB"[index // 10] / f"{index:02}.tif", pixels))
    return paths


@pytest.mark.parametrize(
    ("band_counts", "bands"),
    [((13, 12), [3, 7, 11]), ((3, 13), [0, 1, 2]), ((4, 8), [3]), ((1, 2), [0])],
)
def test_selected_bands_need_equal_band_counts(build_scenario, tmp_path, band_counts, bands):
    write_band_images(tmp_path / "images", band_counts)
    scenario = build_scenario(source=tmp_path / "images", bands=bands)
    message = rf"01\.tif has {band_counts[1]} bands, but .*00\.tif has {band_counts[0]}"
    with pytest.raises(InputError, match=message):
        load_dataset(scenario)
    with select_readers(3):  # A stored run resumes, with the same model metadata.
        assert not load_dataset(scenario).spec.source_band_count


@pytest.mark.parametrize(("training_count", "band_count"), [(13, 12), (13, 3), (3, 13)])
def test_prediction_needs_the_band_count_of_the_training_data(
    build_scenario, tmp_path, training_count, band_count
):
    paths = write_band_images(tmp_path / "images", [training_count])
    spec = load_dataset(build_scenario(source=tmp_path / "images", bands=[2, 1, 0])).spec
    assert load_tiles(paths, spec).any()
    with pytest.raises(InputError, match=f"{band_count} bands, but .* data has {training_count}"):
        load_tiles(write_band_images(tmp_path / "other", [band_count]), spec)


def test_only_a_tagged_tiff_is_inverted_and_then_on_every_page():
    tifffile.imwrite(file := io.BytesIO(), np.full((2, 8, 8), 40, "u1"), photometric="miniswhite")
    assert (decode_image(file.getvalue()).pixels == 215).all()
    untagged = file.getvalue().replace(b"\x06\x01\x03\x00", b"\x07\x01\x03\x00")  # 262 to 263
    assert (decode_image(untagged).pixels == 40).all()


@pytest.mark.parametrize("bands", [[0, 1, 2], [0, 1, 2, 3]])
def test_images_with_an_empty_infrared_band_are_distinct(build_scenario, tmp_path, bands):
    for index in range(20):
        pixels = np.random.default_rng(index).integers(1, 255, (20, 20, 4), np.uint8)
        pixels[..., 3] = 0
        write_raster(tmp_path / "images" / "AB"[index % 2] / f"{index}.tif", pixels)
    dataset = load_dataset(build_scenario(source=tmp_path / "images", bands=bands))
    splits = dataset.training_labels, dataset.validation.labels, dataset.test.labels
    assert list(map(len, splits)) == [14, 2, 4]


@pytest.mark.parametrize("mode", ["RGB", "RGBA", "L"])
def test_png_with_a_zeroed_tail_is_refused(mode):
    pixels = np.random.default_rng(0).normal(100, 8, (64, 64, 3)).astype(np.uint8)
    Image.fromarray(pixels).convert(mode).save(file := io.BytesIO(), "PNG")
    content = file.getvalue()
    corrupt = content[: len(content) * 3 // 4].ljust(len(content), b"\0")
    assert decode_image(content + bytes(100)).pixels.any()
    with pytest.raises(ValueError, match=r"corrupt PNG.*checksum"):
        decode_image(corrupt)
    with select_readers(3):
        assert decode_image(corrupt).pixels.any()
