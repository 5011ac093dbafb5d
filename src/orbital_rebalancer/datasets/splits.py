"""The split of source images: stratified 70/10/20, or as a manifest states it."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from orbital_rebalancer.base.arrays import BoolArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.datasets.image_manifest import SPLIT_NAMES, ImageManifest
from orbital_rebalancer.datasets.images import ImageReader, get_image_size, load_images
from orbital_rebalancer.datasets.labels import remove_zero_decimals
from orbital_rebalancer.datasets.layout import summarize_names
from orbital_rebalancer.datasets.source_image import Pixels, SourceImage
from orbital_rebalancer.scenario.schema import SPLIT_TILE_SIZE, DataSettings

VALIDATION_SHARE = 0.1
TEST_SHARE = 0.2
IMAGE_ID_SEED = 2**32
"""The hash seed of image ids. No data.split_seed equals it, so ids are independent of any split."""
SAMPLED_ID_COUNT = 256
_BATCH_IMAGE_COUNT = 4000
_LEVEL_TOLERANCE = 0.01
_RANGE_DTYPE = np.dtype([("class_name_hash", "<u8"), ("min_hash", "<u8"), ("max_hash", "<u8")])


class Split(NamedTuple):
    """Image indices, sorted by class and in random order within it."""

    training: IntArray
    validation: IntArray
    test: IntArray
    notices: tuple[str, ...]
    training_ranges: bytes


class SplitRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """Identifies a training split in a model file."""

    settings: str
    """The keys and values that select the split. Equal settings give an image the same hash."""
    training_ids: bytes
    """The SAMPLED_ID_COUNT lowest ids of the training images, as little-endian uint64."""
    training_ranges: bytes = b""
    """Each class's range of training hashes, as _RANGE_DTYPE. Empty for the synthetic images."""
    id_set_hashes: tuple[str, ...] = ()
    """The result of hash_id_sets, if a manifest states the split. It then has no ranges."""


class SplitIds(msgspec.Struct, frozen=True):
    """The ids of a data set's images, as little-endian uint64, and the record of its split."""

    image_ids: bytes
    held_out_ids: bytes
    record: SplitRecord


class SourceHashes(NamedTuple):
    """Each field has, for each seed, one hash per image."""

    own: list[list[int]]
    other_form: list[list[int]]
    """If the source gained its first RGB image, or lost its last. Only grayscale images differ."""


def build_split_ids(data: DataSettings, split: Split, ids: NDArray[np.uint64]) -> SplitIds:
    held_out_ids = np.setdiff1d(ids, ids[split.training]).tobytes()
    return SplitIds(ids.tobytes(), held_out_ids, build_split_record(data, split, ids))


def hash_id_sets(image_ids: bytes, held_out_ids: bytes) -> tuple[str, str]:
    """Hash the set of training ids and the set of held-out ids. The arguments are uint64."""
    held_out = np.frombuffer(held_out_ids, "<u8")
    training = np.setdiff1d(np.frombuffer(image_ids, "<u8"), held_out)
    return xxh3_64_hexdigest(training.tobytes()), xxh3_64_hexdigest(held_out.tobytes())


def build_split_record(data: DataSettings, split: Split, ids: NDArray[np.uint64]) -> SplitRecord:
    settings = f"data.split_seed = {data.split_seed}, data.split_by_tile = "
    if data.split_by_tile and data.has_custom_tiles:
        bands = f"= {list(data.bands)}" if data.bands else "unset"
        settings += f"true, data.tile_size = {data.tile_size}, data.bands {bands}"
    else:
        settings += "false"
    training_ids = np.unique(ids[split.training])[:SAMPLED_ID_COUNT].tobytes()
    if not split.training_ranges:
        held_out_ids = np.setdiff1d(ids, ids[split.training]).tobytes()
        id_set_hashes = hash_id_sets(ids.tobytes(), held_out_ids)
        return SplitRecord("its own values of split", training_ids, b"", id_set_hashes)
    ranges = b"" if data.source == "synthetic" else split.training_ranges
    return SplitRecord(settings, training_ids, ranges)


