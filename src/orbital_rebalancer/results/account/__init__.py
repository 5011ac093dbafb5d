"""The one account of a run's time, energy, tiles and rounds.

The summary, the exported tables and the report take their numbers from it, so that they add up.
"""
