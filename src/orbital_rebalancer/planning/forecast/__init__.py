"""Rolls a decision forward without training, and explains the result."""
