"""The stratified 70/10/20 split of source images."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.layout import summarize_names
from orbital_rebalancer.datasets.source_image import Pixels

VALIDATION_SHARE = 0.1
TEST_SHARE = 0.2


class Split(NamedTuple):
    """Image indices, sorted by class and in random order within it."""

    training: IntArray
    validation: IntArray
    test: IntArray
    notices: tuple[str, ...]


def split_images(images: Pixels, labels: IntArray, class_names: Sequence[str], seed: int) -> Split:
    """Split each class in the order of a seeded hash of the pixels.

    The result does not depend on file names or order. Identical images share a hash and so a split.
    """
    hashes = np.array([xxh3_64_intdigest(image.data, seed) for image in images], np.uint64)
    order = np.lexsort((hashes, labels))
    # An image that occurs under several labels takes the split drawn in the first of them.
    _, first_indices, groups = np.unique(hashes[order], return_index=True, return_inverse=True)
    group_labels = labels[order][first_indices]
    is_validation, is_test = np.zeros((2, len(first_indices)), bool)
    small_names = []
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
    notices = []
    if duplicate_count := len(images) - len(first_indices):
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
    return Split(training, validation, test, tuple(notices))
