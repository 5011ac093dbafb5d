"""Client algorithms and server optimizers. registry.py pairs them under their names."""
