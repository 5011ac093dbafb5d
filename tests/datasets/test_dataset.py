import shutil
import zipfile

import numpy as np
import pytest
import tifffile
from PIL import Image

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets import dataset as dataset_module
from orbital_rebalancer.datasets import images as images_module
from orbital_rebalancer.datasets import source_image, sources
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.decoding import decode_image
from orbital_rebalancer.datasets.images import load_tiles, resize_image
from orbital_rebalancer.datasets.sources import find_images
from orbital_rebalancer.datasets.spec import TileSpec


def get_row_set(tiles):
    return {tile.tobytes() for tile in tiles}


def get_split_sets(dataset):
    training = dataset.spec.from_images(dataset.training_images[:, 2:18, 2:18])
    return [get_row_set(t) for t in (training, dataset.validation.tiles, dataset.test.tiles)]


def write_zip(path, directory, prefix="", separator="/"):
    with zipfile.ZipFile(path, "w") as archive:
        for file in directory.glob("*/*"):
            archive.writestr(prefix + file.parent.name + separator + file.name, file.read_bytes())
        archive.writestr("__MACOSX/A/._0.png", b"resource fork")
    return path


def test_patch_order_puts_patches_and_blocks_together():
    spec = TileSpec(("a", "b"), 8, 1, (0,), (1,))
    images = np.arange(64, dtype=np.uint8).reshape(1, 8, 8, 1)
    tiles = spec.from_images(images)
    assert tiles[0, :17].tolist() == [0, 1, 8, 9, 2, 3, 10, 11, 16, 17, 24, 25, 18, 19, 26, 27, 4]
    assert np.array_equal(spec.to_images(tiles), images)


def test_synthetic_classes_are_learnable_but_not_by_color_alone(build_scenario):
    dataset = load_dataset(build_scenario())
    assert "SeaLake" in dataset.spec.class_names
    colors = dataset.training_images.mean(axis=(1, 2))
    centroids = np.array([colors[dataset.training_labels == c].mean(axis=0) for c in range(10)])
    test_colors = dataset.spec.to_images(dataset.test.tiles).mean(axis=(1, 2))
    predictions = np.linalg.norm(test_colors[:, np.newaxis] - centroids, axis=2).argmin(axis=1)
    assert 0.25 < np.mean(predictions == dataset.test.labels) < 0.6


def test_split_is_stratified_and_keeps_labels(build_scenario, image_directory, source_images):
    dataset = load_dataset(build_scenario(source=image_directory))
    assert np.bincount(dataset.training_labels).tolist() == [14] * 3
    assert np.bincount(dataset.validation.labels).tolist() == [2] * 3
    assert np.bincount(dataset.test.labels).tolist() == [4] * 3
    assert len(set.union(*get_split_sets(dataset))) == 60
    for index, images in enumerate(source_images.values()):
        expected = get_row_set(dataset.spec.from_images(images[:, 2:18, 2:18]))
        assert get_row_set(dataset.test.tiles[dataset.test.labels == index]) <= expected
    other = load_dataset(build_scenario(source=image_directory, split_seed=1))
    assert get_row_set(other.test.tiles) != get_row_set(dataset.test.tiles)


def test_duplicates_stay_in_one_split(build_scenario, image_directory):
    for index in range(20):
        shutil.copy(image_directory / f"A/{index}.png", image_directory / f"A/copy{index}.png")
        shutil.copy(image_directory / f"B/{index}.png", image_directory / f"C/copy{index}.png")
    dataset = load_dataset(build_scenario(source=image_directory))
    assert sum(map(len, get_split_sets(dataset))) == 60
    assert "40 duplicates" in dataset.notices[0]


def test_every_container_gives_the_same_dataset(
    build_scenario, image_directory, source_images, tmp_path, monkeypatch
):
    expected = load_dataset(build_scenario(source=image_directory)).fingerprint
    monkeypatch.setattr(images_module, "_IMAGES_PER_WORKER", 20)
    images, labels = np.concatenate(list(source_images.values())), np.arange(3).repeat(20)
    np.savez(tmp_path / "indices.npz", images=images, labels=labels, class_names=list("ABC"))
    np.savez(tmp_path / "names.npz", images=images, labels=np.repeat(list("ABC"), 20))
    for file in image_directory.glob("*/*"):
        directory = tmp_path / "splits" / ("train" if len(file.stem) > 1 else "val")
        (directory / file.parent.name).mkdir(parents=True, exist_ok=True)
        shutil.copy(file, directory / file.parent.name)
    for source in (
        write_zip(tmp_path / "plain.zip", image_directory),
        write_zip(tmp_path / "wrapped.zip", image_directory, "EuroSAT/2750/"),
        write_zip(tmp_path / "windows.zip", image_directory, "data\\", "\\"),
        tmp_path / "indices.npz",
        tmp_path / "names.npz",
        tmp_path / "splits",
    ):
        assert load_dataset(build_scenario(source=source)).fingerprint == expected, source


