"""ION contact plans, as in ionrc(5): one-way contacts in bytes per second."""

import re
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.formats.contact_list import ContactList
from orbital_rebalancer.constellation.notices import format_notice
from orbital_rebalancer.scenario.tables import read_text

_ABSOLUTE_FORMAT = "%Y/%m/%d-%H:%M:%S"
_DECIMAL = r"\d{1,18}(?:\.\d*)?"
_CONTACT_PATTERN = re.compile(
    rf"a contact (\S+) (\S+) (\d{{1,20}}) (\d{{1,20}}) ({_DECIMAL})(?: ({_DECIMAL}|\.\d+))?"
)
_RELATIVE_PATTERN = re.compile(rf"\+{_DECIMAL}")
_NEUTRAL_PATTERN = re.compile(r"([1?^ehilmqsvx]|[ad] range)( .*)?")
"""Commands that do not change which contacts exist."""


class _Clock:
    """Converts time arguments to (seconds, is_absolute). Absolute seconds are Unix time."""

    def __init__(self) -> None:
        self.reference = (0.0, False)

    def parse_time(self, text: str) -> tuple[float, bool]:
        if _RELATIVE_PATTERN.fullmatch(text):
            return self.reference[0] + float(text), self.reference[1]
        try:
            return datetime.strptime(text, _ABSOLUTE_FORMAT).replace(tzinfo=UTC).timestamp(), True
        except ValueError:
            raise ValueError(f"time {text!r}: expected +seconds or yyyy/mm/dd-hh:mm:ss") from None


def read_ion(path: Path, origin: datetime | None) -> ContactList:
    """Read a plan. origin is mission time 0; if None, it is the earliest absolute time."""
    clock = _Clock()
    numbers, sources, targets, rates_bps, unknown_lines = [], [], [], [], []
    times: list[tuple[float, bool]] = []
    references = []
    for number, line in enumerate(read_text(path).split("\n"), 1):
        command = " ".join(line.partition("#")[0].split())
        try:
            if command.startswith("a contact"):
                source, target, interval, rate_bps = _parse_contact(command, clock)
                numbers.append(number)
                sources.append(source)
                targets.append(target)
                times += interval
                rates_bps.append(rate_bps)
            elif command.startswith("@"):
                clock.reference = clock.parse_time(command[1:].strip())
                references.append(clock.reference)
            elif command.startswith(("c contact", "d contact")):
                raise ValueError("changing or deleting a contact is not supported")
            elif command and not _NEUTRAL_PATTERN.fullmatch(command):
                unknown_lines.append(f"line {number}")
        except ValueError as error:
            raise InputError(f"{path}, line {number}: {error}.") from error

    absolute_times_s = [seconds for seconds, is_absolute in times + references if is_absolute]
    if origin is None and absolute_times_s:
        origin = datetime.fromtimestamp(min(absolute_times_s), UTC)
    origin_s = origin.timestamp() if origin else 0.0
    times_s = np.array([seconds - origin_s * is_absolute for seconds, is_absolute in times])
    return ContactList(
        path=path,
        sources=sources,
        targets=targets,
        starts_s=times_s[::2],
        ends_s=times_s[1::2],
        rates_bps=np.array(rates_bps),
        location_unit="line",
        location_numbers=numbers,
        origin=origin,
        notices=format_notice(f"{path}: skipped unknown commands", unknown_lines),
    )


def _parse_contact(command: str, clock: _Clock) -> tuple[str, str, list[tuple[float, bool]], float]:
    match = _CONTACT_PATTERN.fullmatch(command)
    if match is None:
        raise ValueError("expected 'a contact START STOP SOURCE TARGET BYTES_PER_S [CONFIDENCE]'")
    start, stop, source, target, rate, confidence = match.groups()
    nodes = str(int(source)), str(int(target))
    is_registration, is_hypothetical = start == "-1", stop == "0"
    if is_registration or is_hypothetical or float(confidence or 1) == 0:
        return *nodes, [(0.0, False)] * 2, 0.0
    return *nodes, [clock.parse_time(start), clock.parse_time(stop)], 8 * float(rate)


def write_ion(
    path: Path, contacts: list[tuple[int, int, int, int, int]], node_numbers: Mapping[str, int]
) -> None:
    """Write (source, target, start_s, end_s, bytes_per_s) tuples, with a light time of 0 s."""
    lines = [f"# node {number}: {' '.join(name.split())}" for name, number in node_numbers.items()]
    end_s = max((contact[3] for contact in contacts), default=0)
    pairs = sorted({(min(contact[:2]), max(contact[:2])) for contact in contacts})
    lines += [f"a range +0 +{end_s} {first} {second} 0" for first, second in pairs]
    lines += [
        f"a contact +{start_s} +{stop_s} {source} {target} {bytes_per_s}"
        for source, target, start_s, stop_s, bytes_per_s in contacts
    ]
    path.write_text("\n".join(lines) + "\n", encoding="utf-8")
