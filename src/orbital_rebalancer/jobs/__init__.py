"""The snapshot of a job: its parsed inputs, its weights and the user's code, stored once.

Invariant: after the first start, no process of a run parses an original input or module.
"""
