"""Connections, polling and credentials."""
