"""The same images and labels give one data set through each kind of source, in any row order."""

import csv
import enum
import io
import sys
import types

import numpy as np
import openpyxl
import pytest
import tifffile
from PIL import ExifTags, Image

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.images import crop_center_tiles
from orbital_rebalancer.datasets.placement import place_tiles
from orbital_rebalancer.jobs.snapshot.encoding import encode_dataset
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.training.models.export import ModelMetadata
from orbital_rebalancer.training.models.initial_split import _require_disjoint_records

pytestmark = pytest.mark.usefixtures("cache_directory")
NODATA = 65535
IMAGE_KINDS = ("rgb", "rotated", "masked", "infrared")
CLASS_NAMES = (("Forest", "River", "Meadow"), ("0", "2", "10"), ("#1", "#2_south", "north"))


def generate_image(rng, kind, class_index):
    """Return a file's suffix and content, and the image as a function would yield it."""
    buffer, pixels = io.BytesIO(), rng.integers(0, 256, (10, 12, 4), np.uint8)
    if kind == "masked":
        pixels = pixels[..., :3].astype(np.uint16) * 10
        pixels[:, : rng.integers(3)] = NODATA
        tags = [(42113, "s", 0, str(NODATA))]
        tifffile.imwrite(buffer, pixels, photometric="rgb", extratags=tags)
        return "tif", buffer.getvalue(), np.ma.masked_equal(pixels.transpose(2, 0, 1), NODATA)
    if kind == "infrared" and class_index:  # The mean share of graded pixels is near the threshold.
        pixels[..., 3] = 4
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = int(rng.integers(1, 9)) if kind == "rotated" else 1
    Image.fromarray(pixels if kind == "infrared" else pixels[..., :3]).save(
        buffer, "PNG", exif=exif
    )
    return "png", buffer.getvalue(), pixels[..., :3] if kind == "rgb" else Image.open(buffer)


def generate_rows(rng, directory, kind, class_names):
    """Write class directories in which some images repeat, and return a row for each file."""
    rows = []
    for class_index, name in enumerate(class_names):
        (directory / name).mkdir(parents=True)
        images = [generate_image(rng, kind, class_index) for _ in range(26)]
        for index, (suffix, content, image) in enumerate(images + images[:6]):
            (directory / (path := f"{name}/{index}.{suffix}")).write_bytes(content)
            placement = {"satellite": f"sat{rng.integers(3)}", "region": f"r{rng.integers(3)}"}
            rows.append({"path": path, "label": name, "image": image, **placement})
    return rows


def write_manifest(path, rows, columns=("path", "label", "satellite", "region")):
    table = [columns, *([row[name] for name in columns] for row in rows)]
    if path.suffix == ".csv":
        with path.open("w", newline="") as file:
            csv.writer(file).writerows(table)
        return path
    workbook = openpyxl.Workbook()
    for cells in table:
        workbook.active.append(cells)
    workbook.save(path)
    return path


@pytest.fixture
def build_function_scenario(monkeypatch, build_scenario):
    def build_items_scenario(items, **data):
        module = types.SimpleNamespace(load_images=items if callable(items) else items.__iter__)
        monkeypatch.setitem(sys.modules, "my_images", module)
        return build_scenario(source="my_images:load_images", **data)

    return build_items_scenario


def describe_job(scenario, world):
    """Return the data set's hash, and all that a run stores of it. The model follows from that."""
    dataset = load_dataset(scenario)
    placed, counts = place_tiles(scenario, dataset, world)
    files = {role: bytes(file.content) for role, file in encode_dataset(placed).items()}
    return dataset.fingerprint, files, counts.tolist()


@pytest.mark.parametrize("seed", range(12))
def test_every_source_and_order_gives_the_same_job(
    tmp_path, build_scenario, build_function_scenario, seed
):
    rng, directory = np.random.default_rng(seed), tmp_path / "images"
    class_names = CLASS_NAMES[seed % len(CLASS_NAMES)]
    rows = generate_rows(rng, directory, IMAGE_KINDS[seed % len(IMAGE_KINDS)], class_names)
    members = enum.Enum("LandCover", {f"C{i}": n for i, n in enumerate(class_names)}, type=str)
    data = {"tile_size": int(rng.choice([8, 32]))}
    world = build_world(scenario := build_scenario(source=directory, **data))

    def convert_label(name):
        forms = [name, *([int(name), float(name)] if name.isdecimal() else [])]
        return forms[rng.integers(len(forms))]

    def list_rows(convert=convert_label):
        return [row | {"label": convert(row["label"])} for row in rng.permutation(rows)]

    interleaved = sorted(rows, key=lambda row: int(row["path"].split("/")[1].split(".")[0]))
    manifests = [
        write_manifest(tmp_path / "shuffled.csv", list_rows()),
        write_manifest(tmp_path / "shuffled.xlsx", list_rows()),
        write_manifest(tmp_path / "interleaved.csv", interleaved[1:] + interleaved[:1]),
    ]
    jobs = [
        describe_job(build_scenario(source=directory, manifest=path, **data), world)
        for path in manifests
    ]
    for items in list_rows(), list_rows(members):
        jobs.append(describe_job(build_function_scenario(items, **data), world))
    assert jobs[0][0] == load_dataset(scenario).fingerprint
    assert [job == jobs[0] for job in jobs] == [True] * len(jobs)


