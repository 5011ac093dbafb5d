"""Detects normalized images beside digital numbers, where the files declare no scale.

A dark scene can have the values of a bright one in a larger unit, so brightness is not sufficient.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import combinations, zip_longest
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.datasets.source_image import Pixels

_MAX_NORMALIZED_VALUE = 2.0  # A reflectance can exceed 1.
_MIN_NORMALIZED_SHARE = 0.1
_MIN_GAP_RATIO = 10  # of the darkest unnormalized image to the brightest normalized one
_MIN_UNIT_RATIO, _MAX_UNIT_RATIO = 100, 200_000  # includes the divisors from 255 to 65,535
_MIN_MIXED_CLASS_COUNT = 2
_MIN_STEP_RATIO = 90  # includes percentages beside fractions
_MIN_LEVEL_COUNT = 16
_MAX_SAMPLE_COUNT = 4096
_STEP_TOLERANCE = 0.05
_MIN_AGREEING_SHARE = 0.9


class ImageValues(NamedTuple):
    name: str
    pixels: Pixels
    is_integral: bool
    """Whether the samples were whole numbers before resizing."""
    label: str
    quantization_steps: tuple[float, ...] = ()


def measure_quantization_steps(pixels: Pixels, is_missing: BoolArray | None) -> tuple[float, ...]:
    """Return the spacing of each band's values, or 0 unless they lie on a uniform grid."""
    if pixels.dtype.itemsize == 1:
        return (0.0,) * int(pixels.shape[2])
    return tuple(
        _measure_band_step(band.ravel() if is_missing is None else band[~is_missing[..., index]])
        for index, band in enumerate(np.unstack(pixels, axis=2))
    )


def _measure_band_step(band: Pixels) -> float:
    levels = np.unique(band[:: max(1, len(band) // _MAX_SAMPLE_COUNT)]).astype(np.float64)
    if len(levels) < _MIN_LEVEL_COUNT:
        return 0.0
    gaps = np.diff(levels)
    step = float(gaps[gaps < 1.5 * gaps.min()].mean())
    if _STEP_TOLERANCE * step < np.finfo(np.float32).eps * np.abs(levels).max():
        return 0.0  # The grid may be that of float32 itself.
    if step < 1 and math.frexp(step)[0] == 0.5:
        return 0.0  # A power of 2 may be the step of float16, which follows the magnitude.
    is_multiple = np.abs(gaps / step - np.rint(gaps / step)) < _STEP_TOLERANCE
    return step if is_multiple.mean() >= _MIN_AGREEING_SHARE else 0.0


def _find_common_steps(images: Sequence[ImageValues]) -> dict[int, float]:
    """Return the quantization step by band index, for the bands in which images agree on it."""
    common_steps = {}
    bands = zip_longest(*(image.quantization_steps for image in images), fillvalue=0.0)
    for band_index, steps in enumerate(map(np.array, bands)):
        step = float(np.median(steps))
        is_equal = np.abs(steps[steps > 0] - step) < _STEP_TOLERANCE * step
        if is_equal.sum() > 1 and is_equal.mean() >= _MIN_AGREEING_SHARE:
            common_steps[band_index] = step
    return common_steps


def describe_class_units(images: Sequence[ImageValues]) -> str:
    """Return an error message if a class has both smaller values and a finer grid, or "".

    A dark class has fewer levels of the same quantization step. A change of unit scales the step.
    Bands may differ in unit, so steps are compared only within a band.
    """
    classes: dict[str, list[ImageValues]] = defaultdict(list)
    if not any(any(image.quantization_steps) for image in images):  # as with all 8-bit images
        return ""
    for image in images:
        classes[image.label].append(image)
    grids_by_band: dict[int, list[tuple[float, float, str]]] = defaultdict(list)
    for label, members in classes.items():
        if class_steps := _find_common_steps(members):
            peak = float(np.median(list(map(_measure_peak, members))))
            for band_index, step in class_steps.items():
                grids_by_band[band_index].append((step, peak, label))
    pairs = (pair for grids in grids_by_band.values() for pair in combinations(sorted(grids), 2))
    for (step, peak, label), (other_step, other_peak, other) in pairs:
        if other_step > _MIN_STEP_RATIO * step and other_peak > _MIN_GAP_RATIO * peak:
            return (
                f"data.source: the classes {label!r} and {other!r} differ in scale: they reach "
                f"about {peak:.3g} in steps of {step:.3g}, and {other_peak:.3g} in steps of "
                f"{other_step:.3g}. Convert them to one unit or, if they have one, round them alike"
            )
    return ""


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
