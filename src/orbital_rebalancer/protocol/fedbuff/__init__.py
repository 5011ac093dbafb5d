"""FedBuff on the ground and on a satellite. records/exchange.py defines its terms."""
