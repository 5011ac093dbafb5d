"""Chooses the leading satellites, and routes and prices their leases."""
