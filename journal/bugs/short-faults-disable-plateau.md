# Recurring short faults disabled the plateau test

**Found by** the independent test of the clients.

**Symptom.** With a pause of 3 s every 150 s, a run whose accuracy was flat from round 100 trained 1,014 rounds, to its horizon.

**Cause.** One round without a fifth of a class discarded the whole window. In a small or skewed fleet, one satellite holds that share.

**Fix.** Such rounds and their versions are skipped. The window restarts only after more than 10 in a row, or more than one for every four other rounds.
That run now stops after 206 rounds at 0.752. Its later accuracies were 0.750 to 0.758.

**Rejected.** Never restarting: the recovery after a long outage lowers the mean of the second half, and so resembles a plateau.

**Cost.** A run with short faults can stop sooner than before. Longer or more frequent outages still postpone the test for as long as they recur.

**Test.** `test_rounds_of_short_outages_are_skipped` in `tests/training/test_plateau.py`.
