"""Presents an unconverted run to the read-only commands, without changing it."""