def hash_images(images: Pixels, seed: int) -> list[int]:
    return [xxh3_64_intdigest(image.tobytes(), seed) for image in images]


def _make_opaque(reader: ImageReader) -> ImageReader:
    return reader._replace(read_image=lambda: reader.read_image()._replace(has_alpha=False))


def _load_default_pixels(
    readers: Sequence[ImageReader], bands: Sequence[int] | None
) -> Iterator[Pixels]:
    """Yield the pixels that the images have with the default tile size and bands.

    An image that those bands would skip as transparent has its alpha band as data.
    """
    if bands is not None:  # All bands hold data, but some images may lack the last.
        readers = list(map(_make_opaque, readers))
    size = get_image_size(SPLIT_TILE_SIZE)
    for first in range(0, len(readers), _BATCH_IMAGE_COUNT):
        batch = readers[first : first + _BATCH_IMAGE_COUNT]
        for reader, image in zip(batch, load_images(batch, size, None), strict=True):
            pixels = image.pixels
            if image.missing_share == 1:
                pixels = load_images([_make_opaque(reader)], size, None)[0].pixels
            yield pixels


def is_grayscale(pixels: Pixels) -> bool:
    """Whether pixels has one band, or three equal ones."""
    if pixels.shape[2] != 3:
        return bool(pixels.shape[2] == 1)
    first = pixels[0, 0].tolist()  # It rules out most colored images.
    return len(set(first)) == 1 and bool((pixels == pixels[:, :, :1]).all())


def hash_both_forms(images: Iterable[Pixels], seeds: Sequence[int]) -> SourceHashes:
    """A grayscale image is hashed with one band, and with the three that it has beside RGB."""
    rows, has_rgb = [], False
    for pixels in images:
        gray = pixels[:, :, :1]
        forms = (gray, gray.repeat(3, axis=2)) if is_grayscale(pixels) else (pixels, pixels)
        rows.append([[xxh3_64_intdigest(form.tobytes(), seed) for seed in seeds] for form in forms])
        has_rgb |= pixels.shape[2] == 3
    by_form = np.array(rows, np.uint64).reshape(-1, 2, len(seeds)).transpose(1, 2, 0).tolist()
    return SourceHashes(by_form[has_rgb], by_form[not has_rgb])


def hash_sources(
    readers: Sequence[ImageReader], bands: Sequence[int] | None, seeds: Sequence[int]
) -> SourceHashes:
    """Return the hashes that the images have with the default tile size and bands."""
    return hash_both_forms(_load_default_pixels(readers, bands), seeds)


def hash_other_alpha_form(readers: Sequence[ImageReader], bands: Sequence[int] | None) -> list[int]:
    """Return the ids that the images have if one more image reverses the result of choose_bands."""
    return hash_sources(readers, () if bands is None else None, [IMAGE_ID_SEED]).own[0]


def hash_selected_bands(readers: Sequence[ImageReader], bands: Sequence[int]) -> list[int]:
    """Hash bands at the default tile size. At a smaller one, distinct smooth images are equal."""
    size = get_image_size(SPLIT_TILE_SIZE)
    return [
        xxh3_64_intdigest(image.pixels.tobytes(), IMAGE_ID_SEED)
        for first in range(0, len(readers), _BATCH_IMAGE_COUNT)
        for image in load_images(readers[first : first + _BATCH_IMAGE_COUNT], size, bands)
    ]


def _convert_to_8_bit(reader: ImageReader) -> SourceImage:
    """Return the 8-bit image from which this one was converted, or else the image itself.

    Its samples are then the levels divided by 255, or the same levels in another type.
    """
    image = reader.read_image()
    is_missing = np.isnan(image.pixels) | (False if image.is_missing is None else image.is_missing)
    samples = np.where(is_missing, 0, image.pixels).astype(np.float32)
    for factor in (255, 1) if image.pixels.dtype.kind == "f" else (1,):
        levels = np.rint(values := samples * factor).clip(0, 255)
        # Level 0 must be exact, or all images with small values would get one id.
        if (abs(values - levels) <= _LEVEL_TOLERANCE * (levels > 0)).all():
            return image._replace(pixels=levels.astype(np.uint8), is_missing=is_missing)
    return image


