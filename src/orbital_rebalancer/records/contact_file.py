"""Conversion of contacts-v1.bin, whose rows lack light_s, to the present CONTACT rows."""

import numpy as np

from orbital_rebalancer.records.arrays import CONTACT

_V1_ROW_BYTES = 32


def upgrade_contacts_v1(data: bytes) -> bytes:
    """Return the complete rows of data as CONTACT rows with a light time of 0."""
    row_count = len(data) // _V1_ROW_BYTES
    rows = np.frombuffer(data, np.uint8, row_count * _V1_ROW_BYTES).reshape(-1, _V1_ROW_BYTES)
    return np.pad(rows, ((0, 0), (0, CONTACT.itemsize - _V1_ROW_BYTES))).tobytes()
