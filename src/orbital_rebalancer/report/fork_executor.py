"""An executor without threads, so that its process can safely fork again."""

import multiprocessing
import traceback
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from multiprocessing.connection import Connection
from typing import Any


def _send_outcome(call: Callable[[], Any], sender: Connection) -> None:
    try:
        sender.send((call(), None))
    except Exception as error:
        error.add_note(traceback.format_exc())
        sender.send((None, error))


class _ForkedCall(Future[Any]):
    """Only result() and collect_outcome() complete this future."""

    def __init__(self, call: Callable[[], Any]) -> None:
        super().__init__()
        context = multiprocessing.get_context("fork")
        self._receiver, sender = context.Pipe(duplex=False)
        self._process = context.Process(target=_send_outcome, args=(call, sender))
        with sender:
            self._process.start()

    def collect_outcome(self) -> None:
        """Wait for the process, and store its result or exception."""
        if self.done():
            return
        try:
            value, error = self._receiver.recv()
        except EOFError:
            value, error = None, RuntimeError("a report worker exited without a result")
        self._receiver.close()
        self._process.join()
        if error is None:
            self.set_result(value)
        else:
            self.set_exception(error)

    def result(self, timeout: float | None = None) -> Any:
        self.collect_outcome()
        return super().result()


class ForkExecutor(Executor):
    """Forks one process per call."""

    def __init__(self) -> None:
        self._calls: list[_ForkedCall] = []

    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        self._calls.append(_ForkedCall(partial(function, *args, **kwargs)))
        return self._calls[-1]

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        for call in self._calls:
            call.collect_outcome()
