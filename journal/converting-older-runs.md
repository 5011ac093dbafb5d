# Converting an older run once

## Problem
Every `resume` read a run's original inputs again, so each corrected reader had to keep its old mistakes behind one of six flags.
The launcher had further branches for job id aliases, legacy model layouts and the format of the log that an empty host had joined.
Three of the seven formats (4 to 6) had never been released, but had fixtures and rules in the checker. No fixture had several hosts:
the tests imitated release 0.3.0 by patching `FORMAT_VERSION` and the reader flags of the current code.

Format 8 then changed the inputs, the keys in etcd, the limits and the energy meter all at once.

## Decision
1. **Record first.** The real releases (`git archive` of 4d6373f, 7402c9d, 64ebc22 and 0ed03b7) wrote fixtures before any redesign
   landed: three hosts with a dump of etcd (0.35 to 0.60 MB a release), and for format 7 a PyTorch model, a policy module, open leases
   under a budget, and disk faults.
2. **Reading converts in memory,** in `records/upgrade.py`, `scenario/stored.py` and `compat/reading/`. The first two stay outside
   `compat/`, because the checker may import only the record and scenario schemas.
3. **Continuing converts the directory once,** in `compat/conversion/`, which lies above `runs/` and is called by the commands. Every
   step can be repeated, and `format_version` in `run.json` changes last.
4. **One `reader_version`** replaces the flags. Among the released formats, four of the six were always equal.

## Options
| Question | Chosen | Rejected, and why |
|---|---|---|
| Rewrite the log in format 8? | No. Old entries keep their bytes. | The next entry and the satellites' journals hold each entry's hash, on hosts that may be absent. |
| Convert in read-only commands? | No. | Published runs lie in read-only directories, and the old release could not open them again. |
| Convert a finished run on any `resume`? | Only if it has work. | The conversion needs the originals, which a finished run did not. |
| Pass `reader_version` as an argument? | No, it is one context variable, and the manifest keeps its value. | 21 files import the selection, most of them far below any function that knows the run. The contact rows and the model layout also depend on it in every later start. |
| Write a position and a `Limits` entry? | No. A log without limits takes them from `scenario.toml`, and a directory with journals counts as begun. | Any append needs a term, and must wait for the start decision (below). |
| Skip the inputs if `inputs/` exists after a crash? | No, all steps are repeated. | It would add a state in which the snapshot exists and `scenario.toml` is old. |

### Where the old debits are charged
Formats up to 7 recorded the debits of bundles only in the history. Once the log has any `Charge`, the meter and the summary read only
the log. The fixture with a budget showed the loss at once: `energy_wh` *fell* from 23.867 to 23.846 Wh after `resume`.

The first plan was to append the charge during the conversion. It was dropped unbuilt, for two reasons. A copied directory would
have appended to its original's log, because only the start decision forks it. And on a finished log the entry would have followed
`Finish`. So the entry is appended just before a host joins (`runs/older_charge.py`), and the validation of a new budget adds it in memory.

- One entry for each satellite would have left a partial charge after a crash. All hosts now use one key, and each entry is the union
  of its predecessor and the host's own loads.
- Appending at the index of the last decision, as `Limits` does, could lose to a running leader forever. The host acquires a term first.

## What the fixtures missed
A script ran the real releases on random scenarios, stopped them by SIGKILL, SIGINT or the horizon, and continued them with this code.

| Hosts | Runs | Result |
|---|---|---|
| One | 67: 3 of format 1, 5 of format 2, 32 of format 3, 27 of format 7 | 65 reached their target and passed `check`. One had ended at its budget with wiped tiles, and stayed incomplete. One was refused, because its release had deleted the old disk of a later `stale_disk` fault. |
| Three, some with a late host or a kill during the conversion | 40 | 33 passed. One repeated `launch` of format 1 was refused, because defaults have changed since. The other six were two bugs. |

Both bugs needed `resume --finish`, which no test of an older run with a lease had used:

1. **A correct summary failed `check`** (4 runs). A job that ends without joining has no `Charge`, so the summary took 0.0036 Wh of bundles
   from the history, while the checker expected none. Both now use the history for an older log without any `Charge`. A run that was killed
   between its `Finish` and its summary had the same bug.
2. **A host waited to be enrolled** (2 runs). Another host had already moved the log, and this one's satellites had no journal yet, so it
   looked empty. It now takes the `run_id` from the log that the name points to, if that log is older and has its job id.

The six scenarios pass since the fixes. Reading the old bug files found a third case. Hosts that were upgraded while they waited for host 0 kept a job id that no empty host
computes. Such a directory holds only what its inputs give, so it is now written again as for a new job.

## Opening a run whole
The summaries and all seven tables of `open_run` were compared between release 0.4.0 and this code, on 26 stored runs, before the start
was redesigned. They differed only in the `format_version` of a stopped run's derived summary, and in `eligible_count` (6 runs), which was corrected.

## Wrong guesses
- The flags for formats 6 and 7 seemed to imply those of format 3 in every test. One test of a `miniswhite` TIFF failed: only format 5 had
  misread it, since 0.3.0 did not invert such images at all.
- A test of the budget first raised it from 25 to 40 Wh, and then to 28 Wh, and expected the job to stop again. The planner had spread the
  25 Wh so well that one more round of 1.6 Wh reached the target.
- An interrupted extension was first tested with a summary beside the new `scenario.toml`. No release leaves that state, since all remove
  the summary first.
