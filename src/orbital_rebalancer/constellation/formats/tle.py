"""Reads two-line element sets, with or without name lines, padding and checksums."""

import math
import re
from datetime import timedelta
from pathlib import Path

import msgspec
from sgp4.alpha5 import from_alpha5
from sgp4.api import Satrec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.formats.element_set import ElementSet
from orbital_rebalancer.constellation.geometry import J2000, J2000_JULIAN_DATE
from orbital_rebalancer.scenario.tables import read_text

# Satrec.twoline2rv validates nothing: a shifted column gives wrong or NaN elements.
_NUMBER = r"(?:[A-HJ-NP-Z]\d{4}|(?= *\d+[A-Z ])[ \d]{4}\d)"
_EXPONENTIAL = r"[-+ ]\d{5}[-+ ]\d"
_ANGLE = r"(?:  \d| \d\d|\d{3})\.\d{4}"
_LINE_PATTERNS = {
    "1": re.compile(
        rf"1 {_NUMBER}[A-Z ] [ -~]{{8}} \d\d[ \d]{{3}}\.\d{{8}} [-+ 0]\.\d{{8}} "
        rf"(?:{_EXPONENTIAL}| {{8}}) {_EXPONENTIAL}(?: [ \d](?: [ \d]{{0,5}})?)?",
        re.ASCII,
    ),
    "2": re.compile(
        rf"2 {_NUMBER} {_ANGLE} {_ANGLE} \d{{7}} {_ANGLE} {_ANGLE} [ \d]\d\.\d{{8}}[ \d]{{0,6}}",
        re.ASCII,
    ),
}
_CHECKSUM_VALUES = bytes(
    int(chr(code)) if chr(code) in "0123456789" else chr(code) == "-" for code in range(256)
)
_CHECKSUM_INDEX = 68
_MAX_NAME_LENGTH = 30


def read_tle(path: Path) -> list[ElementSet]:
    """Return the element sets in file order. Raise InputError with the line of any defect."""
    lines = [
        (number, line)
        for number, line in enumerate(map(str.strip, read_text(path).split("\n")), 1)
        if line and not line.startswith("#")
    ]
    element_sets = []
    index = 0
    while index < len(lines):
        name = None
        first_line = lines[index][1]
        if len(first_line) <= _MAX_NAME_LENGTH or not re.match(r"[12]\s", first_line):
            name = first_line.removeprefix("0 ").strip()
            index += 1
        pair = lines[index : index + 2]
        for (number, line), kind in zip(pair, "12", strict=False):
            if cause := _find_defect(line, kind):
                raise InputError(f"{path}, line {number}: {cause}")
        if len(pair) < 2:
            raise InputError(f"{path}, line {lines[-1][0]}: the file ends inside an element set.")
        try:
            element_sets.append(_parse_lines(name, pair[0][1], pair[1][1]))
        except ValueError as error:
            raise InputError(f"{path}, lines {pair[0][0]} and {pair[1][0]}: {error}.") from error
        index += 2
    return element_sets


def _find_defect(line: str, kind: str) -> str | None:
    if not line.startswith(kind):
        return f"expected line {kind} of an element set, found {line[:30]!r}."
    if not line.isascii():
        return "the line has non-ASCII characters, such as non-breaking spaces."
    if not _LINE_PATTERNS[kind].fullmatch(line):
        return f"the fields are not in the columns of TLE line {kind}. Were spaces collapsed?"
    if len(line) > _CHECKSUM_INDEX:
        checksum = sum(line[:_CHECKSUM_INDEX].encode().translate(_CHECKSUM_VALUES)) % 10
        if line[_CHECKSUM_INDEX] != str(checksum):
            return f"the checksum is {line[_CHECKSUM_INDEX]}, but the line sums to {checksum}."
    return None


def _parse_lines(name: str | None, first_line: str, second_line: str) -> ElementSet:
    numbers = [from_alpha5(line[2:7].strip()) for line in (first_line, second_line)]
    if numbers[0] != numbers[1]:
        raise ValueError(f"the catalogue numbers {numbers[0]} and {numbers[1]} differ")
    if not 1 <= float(first_line[20:32]) < 367:
        raise ValueError(f"the epoch's day of the year, {first_line[20:32]}, is out of range")
    # The fields that SGP4 does not use are replaced, because they may be blank or absent.
    record = Satrec.twoline2rv(
        f"1 00000U 00000A   {first_line[18:32]}  .00000000  00000+0 {first_line[53:61]} 0    00",
        f"2 00000 {second_line[8:63]}    00",
    )
    days = record.jdsatepoch - J2000_JULIAN_DATE
    fields = {
        "OBJECT_NAME": name,
        "NORAD_CAT_ID": numbers[0],
        "EPOCH": J2000 + timedelta(days=days) + timedelta(days=record.jdsatepochF),
        "MEAN_MOTION": record.no_kozai * 720 / math.pi,
        "ECCENTRICITY": record.ecco,
        "INCLINATION": math.degrees(record.inclo),
        "RA_OF_ASC_NODE": math.degrees(record.nodeo),
        "ARG_OF_PERICENTER": math.degrees(record.argpo),
        "MEAN_ANOMALY": math.degrees(record.mo),
        "BSTAR": record.bstar,
        "EPHEMERIS_TYPE": int(first_line[62:63].strip() or 0),
    }
    return msgspec.convert(fields, ElementSet)
