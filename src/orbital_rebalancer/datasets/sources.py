"""Listing of labelled images in class directories, zip archives and NPZ files."""

import math
import os
import posixpath
import unicodedata
import zipfile
import zlib
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path, PurePosixPath
from typing import IO, Any

import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.base.mapped_arrays import verify_array
from orbital_rebalancer.datasets.decoding import decode_with_sidecars, read_image
from orbital_rebalancer.datasets.image_manifest import ImageManifest, read_image_manifest
from orbital_rebalancer.datasets.images import ImageReader
from orbital_rebalancer.datasets.labels import find_unlabelled_marker
from orbital_rebalancer.datasets.large_arrays import fits_in_memory, read_array
from orbital_rebalancer.datasets.layout import find_classes, split_path, summarize_names
from orbital_rebalancer.datasets.source_image import (
    Pixels,
    SourceImage,
    check_byte_count,
    check_image_shape,
    find_band_axis,
)
from orbital_rebalancer.datasets.zip_members import require_readable_members

MAX_UNPACKED_ZIP_BYTES = 64 * 10**9
MAX_UNPACKED_NPZ_BYTES = 8 * 10**9
MAX_FILE_COUNT = 2_000_000
_UNIX_SYSTEM, _UTF8_FLAG = 3, 1 << 11
IMAGE_SUFFIXES = (
    ".jpg", ".jpeg", ".png", ".tif", ".tiff", ".bmp", ".gif", ".webp", ".ppm", ".pgm", ".jp2",
    ".j2k", ".jfif", ".pnm", ".gtiff", ".geotiff",
)  # fmt: skip


@dataclass(frozen=True)
class ImageListing:
    """Images, the class name of each, and descriptions of what was skipped."""

    readers: Sequence[ImageReader]
    labels: Sequence[str]
    notices: Sequence[str] = ()


def _is_hidden(name: str) -> bool:
    return name.startswith(".") or name in ("__MACOSX", "@eaDir", "$RECYCLE.BIN", "#recycle")


def _select_images(names: Sequence[str]) -> list[str]:
    """Return the names of image files or, if there are none, of NumPy arrays."""
    image_names = [name for name in names if name.lower().endswith(IMAGE_SUFFIXES)]
    return image_names or [name for name in names if name.lower().endswith(".npy")]


def list_source(root: Path) -> list[str]:
    """Like list_directory, but without the runs and grids that were written below root."""
    return list_directory(root, _is_output_directory)


def list_source_files(root: Path) -> list[str]:
    """Return the names of list_source that are files, and thus no dangling links."""
    return [name for name in list_source(root) if os.path.isfile(os.path.join(root, name))]


def _is_output_directory(path: Path) -> bool:
    is_run = (path / "run.lock").exists() and (path / "run.json").exists()
    return is_run or (path / "runs" / ".locks").is_dir()


def list_directory(root: Path, is_skipped: Callable[[Path], bool] = lambda _: False) -> list[str]:
    """Return the sorted relative names of the visible entries. Directory names end in a slash.

    A subdirectory for which is_skipped is true is omitted, with its content.
    """
    names: list[str] = []

    def visit_directory(prefix: str, ancestors: frozenset[Path]) -> None:
        directory = (root / prefix).resolve()
        if directory in ancestors:
            raise InputError(f"{root / prefix}: symbolic link loop")
        for entry in list(os.scandir(directory)):
            if not (_is_hidden(entry.name) or (entry.is_dir() and is_skipped(Path(entry)))):
                names.append(prefix + entry.name + ("/" if entry.is_dir() else ""))
                if entry.is_dir():
                    visit_directory(names[-1], ancestors | {directory})
        _check_file_count(root, len(names))

    try:
        visit_directory("", frozenset())
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error
    return sorted(names)


def find_images(directory: Path) -> list[Path]:
    """Return the visible image files at any depth below directory, sorted."""
    return [directory / name for name in _select_images(list_directory(directory))]


