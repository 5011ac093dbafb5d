"""The files that a host's processes share."""
