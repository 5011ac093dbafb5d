"""The processes of one host, and their supervision."""
