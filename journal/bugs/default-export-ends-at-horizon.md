# A run on the default export of its contacts differed

**Found by** the independent test of the clients. With a horizon of 60 s, FedBuff took 20 steps on the computed contacts and none on their export.

**Cause.** The export cut every contact at the horizon, but planners look further, for example for the end of a pass.

**Fix.** Without `--until-s`, the export ends two orbits after the horizon, like the model of the batteries, or at the export's limit if that is sooner. The file is larger by those two orbits.

**Not traced.** The same test saw a job led from orbit differ by microseconds on a long export, and once give another model.

**Test.** `tests/cli/test_contact_export.py`.
