# Tuning the baselines

In progress.
