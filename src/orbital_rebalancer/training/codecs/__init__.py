"""The bytes of broadcasts, updates and checkpoints."""
