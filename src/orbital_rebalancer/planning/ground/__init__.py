"""Plans a job that sends tiles to the ground, and trains only there."""