def may_have_8_bit_levels(resized_pixels: Pixels) -> bool:
    """Whether _convert_to_8_bit may change the source of resized_pixels."""
    if resized_pixels.dtype == np.uint8:
        return False
    return bool(resized_pixels.min() >= 0 and resized_pixels.max() < 256)


def hash_as_8_bit(readers: Sequence[ImageReader], bands: Sequence[int] | None) -> SourceHashes:
    """Return the ids of readers. Each image that was converted from 8 bits has its original's."""
    converted = [r._replace(read_image=partial(_convert_to_8_bit, r)) for r in readers]
    return hash_sources(converted, bands, [IMAGE_ID_SEED])


def require_one_split(manifest: ImageManifest, splits: IntArray, ids: NDArray[np.uint64]) -> None:
    """Raise InputError if rows with equal ids differ in splits, the manifest's column."""
    _, first_rows, groups = np.unique(ids, return_index=True, return_inverse=True)
    for row in np.flatnonzero(splits != splits[first_rows[groups]])[:1]:
        first_row = first_rows[groups[row]]
        manifest.reject_row(
            row,
            f"an image is in two splits: this row has split = {SPLIT_NAMES[splits[row]]!r}, and "
            f"{manifest.describe_row(first_row)} has the same pixels and split = "
            f"{SPLIT_NAMES[splits[first_row]]!r}. Remove one of the two rows.",
        )


def keep_manifest_split(
    manifest: ImageManifest,
    splits: IntArray,
    ids: NDArray[np.uint64],
    labels: IntArray,
    class_names: Sequence[str],
) -> Split:
    """Return splits, the manifest's column, as a Split without training_ranges."""
    require_one_split(manifest, splits, ids)
    order = np.lexsort((ids, labels))
    training, validation, test = (order[splits[order] == index] for index in range(3))
    if not len(training):
        raise InputError(f"{manifest.origin}: no row has split = 'train'.")
    for name, rows in ("validation", validation), ("test", test):
        if missing := np.delete(class_names, labels[rows]).tolist():
            raise InputError(
                f"{manifest.origin}: no row with split = {name!r} for the classes "
                f"{summarize_names(missing)}. The accuracy is the mean recall of all classes, so "
                "each needs a validation image and a test image."
            )
    return Split(training, validation, test, (), b"")


def split_images(
    image_hashes: Sequence[int],
    labels: IntArray,
    class_names: Sequence[str],
    initial_ranges: Sequence[bytes] = (),
) -> Split:
    """Split each class in the order of a seeded hash of the pixels.

    The result does not depend on file names or order. Identical images share a hash and so a split.
    initial_ranges has the training_ranges of the initial model. No image in them is held out.
    """
    hashes = np.array(image_hashes, np.uint64)
    order = np.lexsort((hashes, labels))
    # An image that occurs under several labels takes the split drawn in the first of them.
    group_hashes, first_indices, groups = np.unique(
        hashes[order], return_index=True, return_inverse=True
    )
    group_labels = labels[order][first_indices]
    is_validation, is_test = np.zeros((2, len(first_indices)), bool)
    small_names, ranges, moved_count = [], [], 0
    for class_index, name in enumerate(class_names):
        members = np.flatnonzero(group_labels == class_index)
        if len(members) < 2:
            raise InputError(
                f"data.source: class {name!r} needs at least 2 distinct images of its own, "
                f"and has {len(members)}"
            )
        validation_count = max(1, round(VALIDATION_SHARE * len(members)))
        test_count = max(1, round(TEST_SHARE * len(members)))
        is_validation[members[:validation_count]] = True
        if len(members) == 2:
            is_test[members[0]] = True
            small_names.append(name)
        else:
            is_test[members[-test_count:]] = True
        trained = members[_match_ranges(group_hashes[members], name, initial_ranges)]
        moved_count += int((is_validation[trained] | is_test[trained]).sum())
        is_validation[trained] = is_test[trained] = False
        if not (is_validation[members].any() and is_test[members].any()):
            raise InputError(
                "training.initial_model may have been trained on all validation or test images of "
                f"class {name!r}, which would inflate the accuracies. Add images of that class to "
                "data.source, such as those that the model's run held out."
            )
        training_hashes = group_hashes[members[~(is_validation[members] | is_test[members])]]
        ranges.append((_hash_name(name), training_hashes[0], training_hashes[-1]))
    notices = []
    if moved_count:
        notices.append(
            f"data.source: {moved_count:,} validation or test images are not held out, because "
            "training.initial_model may have been trained on them"
        )
    if duplicate_count := len(hashes) - len(first_indices):
        notices.append(f"data.source: {duplicate_count} duplicates share their original's split")
    if small_names:
        notices.append(
            "data.source: validation and test share the one held-out image of classes with "
            f"2 images: {summarize_names(small_names)}"
        )
    is_training = ~(is_validation | is_test)
    training, validation, test = (
        order[mask[groups]] for mask in (is_training, is_validation, is_test)
    )
    return Split(
        training, validation, test, tuple(notices), np.array(ranges, _RANGE_DTYPE).tobytes()
    )


