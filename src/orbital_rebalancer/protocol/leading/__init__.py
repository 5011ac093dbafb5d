"""What a leader does in an epoch, on the ground or in orbit."""
