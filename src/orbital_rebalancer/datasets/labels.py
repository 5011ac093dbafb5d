"""The rules for labels that are values, as in an NPZ file, a manifest or a function's items."""

import re
from collections import Counter
from collections.abc import Collection, Sequence

from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.scenario.tables import fold_name

_WHOLE_NUMBER_PATTERN = re.compile(r"(-?[0-9]+)(?:\.0+)?")


def remove_zero_decimals(name: str) -> str:
    """Return "1" for "1.0", which pandas writes once a column of integers has an empty cell."""
    match = _WHOLE_NUMBER_PATTERN.fullmatch(name)
    return match[1] if match else name


def match_stored_names(stored_names: Sequence[str], class_names: Sequence[str]) -> tuple[str, ...]:
    """Return stored_names, a model file's classes, with "1" for "1.0" if class_names has that.

    Format 8 kept the decimals. A name that the file has in both spellings is unchanged.
    """
    absent_names = () if is_format_8_reading() else set(class_names) - set(stored_names)
    return tuple(
        integer
        if name not in class_names and (integer := remove_zero_decimals(name)) in absent_names
        else name
        for name in stored_names
    )


def unify_spellings(cells: Sequence[str]) -> list[str]:
    """Replace names that differ only in case and spaces with the most common of them.

    "1.0" becomes "1" if that occurs too, or if all names are whole numbers.
    """
    counts = Counter(cells)
    spellings = {fold_name(name): name for name in sorted(counts, key=lambda n: (counts[n], n))}
    replacements = {name: spellings[fold_name(name)] for name in counts}
    is_integral = all(_WHOLE_NUMBER_PATTERN.fullmatch(name) for name in counts if name)
    for name in () if is_format_8_reading() else counts:
        if (integer := remove_zero_decimals(name)) != name and (is_integral or integer in counts):
            replacements[name] = integer
    return list(map(replacements.__getitem__, cells))


def find_unlabelled_marker(names: Collection[str]) -> str | None:
    """Return a negative integer among names, unless the classes are -1 and 1."""
    markers = (name for name in names if name[:1] == "-" and name[1:].isdecimal())
    return None if set(names) <= {"-1", "1"} else min(markers, key=int, default=None)
