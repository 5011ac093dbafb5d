"""Executes the state machines on real processes, sockets and files."""
