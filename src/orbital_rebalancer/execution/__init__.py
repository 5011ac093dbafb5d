"""The job and the effect executors that the cluster and the simulator share."""
