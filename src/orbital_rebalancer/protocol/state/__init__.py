"""The committed state: owners, open transfers and retained copies."""
