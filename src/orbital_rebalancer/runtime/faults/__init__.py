"""Applies the scheduled faults to real processes and directories."""
