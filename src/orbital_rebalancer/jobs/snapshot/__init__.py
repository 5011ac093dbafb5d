"""The immutable copy of a job's inputs and of the user's code, in the run's inputs/."""
