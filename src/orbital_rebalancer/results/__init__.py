"""Reads a run's log into its summary, tables, status and verdict."""
