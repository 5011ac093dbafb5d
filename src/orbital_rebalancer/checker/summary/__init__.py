"""Verifies summary.json."""
