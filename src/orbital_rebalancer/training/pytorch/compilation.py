"""Runs a module that torch.compile has wrapped as the module itself."""

import sys

import torch


def disable_compilation() -> None:
    """Call this after a factory has returned, and before the first pass of its module.

    The compiler's thread pool does not survive a fork, every worker would compile again, and
    compiled code ignores the hooks that an algorithm adds later (journal/bugs/torch-compile.md).
    """
    if "torch._dynamo" in sys.modules:  # torch.compile imports it, which takes seconds.
        torch.compiler.set_stance("force_eager")
