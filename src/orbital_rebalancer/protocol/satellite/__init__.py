"""The satellite's state machine and its parts."""