def _check_file_count(source: Path, file_count: int) -> None:
    if file_count > MAX_FILE_COUNT:
        raise InputError(f"{source}: more than the limit of {MAX_FILE_COUNT:,} files or images")


@contextmanager
def open_source(source: Path, class_depth: int | None) -> Iterator[ImageListing]:
    """List a source's images. The readers work, in forked processes too, until the block exits."""
    if source.suffix.lower() == ".npz" and not source.is_dir():
        check_header = partial(_check_npz_images, source)
        arrays = read_npz(source, ("images", "labels"), ["class_names"], check_header)
        yield _list_npz(source, arrays)
        verify_array(arrays["images"].ravel("K"))
    else:
        with _open_entries(source) as (names, read_entry):
            yield _label_entries(source, names, class_depth, read_entry)


@contextmanager
def open_manifest_source(source: Path, manifest: ImageManifest) -> Iterator[ImageListing]:
    """Like open_source, but list one image for each row of manifest."""
    if read_item := manifest.read_image:
        rows = range(len(manifest.labels))
        readers = [ImageReader(manifest.describe_row(row), partial(read_item, row)) for row in rows]
        yield ImageListing(readers, manifest.labels)
        return
    with _open_entries(source) as (names, read_entry):
        entry_names, readers = _index_names(names), []
        for row, path in enumerate(manifest.paths):
            if (entry_name := entry_names.get(path, entry_names.get(_fold_path(path)))) is None:
                manifest.reject_row(
                    row,
                    f"path = {path!r}: no such file in data.source = {source}. Expected a "
                    "relative path to a file inside it that is not hidden.",
                )
            name = f"{manifest.describe_row(row)} ({path})"
            readers.append(ImageReader(name, partial(read_entry, entry_name)))
        yield ImageListing(readers, manifest.labels)


def _fold_path(name: str) -> str:
    """macOS decomposes accents, and bsdtar starts each member with "./"."""
    return unicodedata.normalize("NFC", posixpath.normpath(name))


def _index_names(names: Sequence[str]) -> dict[str, str]:
    """Map each spelling of a file's path to its name. The exact spelling takes precedence."""
    files = [name for name in names if not name.endswith("/")]
    return {_fold_path(name): name for name in files} | {name: name for name in files}


def read_source_manifest(source: Path, path: str) -> ImageManifest:
    """Read the manifest at path. source is listed only if a line could be a comment."""

    @cache
    def list_names() -> set[str]:
        with _open_entries(source) as (names, _):
            return set(_index_names(names))

    return read_image_manifest(path, lambda name: _fold_path(name) in list_names())


@contextmanager
def _open_entries(source: Path) -> Iterator[tuple[list[str], Callable[[str], SourceImage]]]:
    """Yield the sorted visible names in a directory or zip, and the function that decodes one."""
    if source.is_dir():
        yield list_source(source), lambda name: read_image(source / name)
    else:
        with _open_zip(source, MAX_UNPACKED_ZIP_BYTES) as archive:
            members = {_get_member_name(info): info for info in archive.infolist()}
            names = [name for name in members if not any(map(_is_hidden, split_path(name)))]
            require_readable_members(source, map(members.__getitem__, _select_images(names)))

            def read_member(name: str, suffix: str) -> bytes | None:
                if (member := members.get(name + suffix)) is None:
                    return None
                check_byte_count(member.file_size)
                with archive.open(member) as file:  # Each forked worker has its own file offset.
                    return file.read(member.file_size)

            def decode_member(name: str) -> SourceImage:
                return decode_with_sidecars(partial(read_member, name))

            yield sorted(names), decode_member


def _get_member_name(info: zipfile.ZipInfo) -> str:
    """A Unix archiver stores the name's own bytes, and a Windows one may use backslashes."""
    name = info.filename
    has_raw_name = info.create_system == _UNIX_SYSTEM and not info.flag_bits & _UTF8_FLAG
    if has_raw_name and not is_legacy_reading():
        name = os.fsdecode(info.orig_filename.encode("cp437"))
    return name.replace("\\", "/")


