"""Launcher, processes, election and fault injection."""
