"""HDTN contact plans: JSON, one-way contacts, bits per second, and rate 0 for no limit."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from orbital_rebalancer.constellation.formats.contact_list import ContactList, IntegerContact
from orbital_rebalancer.constellation.formats.json_file import read_json
from orbital_rebalancer.constellation.notices import format_notice

UNLIMITED_RATE_BPS = 1e12
"""Stands in for an unlimited rate, because every hop needs a positive duration."""

Quantity = Annotated[float, msgspec.Meta(ge=0, le=1e18)]
NodeNumber = Annotated[int, msgspec.Meta(ge=0)]


class _Contact(msgspec.Struct, rename="camel"):
    source: NodeNumber
    dest: NodeNumber
    start_time: Quantity
    end_time: Quantity
    rate_bits_per_sec: Quantity | None = None
    rate: Quantity | None = None
    """In Mbit/s. HDTN still reads this deprecated key if rateBitsPerSec is absent."""
    owlt: Quantity = 0

    def __post_init__(self) -> None:
        if self.rate_bits_per_sec is None:
            if self.rate is None:
                raise ValueError("Object missing required field `rateBitsPerSec`")
            self.rate_bits_per_sec = 1e6 * self.rate


class _Plan(msgspec.Struct):
    contacts: list[_Contact]


def read_hdtn(path: Path) -> ContactList:
    """Read a plan whose times are seconds from mission time 0. Entries are counted from 0."""
    entries = read_json(path, _Plan).contacts
    rates_bps = np.array([entry.rate_bits_per_sec for entry in entries], np.float64)
    contacts = ContactList(
        path=path,
        sources=[str(entry.source) for entry in entries],
        targets=[str(entry.dest) for entry in entries],
        starts_s=np.array([entry.start_time for entry in entries], np.float64),
        ends_s=np.array([entry.end_time for entry in entries], np.float64),
        rates_bps=np.where(rates_bps == 0, UNLIMITED_RATE_BPS, rates_bps),
        light_times_s=np.array([entry.owlt for entry in entries], np.float64),
        location_unit="entry",
        location_numbers=list(range(len(entries))),
    )
    contacts.notices.extend(
        format_notice(
            f"{path}: contacts with an unlimited rate run at {UNLIMITED_RATE_BPS:g} bit/s",
            [contacts.describe_contact(index) for index in np.flatnonzero(rates_bps == 0).tolist()],
        )
    )
    return contacts


def write_hdtn(path: Path, contacts: list[IntegerContact], node_numbers: Mapping[str, int]) -> None:
    """Write the contacts, and the name of each node number under a key that HDTN ignores."""
    keys = ("source", "dest", "startTime", "endTime", "rateBitsPerSec", "owlt")
    plan = {
        "nodeNames": {str(number): name for name, number in node_numbers.items()},
        "contacts": [
            {"contact": index, **dict(zip(keys, contact, strict=True))}
            for index, contact in enumerate(contacts)
        ],
    }
    path.write_bytes(msgspec.json.format(msgspec.json.encode(plan)) + b"\n")
