"""Grids of runs, calibration, and the worker that executes their tasks."""
