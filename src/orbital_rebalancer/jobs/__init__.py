"""A job before it runs: its inputs, identity, snapshot and estimates."""
