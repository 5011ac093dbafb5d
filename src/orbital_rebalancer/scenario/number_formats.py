"""Numbers as spreadsheets write them: either decimal mark, with or without digit grouping."""

import math
import re
from collections.abc import Callable, Iterable
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

_GROUP_MARKS = {".": ",", ",": "."}
_NEUTRAL_GROUP_MARKS = "' \u00a0\u2009\u202f\u2019"
_MAX_FLOAT32_DIGIT_COUNT = 9


def _compile_pattern(decimal_mark: str) -> re.Pattern[str]:
    group_marks = _GROUP_MARKS[decimal_mark] + _NEUTRAL_GROUP_MARKS
    integer = rf"(?:[1-9]\d{{0,2}}([{group_marks}])\d{{3}}(?:\1\d{{3}})*(?![eE])|\d*)"
    return re.compile(rf"[+\-\u2212]?{integer}(?:[{decimal_mark}]\d*)?(?:[eE][+-]?\d+)?", re.ASCII)


_PATTERNS = {mark: _compile_pattern(mark) for mark in _GROUP_MARKS}
_TRANSLATIONS = {
    mark: str.maketrans(mark + "\u2212", ".-", group_mark + _NEUTRAL_GROUP_MARKS)
    for mark, group_mark in _GROUP_MARKS.items()
}


def parse_number(text: str, decimal_mark: str) -> float:
    """Return the value of text with the given decimal mark, or NaN if it is not a number."""
    if not _PATTERNS[decimal_mark].fullmatch(text):
        return math.nan
    try:
        return float(text.translate(_TRANSLATIONS[decimal_mark]))
    except ValueError:
        return math.nan


def parse_numbers(cells: list[str], decimal_mark: str) -> NDArray[np.float64]:
    """Return the value of each cell. The value of a cell that is not a number is not finite."""
    if decimal_mark == "." and "_" not in "".join(cells):
        with suppress(ValueError):  # The slower path handles the other forms.
            return np.array(cells, np.float64)
    return np.array([parse_number(cell, decimal_mark) for cell in cells], np.float64)


def compute_resolution(text: str, decimal_mark: str) -> float:
    """Return the unit of the last decimal of a number's text, or at most 1 if it has none.

    A single trailing zero, as in 7.0, is how a float rounded to an integer is printed.
    A float32 that was printed as a float64, as in 6.670000076293945, has the decimals of 6.67.
    """
    number = text.translate(_TRANSLATIONS[decimal_mark]).removesuffix(".0")
    digits = number.lower().partition("e")[0].replace(".", "").strip("+-0")
    if len(digits) > _MAX_FLOAT32_DIGIT_COUNT:
        with np.errstate(over="ignore"):
            rounded = np.float32(number)
        if math.isclose(rounded, float(number), rel_tol=1e-14):
            number = np.format_float_positional(rounded)
    mantissa, _, exponent = number.lower().partition("e")
    scale = float(f"1e{exponent or 0}")
    decimal_count = len(mantissa.partition(".")[2])
    return scale * 10.0**-decimal_count if decimal_count else min(scale, 1.0)


def compute_zero_resolution(cells: list[str], decimal_mark: str) -> float:
    """Return the magnitude below which a value may have been rounded to a zero among cells.

    A zero has no significant digit, so this is the finest resolution of the column. A column
    with only 0 or 0.0 shows no rounding, and is exact.
    """
    texts = list(set(cells))
    values = parse_numbers(texts, decimal_mark)
    resolutions = [
        # Six significant digits omit the representation error of a float32.
        compute_resolution(f"{value:g}", ".") if value else compute_resolution(text, decimal_mark)
        for text, value in zip(texts, values.tolist(), strict=True)
        if math.isfinite(value)
    ]
    resolution = min(resolutions, default=0.0)
    return resolution if resolution < 1 or values[np.isfinite(values)].any() else 0.0


def find_decimal_mark(cells: Iterable[str], is_valid: Callable[[float], bool]) -> str | None:
    """Return the decimal mark of the first cell that is valid with only one of the two."""
    for cell in cells:
        if "," in cell or "." in cell:
            marks = [mark for mark in _PATTERNS if is_valid(parse_number(cell, mark))]
            if len(marks) == 1:
                return marks[0]
    return None
