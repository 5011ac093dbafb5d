"""Code that only serves the runs of earlier releases."""