def remove_trained_images(
    split: Split, pixel_hashes: NDArray[np.uint64], labels: IntArray, class_names: Sequence[str]
) -> Split:
    """Hold out no image that equals a training image in the selected bands.

    Such an image is not trained on either, so the training images do not depend on data.bands.
    """
    is_trained = np.isin(pixel_hashes, pixel_hashes[split.training])
    validation, test = (rows[~is_trained[rows]] for rows in (split.validation, split.test))
    if not (count := len(split.validation) + len(split.test) - len(validation) - len(test)):
        return split
    cause = "equal a training image in the bands that data.bands selects"
    for rows in validation, test:
        if missing := np.delete(class_names, labels[rows]).tolist():
            raise InputError(
                f"data.source: all validation or test images of the classes "
                f"{summarize_names(missing)} {cause}. Select further bands."
            )
    notice = f"data.source: skipped {count:,} validation or test images that {cause}"
    return split._replace(validation=validation, test=test, notices=(*split.notices, notice))


def sort_equal_ids(
    split: Split, labels: IntArray, ids: NDArray[np.uint64], pixel_hashes: NDArray[np.uint64]
) -> Split:
    """Order the images of one id, which may differ at another tile size, by their pixels."""

    def sort_rows(rows: IntArray) -> IntArray:
        return rows[np.lexsort((pixel_hashes[rows], number_runs(labels[rows], ids[rows])))]

    training, validation, test = map(sort_rows, split[:3])
    return split._replace(training=training, validation=validation, test=test)


def number_runs(labels: IntArray, hashes: NDArray[np.uint64]) -> IntArray:
    """Return ascending numbers, which are equal for neighbors with one label and hash."""
    return np.append(0, (np.diff(labels) != 0) | (np.diff(hashes) != 0)).cumsum()


def _hash_name(name: str) -> int:
    return xxh3_64_intdigest(name.encode(errors="replace"))


def _match_ranges(hashes: NDArray[np.uint64], name: str, ranges: Sequence[bytes]) -> BoolArray:
    """Return which hashes lie in a range of the class name. Format 8 may have "1.0" for "1"."""
    has_alias = remove_zero_decimals(alias := f"{name}.0") == name and not is_format_8_reading()
    name_hashes = np.array([_hash_name(name), _hash_name(alias if has_alias else name)], np.uint64)
    is_inside = np.zeros(len(hashes), bool)
    for content in ranges:
        rows = np.frombuffer(content, _RANGE_DTYPE, len(content) // _RANGE_DTYPE.itemsize)
        for row in rows[np.isin(rows["class_name_hash"], name_hashes)]:
            is_inside |= (row["min_hash"] <= hashes) & (hashes <= row["max_hash"])
    return is_inside
