# Fetching a model changed a finished run

**Found by** the independent test of the fixes, in two forms of [the fetch](late-host-0-lacks-models.md).

- `tensors/` lacked a version that `models/` had. `resume` on host 0 alone reopened the job, and left it stopped.
- A real fetch added 30 to 90 s of restoration to a mission that had lost no tile.

**Cause.** The test for missing models ignored `models/`. And every `Continuation` made the leader poll all satellites.

**Fix** (`runs/resume.py`). A version with an intact copy in `models/` is restored locally. A job that is reopened only for a fetch
gets `Continuation.polls_satellites = false`, so its leader copies the files and finishes without an epoch.

**Cost.** One more field in format 4. Tiles that another host has lost since the end need a second `resume`.

**Test.** `test_restoring_models_leaves_the_summary_unchanged` in `tests/end_to_end/host_resume/test_host_consent.py`.
