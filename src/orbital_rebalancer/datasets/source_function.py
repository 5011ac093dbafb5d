"""data.source = "package.module:name": a function that yields the images and their fields.

The function runs once, in a forked process, and its images go to a temporary file. It may thus
be a generator of more images than fit into memory, and no state of its libraries is forked again.
"""

import dataclasses
import io
import itertools
import os
import pickle
import random
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from PIL import ExifTags, Image
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.base.torch_seeding import seed_torch
from orbital_rebalancer.constellation.notices import format_notice
from orbital_rebalancer.datasets.cache import lock_entry
from orbital_rebalancer.datasets.decoding import (
    arrange_axes,
    decode_with_sidecars,
    read_exif_orientation,
    read_image,
)
from orbital_rebalancer.datasets.image_manifest import (
    CAPTURE_TIME_COLUMN,
    COORDINATE_LIMITS_DEG,
    NUMBER_COLUMNS,
    TEXT_COLUMNS,
    ImageManifest,
    ManifestColumns,
    build_image_manifest,
)
from orbital_rebalancer.datasets.source_image import SourceImage, check_image_shape
from orbital_rebalancer.datasets.sources import MAX_FILE_COUNT
from orbital_rebalancer.scenario.imports import import_object, translate_user_errors
from orbital_rebalancer.scenario.table_headers import MISSING_VALUES

_KNOWN_KEYS = {"image", "path", *TEXT_COLUMNS, *NUMBER_COLUMNS}
_PNG_MODES = ("1", "L", "LA", "P", "RGB", "RGBA")


class _SpooledItem(NamedTuple):
    byte_count: int
    content_hash: str
    texts: dict[str, str]
    numbers: dict[str, float]


@contextmanager
def open_source_function(import_path: str) -> Iterator[ImageManifest]:
    """Yield the manifest of the function's items. Its read_image works until the block exits."""
    origin = f"data.source = {import_path!r}"
    with lock_entry(xxh3_128_hexdigest(b"source function")) as entry:  # /tmp may be in memory.
        spool = tempfile.TemporaryFile(dir=entry)  # noqa: SIM115
    with spool:
        items, unknown_keys = call_in_worker(
            partial(_spool_items, import_path, origin, spool.fileno())
        )
        offsets = np.cumsum([0, *(item.byte_count for item in items)])

        def read_spooled_image(index: int) -> SourceImage:
            content = os.pread(spool.fileno(), offsets[index + 1] - offsets[index], offsets[index])
            image: SourceImage = pickle.loads(content)  # written by _spool_items
            return image

        texts = {
            name: [item.texts.get(name, "") for item in items]
            for name in {"label"}.union(*(item.texts for item in items))
        }
        names = set[str]().union(*(item.numbers for item in items))
        numbers = {
            name: np.array([item.numbers.get(name, np.nan) for item in items])
            for name in NUMBER_COLUMNS
        }
        has_coordinates = not names.isdisjoint(COORDINATE_LIMITS_DEG)
        coordinates = {name: numbers[name] for name in COORDINATE_LIMITS_DEG if has_coordinates}
        hashes = [item.content_hash for item in items]
        capture_times_s = numbers[CAPTURE_TIME_COLUMN] if CAPTURE_TIME_COLUMN in names else None
        manifest = build_image_manifest(
            origin,
            partial(_describe_item, origin),
            ManifestColumns(hashes, texts, coordinates, capture_times_s),
            tuple(format_notice(f"{origin}: ignored these keys", sorted(unknown_keys))),
        )
        del items
        yield dataclasses.replace(manifest, read_image=read_spooled_image)


def _describe_item(origin: str, index: int) -> str:
    return f"{origin}, item {index}"


def _iterate_items(import_path: str, origin: str) -> Iterator[Any]:
    random.seed(0)
    np.random.seed(0)
    with seed_torch():
        function = import_object(import_path, "data.source")
        with translate_user_errors(origin):
            for item in function():  # noqa: UP028 (yield from would close the user's generator)
                yield item


