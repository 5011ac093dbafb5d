"""Detects normalized images beside digital numbers, where the files declare no scale.

A dark scene can have the values of a bright one in a larger unit, so brightness is not sufficient.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.datasets.source_image import Pixels

_MAX_NORMALIZED_VALUE = 2.0  # A reflectance can exceed 1.
_MIN_NORMALIZED_SHARE = 0.1
_MIN_GAP_RATIO = 10  # of the darkest unnormalized image to the brightest normalized one
_MIN_UNIT_RATIO, _MAX_UNIT_RATIO = 100, 200_000  # includes the divisors from 255 to 65,535
_MIN_MIXED_CLASS_COUNT = 2


class ImageValues(NamedTuple):
    name: str
    pixels: Pixels
    is_integral: bool
    """Whether the samples were whole numbers before resizing."""
    label: str


def describe_mixed_units(images: Sequence[ImageValues]) -> str:
    """Return an error message if the images form two separate groups a unit's ratio apart, or "".

    Either several classes have both groups, or only the brighter group has whole numbers.
    """
    normalized, others = [], []
    for image in images:
        if image.pixels.dtype != np.uint8 and image.pixels.min() < image.pixels.max():
            if _measure_peak(image) > _MAX_NORMALIZED_VALUE:
                others.append(image)
            elif not image.is_integral:
                normalized.append(image)
    if len(normalized) < max(2, _MIN_NORMALIZED_SHARE * (len(normalized) + len(others))):
        return ""
    # A dark scene with bright points, such as a ship in a radar image, is in neither group.
    unnormalized = [image for image in others if np.median(image.pixels) > _MAX_NORMALIZED_VALUE]
    lowest_peak = min(map(_measure_peak, unnormalized), default=0.0)
    if lowest_peak < _MIN_GAP_RATIO * (highest_peak := max(map(_measure_peak, normalized))):
        return ""
    classes: dict[str, tuple[list[ImageValues], list[ImageValues]]] = defaultdict(lambda: ([], []))
    for group_index, group in enumerate((normalized, unnormalized)):
        for image in group:
            classes[image.label][group_index].append(image)
    mixed_class_count = sum(_has_unit_ratio(*groups) for groups in classes.values() if all(groups))
    is_integral = all(image.is_integral for image in unnormalized)
    if mixed_class_count >= _MIN_MIXED_CLASS_COUNT or (
        is_integral and _has_unit_ratio(normalized, unnormalized)
    ):
        return (
            f"{normalized[0].name} and {unnormalized[0].name} differ in scale: "
            f"{len(normalized):,} images reach at most {highest_peak:g}, and {len(unnormalized):,} "
            f"at least {lowest_peak:g}. Convert them to one unit or, if they have one, to decibels"
        )
    return ""


def _measure_peak(image: ImageValues) -> float:
    return float(np.abs(image.pixels).max())


def _has_unit_ratio(normalized: list[ImageValues], unnormalized: list[ImageValues]) -> bool:
    low, high = (np.median(list(map(_measure_peak, group))) for group in (normalized, unnormalized))
    return bool(_MIN_UNIT_RATIO * low < high < _MAX_UNIT_RATIO * low)
