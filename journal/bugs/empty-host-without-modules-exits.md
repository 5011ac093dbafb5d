# An empty host without the user's modules did not wait

## Problem

A job on three hosts, with a custom policy, had finished while host 2 was down. Host 2 was replaced, and its `launch` started
together with `resume` on the others. The replacement had only the scenario file, which the manual says is enough. It exited 2
with `No module named 'pol'`, and the others finished again with 400 unverified tiles.

No other host was serving the inputs yet. The replacement then waited only if `validate_files` missed a file, and that function
knows nothing of modules.

## Options

- Always wait for another host. Empty hosts that start a new job under a used name would then get their error only after
  `cluster.stall_timeout_s`, 300 s by default. Not built.
- Test whether the named modules can be found. That misses a module or an unlisted file that they load. Not built.
- Build the job from the originals in a worker, and wait if that fails. Chosen. The job is built twice only when an empty
  host finds a begun job and no running host.

Originals that were edited but still give a job are refused at once, as before. A second `launch` then fetches the stored ones.
