"""Groups images that resemble each other in color and texture.

All arithmetic is on integers, so that every host derives the same tiles.
"""

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, IntArray

_FIXED_POINT_SCALE = 1024
_POWER_ITERATION_COUNT = 32
_CHUNK_PIXEL_COUNT = 1 << 22


def sort_by_appearance(images: ByteArray, cluster_count: int) -> IntArray:
    """Return the indices of images[n, row, column, band], ordered by cluster.

    Cluster k is order[n * k // cluster_count : n * (k + 1) // cluster_count]. Clusters come from
    recursive splits along the first principal component of the images' features.
    """
    ranks, order, pending = _rank_features(images), np.arange(len(images)), [(0, cluster_count)]
    while pending:
        first, stop = pending.pop()
        if stop - first > 1:
            part = order[len(order) * first // cluster_count : len(order) * stop // cluster_count]
            part[:] = part[_project_on_principal_component(ranks[part]).argsort(kind="stable")]
            pending += [(first, (first + stop) // 2), ((first + stop) // 2, stop)]
    return order


def measure_correlation(images: ByteArray, groups: IntArray) -> float:
    """Return the share of the variance of the images' features that lies between their groups.

    This is the intraclass correlation. Its expectation is about 0 if the groups are random.
    """
    _, groups, sizes = np.unique(groups, return_inverse=True, return_counts=True)
    if not 1 < len(sizes) < len(images):
        return 0.0
    ranks = _rank_features(images)
    sums = np.zeros((len(sizes), ranks.shape[1]), np.int64)
    np.add.at(sums, groups, ranks)
    square_sum = int((ranks**2).sum())
    within = square_sum - int((sums**2 // sizes[:, np.newaxis]).sum())
    total = square_sum - int((sums.sum(0) ** 2 // len(images)).sum())
    return 1 - within * (len(images) - 1) / (total * (len(images) - len(sizes))) if total else 0.0


def _rank_features(images: ByteArray) -> IntArray:
    """Return each image's quantile in each feature, times _FIXED_POINT_SCALE."""
    chunks = np.array_split(images, min(1 + images.size // _CHUNK_PIXEL_COUNT, len(images)))
    features = np.concatenate([_compute_features(chunk) for chunk in chunks])
    ranks = np.stack([np.searchsorted(np.sort(column), column) for column in features.T], axis=1)
    return np.asarray(ranks * _FIXED_POINT_SCALE // len(images))


def _compute_features(images: ByteArray) -> IntArray:
    """Return each band's brightness, chroma, contrast and roughness, up to constant factors."""
    pixels = images.astype(np.int16)
    sums = pixels.sum((1, 2), np.int64)
    means = (sums // (pixels.shape[1] * pixels.shape[2])).astype(np.int16)
    chromas = sums * sums.shape[1] - sums.sum(1, keepdims=True)
    contrasts = np.abs(pixels - means[:, np.newaxis, np.newaxis]).sum((1, 2), np.int64)
    roughnesses = sum(np.abs(np.diff(pixels, axis=axis)).sum((1, 2), np.int64) for axis in (1, 2))
    return np.concatenate([sums, chromas, contrasts, np.asarray(roughnesses)], axis=1)


def _project_on_principal_component(values: IntArray) -> IntArray:
    centered = values - values.sum(0) // max(len(values), 1)
    covariance = centered.T @ centered // max(len(values), 1)
    direction = np.eye(len(covariance), dtype=np.int64)[covariance.diagonal().argmax()]
    for _ in range(_POWER_ITERATION_COUNT):
        direction = covariance @ direction
        direction = direction * _FIXED_POINT_SCALE // max(np.abs(direction).max(), 1)
    return np.asarray(centered @ direction)
