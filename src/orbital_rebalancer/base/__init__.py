"""Errors, array types, ranges, files, memory and processes."""
