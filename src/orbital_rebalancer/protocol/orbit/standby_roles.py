"""A fork's two standby roles. They move between satellites, but are never copied.

A role that a satellite may still use is not given to another one, so failures cannot multiply the
forks that the ground can commit. The exception is a leader to which a majority of the fleet has
reported: no other fork can have one in that epoch.

benchmarks/lease_model/roles.py checks these rules.
"""

from typing import NamedTuple

import msgspec

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.records.lease_rules import STANDBY_COUNT


class Appointment(NamedTuple):
    first_epoch: int
    last_epoch: int
    """Of the plans that the standby was sent."""


class StandbyRoles(msgspec.Struct):
    """It passes from a leader to its successor."""

    appointed: dict[int, Appointment] = {}
    dismissed: dict[int, Appointment] = {}
    """Both are by satellite. A dismissed one has not resigned yet, and may have taken over."""
    succession: bytes = b""
    """The digest of a Succession. Another fork may hold the roles until that is committed."""
    has_majority: bool | msgspec.UnsetType = msgspec.UNSET
    """Set once a majority of the fleet has reported in one epoch after succession."""

    @property
    def awaits_commit(self) -> bool:
        """Whether a renewal could free a role."""
        return bool(self.succession or self.dismissed)

    def select_standbys(self, candidates: tuple[int, ...], suspects: BoolArray) -> tuple[int, ...]:
        """Return the candidates that have a role, and the first others that find a vacant one.

        A leader that may not recruit keeps its standbys, even if the planner prefers others.
        """
        if self.succession and not self.has_majority and candidates:
            return tuple(node for node in self.appointed if not suspects[node])
        vacancy_count = STANDBY_COUNT - len(self.appointed) - len(self.dismissed)
        others = [node for node in candidates if node not in self.appointed | self.dismissed]
        recruits = others[: max(vacancy_count, 0)]
        return tuple(node for node in candidates if node in self.appointed or node in recruits)

    def get_first_epoch(self, standby: int, epoch: int) -> int:
        """Return the epoch that names the appointment of standby, which is epoch for a new one."""
        return self.appointed[standby].first_epoch if standby in self.appointed else epoch

    def appoint_standby(self, standby: int, epoch: int) -> None:
        self.appointed[standby] = Appointment(self.get_first_epoch(standby, epoch), epoch)

    def dismiss_standby(self, standby: int) -> None:
        if standby in self.appointed:
            self.dismissed[standby] = self.appointed.pop(standby)

    def accept_resignation(self, standby: int, first_epoch: int) -> None:
        if standby in self.dismissed and self.dismissed[standby].first_epoch == first_epoch:
            del self.dismissed[standby]

    def begin_succession(self, digest: bytes) -> None:
        self.succession, self.has_majority = digest, msgspec.UNSET

    def reclaim_roles(self, reported: BoolArray) -> None:
        """If a majority of reported[N] is set, free the roles of the satellites outside it."""
        if 2 * reported.sum() > len(reported):
            self.dismissed = {node: item for node, item in self.dismissed.items() if reported[node]}
            self.has_majority = bool(self.succession) or msgspec.UNSET

    def release_roles(self, delivered_epoch: int, uncommitted: set[bytes]) -> None:
        """The ground has committed this fork up to delivered_epoch, which ends earlier branches."""
        self.dismissed = {
            node: item for node, item in self.dismissed.items() if item.last_epoch > delivered_epoch
        }
        if self.succession not in uncommitted:
            self.succession = b""
