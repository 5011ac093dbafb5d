"""Converts a stopped run of an earlier format once, before it continues."""
