# `resume` and hosts do not compare the data files that a plug-in opens

**Found by** a review of the comparison of modules. A policy reads its floor from `floor.json`. After an edit from 5 to 50, `resume` continues without an error.

**Promise.** The docs promise to compare inputs, which are the files that scenario keys name, and modules. Only a grid promises to compare opened files.
Weights that a model's factory loads are compared by their signatures. docs/cli.md now states the limit.

**Why it is open.** No fix was implemented. A run that hits a plug-in's warm cache opens it read-only and never writes it, exactly as it opens a file of settings.
Another run may then extend that cache, and each host has its own. No rule on the run's file accesses can refuse the one and accept the other.
For a grid a false alarm costs a repetition, but here it would block a valid run. An exact fix needs the plug-in to declare its inputs, which is a new feature.

**Failed attempt.** Comparing only the files that the job read and never wrote. The grid's recorder was tried on a plug-in with a file of settings and a warm cache.
It reported both as read and never written, so this rule would refuse an unchanged job.

**Test.** `test_resume_refuses_an_edited_data_file` in `tests/known_issues/test_user_code.py` is an expected failure.
