"""Starts, limits and monitors child processes."""
