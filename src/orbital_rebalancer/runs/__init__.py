"""Starts, resumes and finishes a run."""
