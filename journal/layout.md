# Names, imports and parameter lists

## The problem

A review of release 0ed03b7 found that the layers between packages held, but that the code inside them was hard to enter. Central classes had
metaphorical names, one word meant two things, modules imported each other, and some functions took ten arguments. No result was allowed
to change, and runs of formats 1, 2, 3 and 7 had to open. `tests/golden` and the fixtures of `tests/compat` were not regenerated.

| Measure | Before (56c32149) | After |
|---|---|---|
| Groups of modules that import each other, counting imports for annotations and inside functions | 7 | 0 |
| Functions outside `cli/` and `api/` with seven or more parameters | 29 | 0 |
| Files outside `checker/` that import it | 27 | 7 |
| Those that import it to read the log, the world or the history | 22 | 0 |
| Lines of `check_summary`, or of the longest method that replaced it | 152 | 26 |
| The same for `Planner._build_schedule` | 114 | 40 |
| Pairs of places that share six lines, literally or in shape | 114 | 107 |

## Names

| Earlier journal entries say | The code says |
|---|---|
| `Courier`, `Mailbox` | `BundleForwarder`, `BundleQueue` |
| keeper | checkpoint holder |
| `Tenure` | `OrbitLeaderState`, and `LeaderInterval` in the report |
| `Rival` | `CompetingPlan` |
| `doubtful_relays` | `avoided_relays` |
| stock | carried tiles under a leader in orbit, and backlog for the tiles on the ground |
| `Notice` | `LeaseRenewal`. A notice is now always a message to the user. |
| `EnergyBudget` | `BatteryAllocation`. `EnergyBudgetError` concerns `training.energy_budget_wh`, and keeps its name. |
| handover | leadership transfer, or result upload from another host to host 0 |
| `rehearsal.py` | `training/validation.py` |

**A stored name stays even if no old run contains it.** MessagePack encodes the names of fields, and the size of a bundle is charged, so a longer
name would change mission times and energy. Renamed fields therefore declare `msgspec.field(name=...)`, and the two renamed
bundles declare their `tag`. `Parcel.kind` was the name of the bundle's class. It is now the tag, so the history still says `Notice`.

A replacement in the text was not enough for three reasons. "Notice" and "handover" each had two meanings, which only the file told apart.
"Rival" occurs inside "arrival". And "carried tiles" is a plural, so each of the 30 sentences about a stock had to be rewritten.

## Import cycles

All seven cycles existed only for annotations, under `TYPE_CHECKING`. The layer contract compares packages, and could not see them.

| Cycle | Remedy |
|---|---|
| The planner, its review, the selection, the roll-outs and capture (7 modules) | The `EpochScheduler` protocol |
| `LeaderOutbox` and `SpendingEstimate` | `OrbitLeaderState` has its own module. |
| `Schedule` and `OpenTransfers` | `scheduled_transfers.py` holds the functions that need both. |
| `Inputs` and the pilot | The pilot takes the five parts of a job that it depends on. |
| The supervisor, the coordinator and tensor replication | The launcher's `TensorService` left the module of the client. |
| `TorchModel` and its stages | The `ObservedModel` protocol |
| The simulator and its nodes | The `NodeEnvironment` protocol |

The planner's recursion is real: `schedule_epoch` reviews its decision with roll-outs, and these schedule epochs. The alternative was a base class
without the review, and a subclass with it. That would have moved 500 lines and changed about 20 importers for the same guarantee. With the
protocol, too, a roll-out that calls `schedule_epoch` fails the type check.

`lint-imports` now has a contract that sorts the modules topologically (`tests/support/import_contracts.py`). The library's own
`acyclic_siblings` contract was not used, because it also forbids cycles between subpackages. `planning.search` and `planning.forecast` have
one, since their subjects call each other.

## The checker's readers

`records/run_files.py` and `records/rollback.py` now hold the readers, and the checker's layer lies above `jobs` and `compat.reading`.
`checker/run_files.py` has the readers that only `check` needs, and the three names that the manual imports from it.

The remaining importers run the checker, or use its verification of stores. A host's inventory stays the checker's code on purpose: it is the
part of `check` that must run on the machine that has the disks, and it reads them independently of `storage/`.

The start simulator replaces I/O in the modules whose names match a pattern. The split of `runs/` and `runtime/` had silently taken several
modules out of it. Whoever moves a module on the path of `launch` or `resume` must update `PATCHED_MODULE_PATTERN`.

## Parameter lists

Each new type is something that the callers already passed together.

| Type | Replaces the parts of |
|---|---|
| `RecordedRun` | A run's inputs, log and history, in seven of the checker's rules |
| `StoreFormat` | The verification of stores. `check_history` keeps its eight parameters, because the released manual names it. |
| `ClientInput`, which existed | Three functions named `compute_update`, which each rebuilt it from five arguments |
| `RoundAssignment`, `TileDraw` | `train_round`, `LocalStep` |
| `RoundModel`, `SearchBounds` | `draft_round`, `find_route` |
| `RoleComponents`, `RunningEpoch`, `RowTables` | `OrbitLeader`, `repair_round`, `pack_parts` |
| `ForecastJob`, `ComparisonDesign`, `ManifestColumns`, `LauncherHooks` | `load_forecast`, `run_comparison`, `build_image_manifest`, `run_host` |

`admit_actions` and `SatelliteExecutor` needed no type, since another argument already held the values. `build_header` and `launch_host`
each did two things, and were split. `CostModel` keeps its 13 fields, which are now keyword-only. It has one caller, and two groups would only have lengthened every access.

## What was left

**The readers' version is still a context variable.** It already is one `reader_version`, and only a conversion or a stored manifest sets it. But 49 conditions in 21
modules read it, deep inside the readers of tables, contacts, images and models. An argument would pass through every function above
them, so that all present code would carry a parameter for runs of earlier releases.

**Almost all textual duplicates are signatures.** The pairs in `true_battery.py`, `tied_model.py` and `planning/fedbuff` are the parameter lists of overriding
methods and of constructors, and the others are mostly field lists. A comparison of function bodies by shared runs of five tokens found four worth merging: the planned loads and
the hop energy inside the checker, the axis of the bar charts, and the message about changed inputs. The only dead function was
`EtcdLog.write_metadata_if_absent`.

Eight functions still have 75 to 97 lines. The longest are `CostModel.predict_outcome` and `FaultSchedule.begin_attempt`.
