# A refused horizon was attributed to an unchanged file

**Found by** the independent test of the clients.

**Symptom.** `resume` with a horizon after a satellite's decay said that the contacts from the orbit file differ.

**Cause.** A world skips the satellites that SGP4 cannot propagate to its horizon, and any other world was reported as a changed input.

**Fix.** The error names those satellites and the horizon. The refusal stays, since a satellite without an orbit would still own tiles.

**Cost.** The refusal builds one more world.

**Test.** `tests/runs/test_resume_refusals.py`.