@pytest.fixture
def rows(tmp_path):
    return generate_rows(np.random.default_rng(0), tmp_path / "images", "rgb", ["#A", "B", "C"])


def test_commented_row_stays_a_comment(tmp_path, build_scenario, rows):
    rows = [row | {"path": "#" * (row["label"] == "C") + row["path"]} for row in rows]
    manifest = write_manifest(tmp_path / "manifest.csv", rows)
    scenario = build_scenario(source=tmp_path / "images", manifest=manifest)
    assert load_dataset(scenario).spec.class_names == ("#A", "B")


def test_row_that_starts_with_another_marked_cell_is_refused(tmp_path, build_scenario, rows):
    manifest = write_manifest(tmp_path / "manifest.csv", rows, ("label", "path"))
    with pytest.raises(InputError, match="row 2: ambiguous: '#A'"):
        load_dataset(build_scenario(source=tmp_path / "images", manifest=manifest))


def test_stored_run_keeps_the_rows_that_it_started_with(tmp_path, build_scenario, rows):
    manifest = write_manifest(tmp_path / "manifest.csv", rows)
    scenario = build_scenario(source=tmp_path / "images", manifest=manifest)
    assert load_dataset(scenario).spec.class_names == ("#A", "B", "C")
    with select_readers(8, is_first_start=True):
        assert load_dataset(scenario).spec.class_names == ("B", "C")


def test_sheet_without_numbers_is_no_sheet_of_notes(tmp_path, build_scenario, rows):
    workbook = openpyxl.load_workbook(path := write_manifest(tmp_path / "all.xlsx", rows[32:]))
    sheet = workbook.create_sheet("rejected")
    for cells in ["path", "label", "Notes"], *([r["path"], r["label"], 0.9] for r in rows[50:70]):
        sheet.append(cells)
    workbook.save(path)
    with pytest.raises(InputError, match="the sheets 'Sheet', 'rejected' all have"):
        load_dataset(build_scenario(source=tmp_path / "images", manifest=path))


@pytest.mark.parametrize(
    ("marker", "message"), [(-1, "unlabelled"), (-1.0, "unlabelled"), (np.ma.masked, "no value")]
)
def test_unlabelled_image_is_refused(build_function_scenario, rows, marker, message):
    items = [row | {"label": marker if i == 7 else i % 3} for i, row in enumerate(rows)]
    with pytest.raises(InputError, match=f"item 7: .*{message}"):
        load_dataset(build_function_scenario(items))


def test_classes_may_be_minus_one_and_one(build_function_scenario, rows):
    items = [row | {"label": 1 if row["label"] == "B" else -1} for row in rows]
    assert load_dataset(build_function_scenario(items)).spec.class_names == ("-1", "1")


def test_split_that_pytorch_draws_is_equal_in_every_call(build_function_scenario, rows):
    torch = pytest.importorskip("torch")
    items = [row for index, row in enumerate(rows) if index % 32 < 26]

    def load_images():
        for item, rank in zip(items, torch.randperm(len(items)).tolist(), strict=True):
            yield item | {"split": ("train", "validation", "test")[rank % 3]}

    fingerprints = set()
    with torch.random.fork_rng():
        for seed in 1, 2:
            torch.manual_seed(seed)
            fingerprints.add(load_dataset(build_function_scenario(load_images)).fingerprint)
    assert len(fingerprints) == 1


def list_converted_items(rows, divisor, shift):
    splits = ("train", "train", "validation", "test")
    return [
        row | {"image": row["image"] / np.float32(divisor), "split": splits[(index + shift) % 4]}
        for index, row in enumerate(rows)
        if index % 32 < 26
    ]


def require_disjoint_images(scenario, initial_dataset):
    metadata = ModelMetadata(1, "mlp", initial_dataset.spec, splits=initial_dataset.split_records)
    _require_disjoint_records(scenario, load_dataset(scenario), metadata, "the model")


