"""Verifies that no tile is lost or has two owners (P1)."""
