"""ION contact plans, as in ionrc(5): one-way contacts in bytes per second."""

import math
import re
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.constellation.formats.contact_list import ContactList, IntegerContact
from orbital_rebalancer.constellation.formats.ion_ranges import Span, build_ranges, find_light_times
from orbital_rebalancer.constellation.notices import format_notice
from orbital_rebalancer.scenario.tables import read_text

_ABSOLUTE_FORMAT = "%Y/%m/%d-%H:%M:%S"
_DECIMAL = r"\d{1,18}(?:\.\d*)?"
_NODE = r"\d{1,20}(?:\.\d{1,20})?"
"""NODE or ALLOCATOR.NODE."""
_CONTACT_PATTERN = re.compile(
    rf"a contact (\S+) (\S+) ({_NODE}) ({_NODE}) ({_DECIMAL})"
    rf"(?: ({_DECIMAL}|\.\d+))?"
)
_RANGE_PATTERN = re.compile(rf"a range (\S+) (\S+) ({_NODE}) ({_NODE}) ({_DECIMAL})")
_RELATIVE_PATTERN = re.compile(rf"\+{_DECIMAL}")
_COMMAND_WORD_PATTERN = re.compile(r"^([acdq])[a-z]+")
"""ionadmin selects a command by its first letter, so 'add' is 'a'."""
_NEUTRAL_PATTERN = re.compile(r"[1?^ehilmsvx]( .*)?")
"""Commands that do not change which contacts exist."""


def _parse_node_number(node_id: str) -> int:
    """Return the fully qualified node number, whose upper 32 bits are the allocator."""
    allocator, _, node = node_id.rpartition(".")
    return (int(allocator or 0) << 32) + int(node)


class _Command(NamedTuple):
    """An 'a contact' or 'a range' command."""

    line_number: int
    source: str
    target: str
    times: list[tuple[float, bool]]
    value: float
    """A contact's bits per second, or a range's light seconds."""

    def build_span(self, origin_s: float) -> Span:
        start_s, end_s = (seconds - origin_s * is_absolute for seconds, is_absolute in self.times)
        source, target = map(_parse_node_number, (self.source, self.target))
        return Span(source, target, start_s, end_s, self.value)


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
    contacts, ranges, references, unknown_lines = [], [], [], []
    commands = [" ".join(line.partition("#")[0].split()) for line in read_text(path).split("\n")]
    if not is_legacy_reading():
        commands = [_COMMAND_WORD_PATTERN.sub(r"\1", command) for command in commands]
    end = next((i for i, text in enumerate(commands) if text.split()[:1] == ["q"]), len(commands))
    if is_legacy_reading():  # The nodes of later commands belong to the run.
        end = len(commands)
    ignored_lines = [f"line {n}" for n, text in enumerate(commands[end + 1 :], end + 2) if text]
    for number, command in enumerate(commands[:end], 1):
        try:
            if command in ("@ 0", "@0"):  # ionadmin's current time
                clock = _Clock()
            elif command.startswith("a contact"):
                contacts.append(_parse_contact(number, command, clock))
            elif command.startswith("a range"):
                ranges.append(_parse_range(number, command, clock))
            elif command.startswith("@"):
                clock.reference = clock.parse_time(command[1:].strip())
                references.append(clock.reference)
            elif command.startswith(("c contact", "d contact", "d range")):
                raise ValueError("changing or deleting a contact or range is not supported")
            elif command and not _NEUTRAL_PATTERN.fullmatch(command):
                unknown_lines.append(f"line {number}")
        except ValueError as error:
            raise InputError(f"{path}, line {number}: {error}.") from error

    times = references + [time for contact in contacts for time in contact.times]
    if not (is_legacy_reading() and any(is_absolute for _, is_absolute in times)):
        times += [time for command in ranges for time in command.times]
    absolute_times_s = [seconds for seconds, is_absolute in times if is_absolute]
    if origin is None and absolute_times_s:
        origin = datetime.fromtimestamp(min(absolute_times_s), UTC)
    origin_s = origin.timestamp() if origin else 0.0
    spans = [contact.build_span(origin_s) for contact in contacts]
    light_times_s, uncovered = find_light_times(spans, [r.build_span(origin_s) for r in ranges])
    node_ids = {
        _parse_node_number(node_id): ".".join(str(int(part)) for part in node_id.split("."))
        for contact in reversed(contacts)
        for node_id in (contact.target, contact.source)
    }
    contact_list = ContactList(
        path=path,
        sources=[node_ids[span.source] for span in spans],
        targets=[node_ids[span.target] for span in spans],
        starts_s=np.array([span.start_s for span in spans]),
        ends_s=np.array([span.end_s for span in spans]),
        rates_bps=np.array([span.value for span in spans]),
        light_times_s=np.array(light_times_s),
        location_unit="line",
        location_numbers=[contact.line_number for contact in contacts],
        origin=origin,
        notices=format_notice(f"{path}: skipped unknown commands", unknown_lines)
        + format_notice(f"{path}: skipped commands after q", ignored_lines),
    )
    if ranges:
        contact_list.notices.extend(
            format_notice(
                f"{path}: contacts outside every range get their nodes' largest light time, or 0",
                [contact_list.describe_contact(index) for index in uncovered],
            )
        )
    return contact_list


def _parse_contact(line_number: int, command: str, clock: _Clock) -> _Command:
    match = _CONTACT_PATTERN.fullmatch(command)
    if match is None:
        raise ValueError("expected 'a contact START STOP SOURCE TARGET BYTES_PER_S [CONFIDENCE]'")
    start, stop, source, target, rate, confidence = match.groups()
    is_registration, is_hypothetical = start == "-1", stop == "0"
    if is_registration or is_hypothetical or float(confidence or 1) == 0:
        return _Command(line_number, source, target, [(0.0, False)] * 2, 0.0)
    times = [clock.parse_time(start), clock.parse_time(stop)]
    return _Command(line_number, source, target, times, 8 * float(rate))


def _parse_range(line_number: int, command: str, clock: _Clock) -> _Command:
    match = _RANGE_PATTERN.fullmatch(command)
    if match is None:
        raise ValueError("expected 'a range START STOP NODE NODE LIGHT_SECONDS'")
    start, stop, source, target, light_s = match.groups()
    times = [clock.parse_time(start), (math.inf, False) if stop == "0" else clock.parse_time(stop)]
    return _Command(line_number, source, target, times, float(light_s))


def write_ion(path: Path, contacts: list[IntegerContact], node_numbers: Mapping[str, int]) -> None:
    """Write the contacts, which are ordered by start_s, and their ranges."""
    lines = [f"# node {number}: {' '.join(name.split())}" for name, number in node_numbers.items()]
    lines += [
        f"a range +{start_s} +{stop_s} {source} {target} {light_s}"
        for source, target, start_s, stop_s, light_s in build_ranges(contacts)
    ]
    lines += [
        f"a contact +{start_s} +{stop_s} {source} {target} {bytes_per_s}"
        for source, target, start_s, stop_s, bytes_per_s, _ in contacts
    ]
    path.write_text("\n".join(lines) + "\n", encoding="utf-8")
