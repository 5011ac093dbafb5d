"""Verifies the commit log, its leaders and its models (P2)."""
