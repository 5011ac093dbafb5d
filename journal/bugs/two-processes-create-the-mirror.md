# Two processes created host 0's mirror at once

## Problem

On an overloaded machine, the first `launch` of a test of three hosts exited 3 with `cannot write the commit log ... Check the
free disk space`. The disk had 37 GB free. The directory had `.commit-log.sqlite.partial` and no mirror.

The coordinator and the log monitor both call `copy_log` when a job begins. Each found no mirror, deleted the partial file and the
mirror's path, and wrote the same partial file. One saw the other's WAL and took it for a failed checkpoint. In another order,
one could delete a mirror that the other had just renamed and opened, and whose later entries would then reach no file. That order
was not observed. The test passed when it was repeated, so only the files of the failed attempt showed the cause.

## Options

- Lock the run directory. Every transaction of `SqliteLog` already takes that lock through its own descriptor, so the copy would block itself.
- Give each process its own partial file, and link it to the mirror's path. The deletion of an old WAL at that path would still race.
- Create the mirror under a lock file, and test for the mirror again once the lock is held. Chosen. The lock file is deleted as soon as
  the mirror exists, because nobody needs it then.
