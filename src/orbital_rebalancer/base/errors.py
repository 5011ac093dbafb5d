"""Errors that map to the command's exit status."""


class InputError(ValueError):
    """Bad input (exit status 2). The message names the file, row or key."""


class InfeasibleError(RuntimeError):
    """The job cannot make progress (exit status 3). The message gives the reason."""