def _open_zip(source: Path, max_unpacked_bytes: int) -> zipfile.ZipFile:
    try:
        archive = zipfile.ZipFile(source)
    except (OSError, ValueError, NotImplementedError, zipfile.BadZipFile) as error:
        raise InputError(f"{source}: not a readable zip or NPZ file: {error}") from error
    unpacked_bytes = sum(info.file_size for info in archive.infolist())
    if unpacked_bytes > max_unpacked_bytes:
        archive.close()
        raise InputError(
            f"{source}: unpacks to {unpacked_bytes:,} bytes; the limit is {max_unpacked_bytes:,}"
        )
    return archive


def _label_entries(
    source: Path,
    names: Sequence[str],
    class_depth: int | None,
    read_entry: Callable[[str], SourceImage],
) -> ImageListing:
    """List the images in class directories, with notices that name the other entries."""
    _check_file_count(source, len(names))
    notices: list[str] = []
    image_names = _select_images(names)
    labels = find_classes(source, image_names, notices, class_depth)
    leaves = {PurePosixPath(parent) for parent in set(map(posixpath.dirname, image_names))}
    occupied = leaves.union(*(leaf.parents for leaf in leaves))
    directories = (PurePosixPath(name) for name in names if name.endswith("/"))
    empty_names = [
        str(path) for path in directories if path not in occupied and path.parent in occupied
    ]
    if empty_names:
        notices.append(
            f"{source}: skipped directories without images: {summarize_names(sorted(empty_names))}"
        )
    if skipped := [name for name in names if name not in labels and not name.endswith("/")]:
        notices.append(
            f"{source}: skipped files that are not images in a class directory: "
            + summarize_names(skipped)
        )
    readers = [ImageReader(f"{source}/{name}", partial(read_entry, name)) for name in labels]
    return ImageListing(readers, list(labels.values()), notices)


def _read_npy_header(file: IO[bytes]) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    if np.lib.format.read_magic(file) == (1, 0):
        return np.lib.format.read_array_header_1_0(file)
    return np.lib.format.read_array_header_2_0(file)


def _read_npz_member(archive: zipfile.ZipFile, name: str) -> Pixels:
    """An array that does not fit into memory is unpacked to a temporary file, and mapped."""
    with archive.open(name) as file:
        shape, is_fortran_order, dtype = _read_npy_header(file)
        byte_count = math.prod(shape) * dtype.itemsize
        if byte_count > archive.getinfo(name).file_size and not dtype.hasobject:
            raise EOFError(f"{name} is too short for its shape {shape}")
        if dtype.hasobject or fits_in_memory(byte_count):
            file.seek(0)
            return np.lib.format.read_array(file, allow_pickle=False)
        if is_fortran_order:
            return read_array(file, shape[::-1], dtype).T
        return read_array(file, shape, dtype)


def read_npz(
    source: Path,
    required_keys: Sequence[str],
    optional_keys: Sequence[str] = (),
    check_header: Callable[[str, tuple[int, ...], int], None] | None = None,
) -> dict[str, Pixels]:
    """Read these arrays of an NPZ file without unpickling.

    check_header gets each one's key, shape and item size before any is loaded.
    """
    try:
        with _open_zip(source, MAX_UNPACKED_NPZ_BYTES) as archive:
            names = {name.removesuffix(".npy"): name for name in archive.namelist()}
            for key in required_keys:
                if key not in names:
                    raise ValueError(f"no array {key!r}; it has {', '.join(names) or 'none'}")
            keys = [key for key in (*required_keys, *optional_keys) if key in names]
            require_readable_members(source, (archive.getinfo(names[key]) for key in keys))
            for key in keys:
                with archive.open(names[key]) as file:
                    shape, _, dtype = _read_npy_header(file)
                if check_header is not None:
                    check_header(key, shape, dtype.itemsize)
            return {key: _read_npz_member(archive, names[key]) for key in keys}
    except InputError:
        raise
    except (OSError, ValueError, EOFError, MemoryError, zipfile.BadZipFile, zlib.error) as error:
        raise InputError(f"{source}: {error}") from error