@pytest.mark.parametrize("divisor", [1, 255])
def test_training_image_is_recognized_in_another_sample_type(
    tmp_path, build_scenario, build_function_scenario, rows, divisor
):
    scenarios = [
        build_scenario(source=tmp_path / "images"),
        build_function_scenario(list_converted_items(rows, divisor, 0)),
    ]
    for first, second in scenarios, scenarios[::-1]:
        with pytest.raises(InputError, match="trained on images that this run holds out"):
            require_disjoint_images(second, load_dataset(first))


def test_model_of_format_8_is_still_compared_by_its_own_ids(build_function_scenario, rows):
    with select_readers(8, is_first_start=True):
        dataset = load_dataset(
            scenario := build_function_scenario(list_converted_items(rows, 1, 0))
        )
    require_disjoint_images(scenario, dataset)
    with pytest.raises(InputError, match="trained on images that this run holds out"):
        require_disjoint_images(build_function_scenario(list_converted_items(rows, 1, 1)), dataset)


@pytest.mark.parametrize("format_version", [8, FORMAT_VERSION])
@pytest.mark.parametrize("scaled_counts", [(0, 1), (1, 0), (1, 1)])
def test_id_of_an_image_does_not_depend_on_the_others(
    build_function_scenario, rows, format_version, scaled_counts
):
    def build_mixed_scenario(shift, scaled_count):
        items = list_converted_items(rows, 255, shift)
        scaled = items[0] | {"image": items[0]["image"] * np.float32(0.9), "split": "train"}
        return build_function_scenario(items + [scaled] * scaled_count)

    with select_readers(format_version, is_first_start=True):
        dataset = load_dataset(build_mixed_scenario(0, scaled_counts[0]))
    require_disjoint_images(build_mixed_scenario(0, scaled_counts[1]), dataset)
    with pytest.raises(InputError, match="trained on images that this run holds out"):
        require_disjoint_images(build_mixed_scenario(1, scaled_counts[1]), dataset)


def test_images_with_small_values_have_distinct_ids(build_function_scenario, rows):
    dataset = load_dataset(build_function_scenario(items := list_converted_items(rows, 1e8, 0)))
    assert len(set(np.frombuffer(dataset.image_ids, "<u8"))) == len(items)


@pytest.mark.parametrize("has_splits", [False, True])
def test_bands_keep_images_that_are_equal_only_at_the_tile_size(
    build_function_scenario, has_splits
):
    rng, items = np.random.default_rng(0), []
    for index, split in enumerate(("train", "validation", "test") * 8):
        image = np.full((40, 40, 3), 100, np.uint8)
        image[rng.integers(40), index] += 1
        items.append(
            {"image": image, "label": index % 2} | ({"split": split} if has_splits else {})
        )
    all_bands, selected = (
        load_dataset(build_function_scenario(items, tile_size=4, **data))
        for data in ({}, {"bands": [0, 1, 2]})
    )
    assert selected.test.labels.tolist() == all_bands.test.labels.tolist()


def test_training_ranges_of_a_label_with_decimals_still_apply(build_function_scenario, rows):
    items = [row | {"label": float(index // 32)} for index, row in enumerate(rows)]
    with select_readers(8, is_first_start=True):
        initial = load_dataset(build_function_scenario(items[::2]))
    assert initial.spec.class_names == ("0.0", "1.0", "2.0")
    ranges = (initial.split_records[0].training_ranges,)
    training_ids = np.frombuffer(initial.split_records[0].training_ids, "<u8")
    overlaps = [
        np.isin(training_ids, np.frombuffer(dataset.held_out_ids, "<u8")).any()
        for dataset in (load_dataset(build_function_scenario(items), r) for r in ((), ranges))
    ]
    assert overlaps == [True, False]


def add_band(row):
    return row | {"image": np.dstack([row["image"], row["image"][..., 0]])}


@pytest.mark.parametrize("tile_size", [4, 32])
def test_rows_that_are_equal_in_the_selected_bands_share_a_split(
    build_function_scenario, rows, tile_size
):
    items = list_converted_items(rows, 1, 0)
    items.append(add_band(items[0]) | {"split": "test"})
    with pytest.raises(InputError, match="an image is in two splits"):
        load_dataset(build_function_scenario(items, bands=[0, 1, 2], tile_size=tile_size))


def test_no_held_out_image_equals_a_training_image_in_the_selected_bands(
    build_function_scenario, rows
):
    scenario = build_function_scenario([*rows, *map(add_band, rows[::4])], bands=[0, 1, 2])
    dataset = load_dataset(scenario)
    tiles = set(map(bytes, crop_center_tiles(dataset.training_images, dataset.spec)))
    assert tiles.isdisjoint(map(bytes, [*dataset.validation.tiles, *dataset.test.tiles]))
    assert any("equal a training image" in notice for notice in dataset.notices)
