# A test stopped a host before its run had started

**Found by** one CI run under load. `test_refused_finish_leaves_every_host_able_to_start` got "the run had not started yet", and the host's directory held only `run.lock`.

**Cause.** The test took more than three child processes as the sign of a started job. A launcher also has workers while it prepares one. The product's refusal was right.

**Fix.** The test first waits until each host has a history file. Its assertions are unchanged.

**Failed attempt.** Waiting for a satellite's open store hung, because no store is open while the third host is absent.