def test_hidden_empty_and_other_entries_do_not_shift_labels(build_scenario, image_directory):
    expected = load_dataset(build_scenario(source=image_directory)).fingerprint
    shutil.copytree(image_directory / "A", image_directory / ".ipynb_checkpoints")
    (image_directory / "A/._0.png").write_bytes(b"resource fork")
    (image_directory / "A/Thumbs.db").write_bytes(b"")
    (image_directory / "AA").mkdir()
    dataset = load_dataset(build_scenario(source=image_directory))
    assert dataset.fingerprint == expected
    assert dataset.notices[0].endswith("without images: AA")
    assert dataset.notices[1].endswith(": A/Thumbs.db")


@pytest.mark.parametrize("suffix", ["png", "tif"])
@pytest.mark.parametrize("mode", ["1", "L", "LA", "P", "RGB", "RGBA"])
def test_mixed_sizes_and_modes_become_rgb(build_scenario, image_directory, mode, suffix):
    path = image_directory / f"A/white.{suffix}"
    Image.new("RGB", (37, 9), "white").convert(mode).save(path)
    dataset = load_dataset(build_scenario(source=image_directory))
    assert dataset.spec.band_count == 3
    assert b"\xff" * 768 in set.union(*get_split_sets(dataset))


def test_resizing_averages_by_area():
    pixels = np.random.default_rng(0).integers(0, 60000, (40, 60, 5), np.uint16)
    expected = pixels[..., [4, 0]].reshape(20, 2, 20, 3, 2).mean(axis=(1, 3))
    np.testing.assert_allclose(resize_image(pixels[..., [4, 0]], None, 20), expected, rtol=1e-5)


@pytest.mark.parametrize("compression", [None, "lzw", "zlib"])
@pytest.mark.parametrize("layout", ["contig", "separate"])
def test_multiband_tiff_layouts_decode_alike(tmp_path, layout, compression):
    pixels = np.random.default_rng(0).integers(0, 20000, (8, 9, 13), np.uint16)
    stored = pixels if layout == "contig" else np.moveaxis(pixels, 2, 0)
    tifffile.imwrite(
        tmp_path / "a.tif",
        stored,
        photometric="minisblack",
        planarconfig=layout,
        compression=compression,
    )
    assert np.array_equal(decode_image((tmp_path / "a.tif").read_bytes()).pixels, pixels)


@pytest.mark.parametrize("band_axis", [0, 2])
def test_tiffs_written_without_a_layout_decode_alike(tmp_path, band_axis):
    pixels = np.random.default_rng(0).integers(0, 20000, (32, 24, 13), np.uint16)
    tifffile.imwrite(tmp_path / "a.tif", np.moveaxis(pixels, 2, band_axis))
    assert np.array_equal(decode_image((tmp_path / "a.tif").read_bytes()).pixels, pixels)


def test_scaling_is_fitted_on_the_training_split_only(build_scenario, tmp_path):
    values = 1000 * np.arange(1, 21, dtype=np.uint16)
    images = np.broadcast_to(values[:, None, None], (20, 20, 20))
    np.savez(tmp_path / "a.npz", images=images, labels=np.arange(20) % 2)
    ranges = set()
    for seed in range(8):
        dataset = load_dataset(build_scenario(source=tmp_path / "a.npz", split_seed=seed))
        assert (dataset.training_images.min(), dataset.training_images.max()) == (0, 255)
        assert dataset.spec.pixel_mean[0] == pytest.approx(dataset.training_images.mean(), abs=0.01)
        ranges.add(dataset.spec.source_ranges)
    assert len(ranges) > 1


@pytest.mark.parametrize(("bands", "band_count"), [(None, 13), ([3, 2, 1], 3)])
def test_real_geotiffs_load_and_predict_reuses_their_scaling(
    build_scenario, shared_data, bands, band_count
):
    source = shared_data / "eurosat_ms"
    dataset = load_dataset(build_scenario(source=source, tile_size=32, bands=bands))
    assert dataset.training_images.shape == (10, 40, 40, band_count)
    assert "share the one held-out image" in dataset.notices[0]
    tiles = load_tiles(find_images(source), dataset.spec)
    assert len(get_row_set(dataset.validation.tiles) & get_row_set(tiles)) == 10


