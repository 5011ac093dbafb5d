"""The test accuracy in each region of a manifest."""

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import IntArray


def summarize_regions(
    regions: NDArray[np.str_] | None, labels: IntArray, predictions: IntArray
) -> dict[str, dict[str, float]]:
    """Return the summary's keys for the test images that have a region.

    A region's accuracy is the mean recall of the classes that it has images of.
    """
    if regions is None or not (has_region := regions != "").any():
        return {}
    names, region_indices = np.unique(regions[has_region], return_inverse=True)
    class_count = labels.max() + 1
    pairs, pair_indices, image_counts = np.unique(
        region_indices * class_count + labels[has_region], return_inverse=True, return_counts=True
    )
    recalls = np.bincount(pair_indices, (predictions == labels)[has_region]) / image_counts
    class_counts = np.bincount(pairs // class_count)
    columns = {
        "test_region_accuracies": np.bincount(pairs // class_count, recalls) / class_counts,
        "test_region_image_counts": np.bincount(region_indices),
        "test_region_class_counts": class_counts,
    }
    return {
        key: dict(zip(names.tolist(), values.tolist(), strict=True))
        for key, values in columns.items()
    }
