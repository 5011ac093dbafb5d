"""The row types of the stored tables.

Nodes are numbered with the satellites first and the ground stations after them.
"""

from enum import IntEnum

import numpy as np

CONTACT = np.dtype(
    [
        ("source", "<i4"),
        ("target", "<i4"),
        ("start_s", "<f8"),
        ("end_s", "<f8"),
        ("rate_bps", "<f8"),
        ("light_s", "<f8"),  # the largest one-way light time between start_s and end_s
    ]
)
"""One direction of a link. A full-duplex contact is two rows. start_s is after link set-up."""

SUNLIGHT = np.dtype([("satellite", "<i4"), ("start_s", "<f8"), ("end_s", "<f8")])
"""A sunlit interval."""

LOAD = np.dtype([("satellite", "<i4"), ("start_s", "<f8"), ("end_s", "<f8"), ("power_w", "<f8")])
"""Power drawn on top of idle_w. Loads of one satellite may overlap."""


class HopKind(IntEnum):
    """What a hop carries."""

    BROADCAST = 0  # the plan, with or without the model
    REDUCE = 1  # the report, with or without a partial sum
    TILES = 2
    MODEL = 3  # a stripe of the model on its way to the hub, or the whole model from the hub


NO_CARRIER = 127
"""Replaces the HopKind of a MissedHop: the target senses no carrier on an open contact."""
TOO_SLOW = 126
"""Likewise: the target measures a rate at which a planned hop of this link cannot end in time."""

HOP = np.dtype(
    [
        ("kind", "u1"),
        ("has_model", "?"),  # whether the hop carries the model, a stripe or a partial sum
        ("source", "<i4"),
        ("target", "<i4"),
        ("contact", "<i4"),  # row index in the contact plan
        ("transfer", "<i4"),  # row index in the transfers table, stripe index, or -1
        ("start_s", "<f8"),
        ("end_s", "<f8"),
        ("bits", "<f8"),  # nominal
    ]
)
"""Exclusive use of one direction of a link. Both ends draw radio power throughout."""

LOOPBACK_CONTACT = -1
"""The contact of the two hops between a leader in orbit and the satellite that it runs on.

The leader's end has the node number satellite_count. Such a hop uses no link and takes no time.
"""

CONTROL_BYTES = 64_000
"""In format version 1, the nominal size of a plan or report that carries no model."""

CHUNK_COUNT = 1024
"""A relay forwards a tensor in this many equal chunks, each once it has arrived."""

TRAINING = np.dtype([("satellite", "<i4"), ("start_s", "<f8"), ("end_s", "<f8")])
"""The interval in which a satellite trains and draws compute_w."""

TRANSFER = np.dtype(
    [("source", "<i4"), ("target", "<i4"), ("class_index", "<i4"), ("tile_count", "<i4")]
)
"""Tiles of one class on one route. A ground source restores tiles that the target has lost."""

OPEN_TRANSFER = np.dtype(
    [
        *TRANSFER.descr,
        ("id", "<i8"),
        ("settled_tile_count", "<i8"),  # leading tiles that were handed off or released
        ("reserved_count", "<i8"),  # leading fragments that have a route
        ("expiry_s", "<f8"),
    ]
)
"""A transfer that is open between two epochs."""

STREAM_RANGE = np.dtype([("id", "<i8"), ("offset", "<i8"), ("first", "<i8"), ("stop", "<i8")])
"""Tile ids [first, stop) of the transfer id, which has offset tiles before them."""

SHIPMENT = np.dtype([("transfer", "<i4"), ("first", "<i8"), ("stop", "<i8")])
"""Tile ids [first, stop) of one transfer."""

FRAGMENT_COUNT = 2**16
"""A tile travels in this many equal fragments. A relay forwards each once it has arrived."""

SPAN = np.dtype(
    [
        ("transfer_id", "<i8"),
        ("first", "<i8"),
        ("stop", "<i8"),
        ("first_arrival_s", "<f8"),  # at the target
        ("last_arrival_s", "<f8"),
        ("expiry_s", "<f8"),  # a partial tile is discarded if no span follows by then
    ]
)
"""The fragments [first, stop) of a transfer that one row of Schedule.transfers carries."""

DISPATCH = np.dtype(
    [("transfer", "<i4"), ("transfer_id", "<i8"), ("first", "<i8"), ("stop", "<i8")]
)
"""In a plan message: the fragment addresses that a source sends on the hops of a row."""

RECEIPT_REQUEST = np.dtype([("transfer_id", "<i8"), ("first", "<i8"), ("stop", "<i8")])
"""In a plan message: an open transfer, settled before fragment first and due before stop."""

MAX_RECEIPT_COUNT = 2
"""Ranges that a report confirms per transfer. It bounds the report's size."""

OWNED_RANGE = np.dtype([("satellite", "<i4"), ("first", "<i8"), ("stop", "<i8")])
"""Tile ids [first, stop) of one owner."""

CONTRIBUTION = np.dtype([("satellite", "<i4"), ("sample_count", "<i4"), ("checksum", "<u8")])
"""One satellite's term in a committed update, with the linear checksum of that term."""

PLAN_NODE = np.dtype(
    [
        ("satellite", "<i4"),
        ("subtree_size", "<i4"),
        ("is_collected", "?"),
        ("level_wh", "<f8"),
        ("training_start_s", "<f8"),
        ("training_end_s", "<f8"),
    ]
)
"""A satellite's row in a plan message. Rows are in preorder of the BROADCAST forest."""