def test_unreadable_images_are_all_named(build_scenario, image_directory, source_images):
    Image.fromarray(source_images["A"][0]).save(image_directory / "A/cut.jpg")
    tifffile.imwrite(image_directory / "A/cut.tif", source_images["A"][0])
    tifffile.imwrite(image_directory / "C/complex.tif", np.ones((8, 8), np.complex64))
    for name in ("A/cut.jpg", "A/cut.tif", "B/3.png"):
        (image_directory / name).write_bytes((image_directory / name).read_bytes()[:-100])
    (image_directory / "A/0.png").write_bytes(b"")
    with pytest.raises(InputError, match="5 of 63") as error:
        load_dataset(build_scenario(source=image_directory))
    for name in ("A/cut.jpg", "A/cut.tif", "B/3.png", "A/0.png", "C/complex.tif"):
        assert name in str(error.value)


@pytest.mark.parametrize(
    ("pixels", "message"),
    [(np.zeros((8, 8), "u2"), "bit depth"), (np.zeros((8, 8, 2), "u1"), "has 2 bands")],
)
def test_incompatible_images_are_refused(build_scenario, image_directory, pixels, message):
    spec = load_dataset(build_scenario(source=image_directory)).spec
    tifffile.imwrite(image_directory / "B/odd.tif", pixels)
    with pytest.raises(InputError, match=rf"odd\.tif.*{message}"):
        load_dataset(build_scenario(source=image_directory))
    with pytest.raises(InputError, match=rf"odd\.tif.*{message}"):
        load_tiles([image_directory / "B/odd.tif"], spec)


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"x": np.zeros(3)}, "no array 'images'"),
        ({"images": np.zeros((4, 192)), "labels": [0, 0, 1, 1]}, "row, column, band"),
        ({"images": np.zeros((4, 8, 8)), "labels": [0, 1]}, "expected 4 integers"),
        ({"images": np.zeros((2, 8, 8)), "labels": [0, -1], "class_names": ["a"]}, r"labels\[1\]"),
        ({"images": np.zeros((2, 8, 8)), "labels": [0, 0]}, "found 1 classes"),
        ({"images": np.zeros((2, 8, 8)), "labels": [0, 1]}, "2 distinct images"),
        ({"images": np.zeros((2, 8, 8)), "labels": np.array([0, 1], object)}, "allow_pickle"),
    ],
)
def test_bad_npz_files_are_refused(build_scenario, tmp_path, arrays, message):
    np.savez(tmp_path / "a.npz", **arrays)
    with pytest.raises(InputError, match=message):
        load_dataset(build_scenario(source=tmp_path / "a.npz"))


def test_bad_sources_and_bands_are_refused(build_scenario, image_directory):
    with pytest.raises(InputError, match="not a readable zip"):
        load_dataset(build_scenario(source=image_directory / "A/0.png"))
    with pytest.raises(InputError, match="found 0 classes"):
        load_dataset(build_scenario(source=image_directory / "A"))
    for source in (image_directory, "synthetic"):
        with pytest.raises(InputError, match=r"data\.bands selects index 3"):
            load_dataset(build_scenario(source=source, bands=[3]))
    (image_directory / "A/loop").symlink_to(image_directory)
    with pytest.raises(InputError, match="symbolic link loop"):
        load_dataset(build_scenario(source=image_directory))


@pytest.mark.parametrize(
    ("module", "limit"),
    [
        (sources, "MAX_UNPACKED_ZIP_BYTES"),
        (sources, "MAX_FILE_COUNT"),
        (source_image, "MAX_IMAGE_BYTES"),
        (source_image, "MAX_IMAGE_PIXEL_COUNT"),
    ],
)
def test_input_beyond_a_limit_is_refused(
    build_scenario, image_directory, tmp_path, monkeypatch, module, limit
):
    monkeypatch.setattr(module, limit, 50)
    with pytest.raises(InputError, match=r"limit .*\b50\b"):
        load_dataset(build_scenario(source=write_zip(tmp_path / "a.zip", image_directory)))


def test_cache_is_reused_until_it_or_the_source_changes(
    build_scenario, image_directory, cache_directory, monkeypatch
):
    scenario = build_scenario(source=image_directory)
    expected = load_dataset(scenario).fingerprint
    with monkeypatch.context() as patch:
        patch.delattr(dataset_module, "load_images")
        assert load_dataset(scenario).fingerprint == expected
    (path,) = cache_directory.glob("entries/*/dataset.msgpack")
    path.chmod(0o644)
    path.write_bytes(path.read_bytes()[:5000] + bytes(100) + path.read_bytes()[5100:])
    assert load_dataset(scenario).fingerprint == expected
    Image.new("RGB", (20, 20)).save(image_directory / "A/0.png")
    assert load_dataset(scenario).fingerprint != expected


def test_unused_npz_arrays_are_named(build_scenario, tmp_path, source_images):
    images, labels = np.concatenate(list(source_images.values())), np.arange(3).repeat(20)
    np.savez(path := tmp_path / "a.npz", images=images, labels=labels, split=labels, region=labels)
    notices = load_dataset(build_scenario(source=path)).notices
    assert any("ignored the arrays split, region" in notice for notice in notices)
