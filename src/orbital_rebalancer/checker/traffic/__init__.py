"""Verifies each message against the links, and each update against its trainers (P3)."""
