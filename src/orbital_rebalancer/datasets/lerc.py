"""Decodes the LERC pages of a TIFF file with their masks, which tifffile drops."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, cast

import numpy as np

from orbital_rebalancer.datasets.source_image import Pixels

if TYPE_CHECKING:
    from tifffile import TiffFile, TiffPage


def has_lerc_alpha(page: "TiffPage") -> bool:
    """Whether libtiff may have stored the last band of a strip or tile as its LERC mask."""
    from tifffile import COMPRESSION, EXTRASAMPLE, PLANARCONFIG

    return (
        page.compression == COMPRESSION.LERC
        and page.planarconfig == PLANARCONFIG.CONTIG
        and page.dtype == np.uint8
        and EXTRASAMPLE.UNASSALPHA in page.extrasamples[-1:]
    )


def read_lerc_alpha_page(page: "TiffPage") -> Pixels:
    """Return a page for which has_lerc_alpha holds as (row, column, band)."""
    import imagecodecs

    pixels = np.full((page.imagelength, page.imagewidth, page.samplesperpixel), page.nodata, "u1")
    row_count = page.tilelength if page.is_tiled else page.rowsperstrip
    column_count = page.tilewidth if page.is_tiled else page.imagewidth
    segments = page.parent.filehandle.read_segments(page.dataoffsets, page.databytecounts)
    for segment, index in cast(Iterator[tuple[bytes | None, int]], segments):
        if segment is None:  # absent from a sparse file
            continue
        values, mask = imagecodecs.lerc_decode(segment, masks=True)
        values = np.atleast_3d(values)
        if values.shape[2] < page.samplesperpixel:
            opacity = np.full((*values.shape[:2], 1), 255, np.uint8)
            values = np.dstack((values, opacity))
        if mask is not None:
            values[~mask] = 0
        row, column = divmod(index, -(-page.imagewidth // column_count))
        window = pixels[row * row_count :, column * column_count :][:row_count, :column_count]
        window[:] = values[: window.shape[0], : window.shape[1]].reshape(window.shape)
    return pixels


def refuse_lerc_masks(tiff: "TiffFile") -> None:
    """LERC stores NaN in a mask, so those samples would read as 0."""
    import imagecodecs

    page = tiff.pages.first
    for segment, _ in tiff.filehandle.read_segments(page.dataoffsets, page.databytecounts):
        masks = (
            imagecodecs.lerc_decode(segment, masks=True)[1] if isinstance(segment, bytes) else None
        )
        if masks is not None and not masks.all():
            raise ValueError("LERC compression with NaN pixels is not supported. Use Deflate")
