"""Reads the recorded events, and replays them against the log."""