def list_unused_array_notices(source: Path, used_keys: Collection[str]) -> list[str]:
    """Name the other arrays of an NPZ file that read_npz has accepted."""
    with np.load(source, allow_pickle=False) as arrays:
        unused_keys = [key for key in arrays.files if key not in used_keys]
    if not unused_keys:
        return []
    return [
        f"{source}: ignored the arrays {summarize_names(unused_keys)}. "
        f"Only {', '.join(used_keys)} are read."
    ]


def _check_npz_images(source: Path, key: str, shape: tuple[int, ...], item_bytes: int) -> None:
    if key != "images":
        return
    if len(shape) not in (3, 4):
        raise InputError(f"{source}: images has shape {shape}; expected (image, row, column, band)")
    _check_file_count(source, shape[0])
    image_shape = (*shape[1:], 1)[:3]
    if len(shape) == 4 and find_band_axis(image_shape, default=2) == 0:
        image_shape = (*image_shape[1:], image_shape[0])
    try:
        check_image_shape(image_shape, item_bytes)
    except ValueError as error:
        raise InputError(f"{source}: images: {error}") from error


def _convert_labels(labels: Pixels) -> Pixels:
    """Convert bytes to text, and whole floats, Booleans and one-hot rows to integers."""
    labels = np.atleast_1d(labels.squeeze())
    if labels.dtype.kind == "S":
        return np.strings.decode(labels, "utf-8", "backslashreplace")
    if labels.dtype.kind in "bf" and np.all((labels == np.rint(labels)) & np.isfinite(labels)):
        labels = labels.astype(np.int64)
    if labels.ndim == 2 and labels.size and labels.dtype.kind in "iu":
        indices: Pixels = labels.argmax(axis=1)
        if np.array_equal(labels, indices[:, np.newaxis] == np.arange(labels.shape[1])):
            return indices
    return labels


def _list_npz(source: Path, arrays: dict[str, Pixels]) -> ImageListing:
    images, labels = arrays["images"], _convert_labels(arrays["labels"])
    notices = list_unused_array_notices(source, ("images", "labels", "class_names"))
    if images.ndim == 3:
        images = images[..., np.newaxis]
    elif find_band_axis(images.shape[1:], default=2) == 0:
        notices.append(f"{source}: read the shape {images.shape} as (image, band, row, column)")
        images = np.moveaxis(images, 1, 3)
    if labels.shape != images.shape[:1] or labels.dtype.kind not in "iuU":
        raise InputError(
            f"{source}: labels is {labels.dtype} with shape {labels.shape}; "
            f"expected {len(images)} integers or strings"
        )
    if "class_names" in arrays and labels.dtype.kind in "iu":
        class_names = _convert_labels(arrays["class_names"].ravel()).astype(str)
        if len(invalid := np.flatnonzero((labels < 0) | (labels >= len(class_names)))):
            raise InputError(
                f"{source}: labels[{invalid[0]}] = {labels[invalid[0]]} is not an index "
                f"into the {len(class_names)} class_names"
            )
        labels = class_names[labels]
        if unused := np.setdiff1d(class_names, labels).tolist():
            notices.append(f"{source}: skipped classes without images: {summarize_names(unused)}")
    elif labels.dtype.kind == "i" and find_unlabelled_marker(list(map(str, np.unique(labels)))):
        raise InputError(
            f"{source}: ambiguous: labels[{labels.argmin()}] = {labels.min()} may be a class or "
            "mark an unlabelled image. Remove such images, or save the labels as strings"
        )
    readers = [
        ImageReader(f"{source}: images[{index}]", partial(SourceImage, images[index]))
        for index in range(len(images))
    ]
    return ImageListing(readers, labels.astype(str).tolist(), notices)