def _spool_items(
    import_path: str, origin: str, descriptor: int
) -> tuple[list[_SpooledItem], set[str]]:
    """Write each image to descriptor. Also return the keys that are not read."""
    items, keys = list[_SpooledItem](), set[str]()
    with open(descriptor, "wb", closefd=False) as spool:
        for item in itertools.islice(_iterate_items(import_path, origin), MAX_FILE_COUNT + 1):
            try:
                content, spooled_item = _convert_item(item)
            except Exception as error:  # codecs raise many unrelated types on corrupt input
                raise InputError(f"{_describe_item(origin, len(items))}: {error}") from error
            spool.write(content)
            items.append(spooled_item)
            keys.update(map(str, item))
    if not 0 < len(items) <= MAX_FILE_COUNT:
        raise InputError(f"{origin}: expected 1 to {MAX_FILE_COUNT:,} items.")
    return items, keys - _KNOWN_KEYS


def _convert_item(item: Any) -> tuple[bytes, _SpooledItem]:
    if not isinstance(item, Mapping) or not ("image" in item or "path" in item):
        raise ValueError('expected a dict with the keys "label", and "image" or "path".')
    if "image" in item:
        image = decode_with_sidecars(_encode_image(item["image"]).get)
    else:
        image = read_image(Path(item["path"]))
    content = pickle.dumps(image)
    texts = {name: _format_scalar(name, item[name]) for name in TEXT_COLUMNS if name in item}
    numbers = {
        name: _parse_number(name, item[name])
        for name in NUMBER_COLUMNS
        if item.get(name) is not None
    }
    return content, _SpooledItem(len(content), xxh3_128_hexdigest(content), texts, numbers)


def _encode_image(image: Any) -> dict[str, bytes]:
    """Return a lossless file and its mask by suffix, so that the rules for files apply to image."""
    if isinstance(image, bytes):
        return {"": image}
    if isinstance(image, Image.Image):
        return {"": _encode_pillow_image(image)}
    files = {"": _encode_array(image)}
    if np.ma.is_masked(image) and not is_format_8_reading():
        files[".msk"] = _encode_array(~np.ma.getmaskarray(image))
    return files


def _encode_pillow_image(image: Image.Image) -> bytes:
    check_image_shape((image.height, image.width, len(image.getbands())), 1)
    image.load()
    buffer, exif = io.BytesIO(), Image.Exif()
    if (orientation := read_exif_orientation(image)) in range(2, 9) and not is_format_8_reading():
        exif[ExifTags.Base.Orientation] = orientation
    image.save(buffer, "PNG" if image.mode in _PNG_MODES else "TIFF", compress_level=0, exif=exif)
    return buffer.getvalue()


def _encode_array(array: Any) -> bytes:
    if not (pixels := np.asarray(array)).dtype.hasobject:  # np.save refuses the others.
        arrange_axes(pixels)  # An image above the limits is refused before it is copied.
    np.save(buffer := io.BytesIO(), pixels, allow_pickle=False)
    return buffer.getvalue()


def _format_scalar(name: str, value: Any) -> str:
    """Return the cell that a manifest would have."""
    if (array := np.asarray(value)).size != 1:
        raise ValueError(f"{name} has the shape {array.shape}: expected one name or number.")
    scalar = array.item()
    if not is_format_8_reading():
        if np.ma.is_masked(value):
            return ""
        if array.dtype.kind in "US":  # NumPy would truncate str(member) of an Enum.
            scalar = np.asarray(value, object).item()
    if isinstance(scalar, bytes):
        scalar = scalar.decode()
    return (str.__str__(scalar) if isinstance(scalar, str) else str(scalar)).strip()


def _parse_number(name: str, value: Any) -> float:
    return np.nan if _format_scalar(name, value).lower() in MISSING_VALUES else float(value)
