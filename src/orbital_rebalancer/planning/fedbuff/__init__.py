"""Plans the epochs of FedBuff."""
