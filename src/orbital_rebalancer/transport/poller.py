"""Readiness callbacks for sockets."""

import select
from collections.abc import Callable
from typing import Protocol

_FAILURE_EVENTS = select.EPOLLERR | select.EPOLLHUP


class Poller(Protocol):
    """The part of an asyncio event loop that connections use. A callback may be spurious."""

    def add_reader(self, descriptor: int, callback: Callable[[], object], /) -> None:
        """Call callback whenever descriptor is readable or has failed."""

    def add_writer(self, descriptor: int, callback: Callable[[], object], /) -> None:
        """Call callback whenever descriptor is writable or has failed."""

    def remove_reader(self, descriptor: int, /) -> object:
        """Undo add_reader, if it was called."""

    def remove_writer(self, descriptor: int, /) -> object:
        """Undo add_writer, if it was called."""


class EpollPoller:
    """A satellite's Poller. An asyncio loop would cost each process over 1 MiB of copied pages."""

    def __init__(self, on_transition: Callable[[bool], None] = lambda is_awake: None) -> None:
        """on_transition is called with False before each wait, and with True after it."""
        self._on_transition = on_transition
        self._epoll = select.epoll()
        self._callbacks: dict[tuple[int, int], Callable[[], object]] = {}
        self._masks: dict[int, int] = {}

    def add_reader(self, descriptor: int, callback: Callable[[], object]) -> None:
        self._set_callback(descriptor, select.EPOLLIN, callback)

    def add_writer(self, descriptor: int, callback: Callable[[], object]) -> None:
        self._set_callback(descriptor, select.EPOLLOUT, callback)

    def remove_reader(self, descriptor: int) -> None:
        self._set_callback(descriptor, select.EPOLLIN, None)

    def remove_writer(self, descriptor: int) -> None:
        if (descriptor, select.EPOLLOUT) in self._callbacks:
            self._set_callback(descriptor, select.EPOLLOUT, None)

    def _set_callback(
        self, descriptor: int, event: int, callback: Callable[[], object] | None
    ) -> None:
        previous_mask = self._masks.get(descriptor, 0)
        if callback is None:
            self._callbacks.pop((descriptor, event), None)
            mask = previous_mask & ~event
        else:
            self._callbacks[descriptor, event] = callback
            mask = previous_mask | event
        self._masks[descriptor] = mask
        if mask == previous_mask:
            return
        if not previous_mask:
            self._epoll.register(descriptor, mask)
        elif mask:
            self._epoll.modify(descriptor, mask)
        else:
            self._epoll.unregister(descriptor)

    def dispatch_events(self, timeout_s: float | None) -> None:
        """Wait up to timeout_s for a ready descriptor, and call the callbacks of all that are."""
        self._on_transition(False)
        ready = self._epoll.poll(timeout_s, len(self._masks))
        self._on_transition(True)
        for descriptor, mask in ready:
            for event in (select.EPOLLIN, select.EPOLLOUT):
                if mask & (event | _FAILURE_EVENTS) and (descriptor, event) in self._callbacks:
                    self._callbacks[descriptor, event]()

    def close(self) -> None:
        """Close the epoll descriptor."""
        self._epoll.close()
