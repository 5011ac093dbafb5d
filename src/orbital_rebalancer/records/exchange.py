"""The records of FedBuff. In a *session*, one satellite talks directly to the ground stations.

A session is one BROADCAST hop, which carries the plan and a slice of a model, and one REDUCE hop,
which carries the report and an update, or a slice of one. Neither has has_model set. A training
starts when the last slice of its model has arrived, and may end after its epoch. An update is named
by the epoch of that slice.
"""

from typing import Literal

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import Ranges, RecordArray
from orbital_rebalancer.records.arrays import TRAINING

SESSION = np.dtype(
    [
        ("satellite", "<i4"),
        ("base_epoch", "<i8"),  # whose broadcast the slice is of, or 0 without a slice
        ("first_byte", "<i8"),
        ("stop_byte", "<i8"),
        ("update_epoch", "<i8"),  # of the update to return, or 0
        ("pass_end_s", "<f8"),  # if a training starts, the end of this pass
    ]
)

CLIENT = np.dtype(
    [
        ("base_epoch", "<i8"),  # of the unfinished uplink, or 0
        ("base_version", "<i8"),
        ("byte_count", "<i8"),  # the leading bytes of it that the satellite has confirmed
        ("update_epoch", "<i8"),  # of the update that has not been collected, or 0
        ("update_version", "<i8"),  # the version that its training started from
        ("start_s", "<f8"),  # of the last training
        ("end_s", "<f8"),
        ("last_epoch", "<i8"),  # the epoch in which it has ended, or 0 while it lasts
        ("pass_end_s", "<f8"),  # of the pass in which it has begun
        ("overdue_epoch", "<i8"),  # of the update that its session requested without a report, or 0
        ("overdue_version", "<i8"),
        ("overdue_last_epoch", "<i8"),  # like update_version and last_epoch, for that update
        ("session_s", "<f8"),  # the commit of the last session
        ("plan_s", "<f8"),  # the commit of the last plan that was sent to it, of any kind
        ("report_s", "<f8"),  # when its last report that has arrived measured its links
    ]
)
"""What the ground knows of one satellite."""

REACH_S = 86_400.0
"""A step does not wait for a satellite without a session this long ago or a pass this far ahead."""

DiscardReason = Literal["owner", "buffer", "lost"]
"""A tile has changed owner, a tile is in the buffer already, or the update's file is lost."""


class Exchange(msgspec.Struct, frozen=True, kw_only=True):
    """The part of a Schedule that only FedBuff has."""

    sessions: RecordArray
    """SESSION rows."""
    next_transfer_s: float = 0.0
    """No later epoch moves or restores tiles before this time."""
    step_size: int = 0
    """The updates of a step: training.buffer_size, unless fewer satellites can send one.

    In a plan of format 8 it is 0, which stands for training.buffer_size.
    """
    update_slices: tuple[tuple[int, int, int | None], ...] = ()
    """(satellite, first_byte, stop_byte) of each requested update that is not sent whole.

    stop_byte is None in an update's last slice.
    """
    move_energy_wh: float = 0.0
    """What this epoch's moves cost."""

    def get_update_bounds(self, satellite: int) -> tuple[int, int | None]:
        """Return the first_byte and stop_byte of the update that satellite is to send."""
        return next((row[1:] for row in self.update_slices if row[0] == satellite), (0, None))

    def list_completed_updates(self) -> list[tuple[int, int]]:
        """Return the satellite and the epoch of each update that is requested up to its end."""
        rows = self.sessions[["satellite", "update_epoch"]].tolist()
        return [row for row in rows if row[1] and self.get_update_bounds(row[0])[1] is None]


class BufferedUpdate(msgspec.Struct, frozen=True, kw_only=True):
    """An update that has reached the ground."""

    satellite: int
    epoch: int
    base_version: int
    checksum: int
    ranges: Ranges
    """The tiles that it was trained on."""
    file: str = ""
    """The tensor file that holds it, if it is still in the buffer after its commit."""

    @property
    def key(self) -> tuple[int, int]:
        return self.satellite, self.epoch


class ExchangeOutcome(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The part of a Commit that only FedBuff has. Its fields apply in this order."""

    confirmed: tuple[int, ...] = ()
    """The satellites that have stored their slices, and all earlier bytes of that broadcast."""
    broadcast_file: str = ""
    """The tensor file of this epoch's broadcast, if a later epoch must continue its uplink."""
    arrivals: tuple[BufferedUpdate, ...] = ()
    """In the order of their arrival. They join the end of the buffer."""
    discards: tuple[tuple[int, int, DiscardReason], ...] = ()
    """(satellite, epoch, reason) of each update that leaves the buffer unused."""
    applied: tuple[tuple[int, int, int, float], ...] = ()
    """(satellite, epoch, staleness, weight) of each update in the server's step, if any."""
    slice_files: tuple[tuple[int, str], ...] = ()
    """(satellite, tensor file) of each slice that has arrived and does not end its update."""


class PartialUpdate(msgspec.Struct, frozen=True):
    """The leading slices of an update, which have reached the ground."""

    epoch: int
    byte_count: int = 0
    files: tuple[str, ...] = ()


class ExchangeState(msgspec.Struct, frozen=True, kw_only=True):
    """What replaying the log's exchanges gives."""

    clients: RecordArray
    """One CLIENT row per satellite."""
    buffer: tuple[BufferedUpdate, ...] = ()
    broadcast_files: dict[int, str] = {}
    """By the base_epoch of each unfinished uplink."""
    next_transfer_s: float = 0.0
    move_energy_wh: float = 0.0
    """What all moves have cost."""
    partial_updates: dict[int, PartialUpdate] = {}
    """By satellite."""
    link_factors: dict[tuple[int, int], tuple[float, float]] = {}
    """By satellite and station, the last rate over the planned one if that was less, and its time.

    It is 0 for a failed link. Equal nodes stand for the slowest link that a station has last used.
    """

    @staticmethod
    def build_empty(satellite_count: int) -> "ExchangeState":
        clients = np.zeros(satellite_count, CLIENT)
        clients["session_s"] = clients["report_s"] = -np.inf
        return ExchangeState(clients=clients)

    def list_files(self) -> list[str]:
        """Return the tensor files that later epochs need."""
        slices = (name for update in self.partial_updates.values() for name in update.files)
        return [*self.broadcast_files.values(), *(update.file for update in self.buffer), *slices]

    def get_partial_update(self, satellite: int, epoch: int) -> PartialUpdate:
        """Return what has arrived of satellite's update from epoch."""
        update = self.partial_updates.get(satellite)
        return update if update and update.epoch == epoch else PartialUpdate(epoch)

    def get_update(self, satellite: int, epoch: int) -> tuple[int, int]:
        """Return the base_version and last_epoch of satellite's uncollected update from epoch."""
        client = self.clients[satellite]
        if epoch == client["overdue_epoch"]:
            return int(client["overdue_version"]), int(client["overdue_last_epoch"])
        return int(client["update_version"]), int(client["last_epoch"])

    def select_trainings(self) -> RecordArray:
        """Return the TRAINING rows that are charged, and have not ended."""
        clients = self.clients
        satellites = np.flatnonzero((clients["end_s"] > 0) & (clients["last_epoch"] == 0))
        rows = np.zeros(len(satellites), TRAINING)
        rows["satellite"] = satellites
        rows["start_s"], rows["end_s"] = (
            clients["start_s"][satellites],
            clients["end_s"][satellites],
        )
        return rows
