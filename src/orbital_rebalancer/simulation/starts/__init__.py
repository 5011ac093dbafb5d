"""Simulates the commands that start, resume and finish a run, on in-memory hosts and etcd."""
