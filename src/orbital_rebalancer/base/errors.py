"""Errors that map to the command's exit status."""

from collections.abc import Iterator
from contextlib import contextmanager


class InputError(ValueError):
    """Invalid input (exit status 2). The message names the file, row or key."""


class UserCodeError(InputError):
    """The user's code raised or exited. In a grid, this fails only the runs that call it."""


class UnusableFileError(InputError):
    """An input file does not fit the scenario. In a grid, this is never an infeasible setting."""


class ResourceError(InputError):
    """The machine refused, as with a full disk. This says nothing about the scenario."""


class InfeasibleError(RuntimeError):
    """The job cannot make progress (exit status 3). The message gives the reason."""


@contextmanager
def translate_file_errors() -> Iterator[None]:
    """Raise InputError for a refusal of the operating system, such as a full disk or memory."""
    try:
        yield
    except OSError as error:
        subject = "" if error.filename is None else f"{error.filename}: "
        raise ResourceError(f"{subject}{error.strerror or error}.") from error
    except MemoryError as error:
        raise ResourceError(
            f"out of memory: {str(error) or 'an allocation failed'}. Lower data.tile_size or the "
            "size of the fleet or model, or raise `ulimit -v`."
        ) from error


class DivergenceError(InfeasibleError):
    """Training produced values that cannot be aggregated."""


class LimitsChangedError(RuntimeError):
    """The log has other stopping limits than this host's processes, which must start again."""


class ViolationError(RuntimeError):
    """A promise is known to be violated (exit status 1). The message names it."""
