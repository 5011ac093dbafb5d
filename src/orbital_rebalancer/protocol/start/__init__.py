"""Decides how a host starts or resumes a run."""
