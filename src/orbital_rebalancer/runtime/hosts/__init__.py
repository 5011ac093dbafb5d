"""The launchers: their addresses, messages, health and election."""
