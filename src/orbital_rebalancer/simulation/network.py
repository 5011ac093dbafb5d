"""Pending deliveries, in channels that keep their order but overtake each other freely."""

from collections import deque
from collections.abc import Callable, Hashable
from random import Random

Delivery = Callable[[], None]


class Network:
    """A channel has a random speed for as long as it is busy, so some fall far behind."""

    def __init__(self, rng: Random) -> None:
        self._rng = rng
        self._channels: dict[Hashable, deque[Delivery]] = {}
        self._speeds: dict[Hashable, float] = {}

    def post(self, channel: Hashable, delivery: Delivery) -> None:
        """Queue delivery behind the earlier ones of channel."""
        if channel not in self._channels:
            self._channels[channel] = deque()
            self._speeds[channel] = self._rng.choice([0.01, 1.0, 1.0, 1.0])
        self._channels[channel].append(delivery)

    def list_channels(self) -> list[Hashable]:
        """Return the channels that have pending deliveries."""
        return list(self._channels)

    def drop_tail(self, channel: Hashable, keeps_prefix: bool) -> None:
        """Lose the pending deliveries of channel, or a random number of the last ones."""
        queue = self._channels.pop(channel, deque())
        for _ in range(self._rng.randint(0, len(queue)) if keeps_prefix else 0):
            self.post(channel, queue.popleft())

    def deliver_next(self, is_blocked: Callable[[Hashable], bool]) -> bool:
        """Make one delivery, and return whether there was one."""
        channels = [channel for channel in self._channels if not is_blocked(channel)]
        if not channels:
            return False
        channel = self._rng.choices(channels, [self._speeds[key] for key in channels])[0]
        delivery = self._channels[channel].popleft()
        if not self._channels[channel]:
            del self._channels[channel]
        delivery()
        return True
