"""Verifies the batteries, and what each action was charged (P4)."""
