# What identifies a run

## Problem
One hash, of the non-default settings, the input files and the version string, served three purposes. For
cached results it was too weak: a new default, planner or imported module returned old numbers. For
`resume` it was too strict and could not name a file.

## Three identities
| Purpose | Covers |
|---|---|
| A grid's cached result | Every setting, inputs, the user's modules and libraries, this package and its numeric libraries |
| Hosts that accept each other | The same, without `[cluster]` and the user's library versions |
| `resume` | Settings, inputs and the user's modules, each by name. Not this package, so that an upgrade can fix a stopped run. |

After an upgrade, `resume` also recomputes the batteries and contacts and compares them with the stored
ones, because logged plans refer to contacts by row. The first version of that comparison refused a later
horizon: eclipses are computed only up to the horizon.

## Choices
- **Text is hashed without blank lines and line endings, and modules as syntax trees.** Hashing what the
  readers return would forgive more, but it changes with the readers and cannot name one of two edited files.
- **Imports are followed statically**, so a fingerprint executes nothing. That misses dynamic imports and
  data files, so an audit hook also records what a cell opens. Its first version wrote to an inherited
  descriptor, which satellites close, and every run had unscheduled faults; it now opens its log by name.
- **Old runs are converted as they are read.** Rewriting the log would break the hash chain and the hashes
  in the satellites' journals, and would need write access to check a published run.
- **An output may replace only content that this program wrote.** Matching the columns, as before, also
  replaced tables that users had written or edited. The cache keeps a hash of each output. A report
  carries its own checksum, because it moves between machines with its run.
