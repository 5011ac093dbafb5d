"""Why the planner requested the tiles that an epoch moves."""

import msgspec


class MoveReason(msgspec.Struct, frozen=True, kw_only=True):
    """The predictions behind one demand of the policy `planned`, made at time_s."""

    time_s: float
    floor_count: int
    """Tiles of every class that each receiver is raised to."""
    receiver_count: int
    tile_count: int
    """Tiles that were still to move."""
    unmoved_algorithm: str
    unmoved_remaining_s: float
    """Mission time to the target if nothing more moves."""
    algorithm: str
    """The algorithm that is best once the tiles have arrived."""
    gain_s: float
    """Mission time that the tiles save."""
    cost_s: float
    """Mission time that their link time and energy are priced at."""
    energy_wh: float
    delivery_s: float
    """Time until the last tile arrives."""
    delays_training: bool = False
    """Set only in logs of format version 2, where a first round could wait for the tiles."""

    def format_sentence(self) -> str:
        return (
            f"Raising {self.receiver_count:,} satellites to {self.floor_count:,} tiles of every "
            f"class, to train with {self.algorithm}, was predicted to save {self.gain_s:,.1f} of "
            f"the remaining {self.unmoved_remaining_s:,.1f} s."
        )
