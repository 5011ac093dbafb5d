"""Copies the log, tensors, inputs and histories between hosts."""
