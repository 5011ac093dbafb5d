"""The coordinator's state machine and its parts."""
