# An independent review of changed tests

## Problem
The redesigns after 0ed03b7 changed or deleted many tests, and their authors also wrote the replacements. A fault test may only be
replaced by one that is as strict. A model that had written none of them compared the files below between 0ed03b7 and 1e7ce313.
Where a test was deleted, it looked for the test that now covers the behaviour. If there was none, it ran the old scenario on the present code.

The other changed files, such as those of the planner and the checker, were not part of this review.

## Verdicts
| Tests | Verdict | Action |
|---|---|---|
| `test_provisioning.py` | The cache of rendered tiles is gone. Its tests of damage, eviction, kills and concurrency moved to `test_cache.py`. The copy across file systems lost its test, although `FileStore` still has that branch. | Restored in `test_file_store.py`. |
| Other dataset and training tests | As strict. They follow new signatures, and select a released reader by its version. The one deleted test covered model files without training ranges, which `export_model` no longer rewrites. | None. |
| The client state in `test_tensor_store.py` | Weaker by design. A power loss may now undo the states since the last sync ([round-path.md](round-path.md)). The state is a training aid, and `test_client_state.py` bounds the loss. | None. |
| `report/test_findings.py` | The tests of fault costs moved to `test_fault_effects.py`. One input changed: a crash lasts 10 s instead of 1 s, because a fault that has ended no longer shares a later failure. | Both durations are now tested. |
| `test_lease_totals.py` | Reservations and lost totals no longer exist ([energy-meter.md](energy-meter.md)). The faults of five tests recur in `test_budget.py` and `test_budget_faults.py`. One of those had lost its call of the checker. The restart of a coordinator before a grant's acknowledgement had lost its test. | Both restored. |
| Debit replication | Its module is gone. `test_lost_debits.py` still requires the exact energy after a history is lost, and its reserve margin is now exact. | None. |
| `test_log_identity.py` | Most deletions concern logs under a shared name, which run ids prevent. Three did not: the next three rows. | |
| An outdated backup of a job that an earlier release finished | The refusal in `compat/conversion/etcd_keys.py` had no test at all. | Restored on recorded runs of formats 3 and 7. |
| A restored host 0 without its copy of the log | The deleted test found [a regression](bugs/restored-host-0-without-mirror-violated.md). | Fixed. `check` now refuses, where it used to say `incomplete`. |
| A refused extension leaves the run finished | The replacement no longer compared `status` before and after. | Restored in `test_host_consent.py`. |
| `test_host_consent.py` | Any host may now log limits, so the tests of host 0's approval went. No test showed that another host refuses a horizon without the gauges of host 0, which P4 needs. | Added. |
| `test_module_comparison.py` | Stricter. Differing hosts must now stop before any progress. The deleted tests covered the comparison through etcd during a job, which no longer exists. | None. |
| `test_upgraded_replacement.py` | Stricter. It imitated release 0.3.0 with patches. `test_stored_hosts.py` runs the same steps on a run that the release recorded. | None. |
| `tests/compat` | Formats 4 to 6 were never released. Interrupted conversions are now tested at every write. The refusal of an edited class name was dropped. | Restored. |
| bd051f14 | The fix is right, and its seed fails without it. But any change of the planner can make a seed miss its bug. | Added a directed test. |
| 67709ae5 | The fix is right, and its test fails without it, with no race. Each call holds one descriptor until its process exits. | None. |

The tests of the copy, the outdated finished backup and the poll were each run without their branch of the source, and failed.

## What was not restored
- A crash between the parcels of one grant. In that test's job, the new leader now gets its model from orbit, so the grant has one parcel.
- `test_backup_of_all_hosts_continues_after_its_name_is_deleted` changed its policy to `none`. That makes the two logs end with equal
  inventories, which is the harder case (a5731412).

## A second review: the commits after 1e7ce313
Another model, which had written none of them, read the commits that change behaviour. It compared the syntax tree of every test before and after them.
The moves and renames kept all 2,547 tests and 4,786 assertions. No golden file changed.

### Changed tests and rules
| Change | Verdict | Action |
|---|---|---|
| Two tests in `test_standby_roles.py` moved to a fleet in which no leader has a majority | Their rule now holds only without a majority, by design ([loss-containment.md](loss-containment.md)). Times and assertions are unchanged, and new tests cover the majority. The model of the roles counts such a majority as a fault. | None. |
| Four expected failures of fixed bugs were deleted, three for tests with other jobs | The old jobs were run again. The lease's restoration and capture seed 12000139 pass. FedBuff steps with three satellites; that run was stopped early. The ground's job is the new test's. | None. |
| Eight other expected failures became tests of documented limits | They keep their scenarios, and assert today's behaviour. Nothing was fixed by that. | None. |
| The test that a fixed duration promises no restoration got a slower uplink | Necessary, since the old job now restores every tile. It asserts more. | None. |
| Two tests of the progress without a class allow 0.53 instead of 0.26 | They pin a constant that [was changed](pass-deadlines.md), with the same slack. Neither has a fault. | None. |
| The forecast of `none` in `split_mesh` must exceed 2,500 s instead of 4,000 s | As strict. The run was repeated, and takes 5,214 s instead of about 11,000 s. The test's bug predicted 1,044 s. The forecast is 3,237 s, so 38% too short. | None. |
| `test_docs.py` no longer runs commands of the README | Its remaining commands need real data, or are `make run`, which CI runs. Their options are verified. | None. |
| The checker's rules for captures, arrivals, debits and repeated trainings | Stricter. Two rules admit new behaviour: a smaller FedBuff step, whose size `check` derives itself, and the deletion of a capture from an overfull store. | None. |
| The simulator's oracles | Only additions. The new kinds of jobs have new seeds. | None. |
| The fault check as a package | All 37 earlier comparisons remain. "Same result" now covers the whole summary, except a lower reserve margin after a silent satellite, which the manual allows. | None. |
| The fault check under `low_income` | It ignored all logged levels of such a satellite, also before the fault. | Restored up to the fault. A level raised by 1 Wh is found. |
| 4bcb06ef, `check` on a host 0 without its mirror | Right. It refuses only after a later term. A job that continued in the same term was tried too, and is `incomplete`. | None. |

### Changes of the source
| Change | Verdict |
|---|---|
| The early `Charge` | It only moves an append forward. A hop still charges before its `Transmit`, and every earlier hop has been debited by then, as the test for stale gauges assumes. A hop that never happens stays charged. |
| Fewer keys in an account | A debit still reaches the journal or the gauge before its action. The last earlier key suffices to find a queue that lacks a hop. |
| The standby's hint | It fills only caches, which are keyed by the state and the sum. Frames for an excluded host are dropped, and no wait for them is unbounded. |
| The gauge's new start id | Every start that relies on gauges compares them with the log before a satellite opens one. |
| The watchdog | A loop in a thread is now ended after the stall timeout instead of twice the failure timeout. It is still ended. |
| Restoration, standbys and heartbeats | No defect was found by reading. |
| `seal_heap` | [Two defects](bugs/sealing-exhausts-address-space.md), one of which made its test fail in a quarter of the runs. Fixed. |
| The planner's new constants | None selects a benchmark. `EARLY_PROGRESS` and `MIN_PASS_DELAY_RATIO` rest on eight seeds of one scenario, and `NEXT_PASS_ORBIT_SHARE` on one fleet, so they may not generalize. |
| The path search with pauses | Its condition holds in `split_mesh` alone of three scenarios. But the threshold is an existing limit, and the change speeds up the baseline `none`. That limit of 0.25 is now only the least progress that rounds without a class may make. |
| `JITTER_TILE_RATIO` | It is a measured gain. `SAMPLE_RATIO` was refitted with it on the published scenarios, so their agreement with the forecast is no independent test. |

### New tests
Apart from the test of sealing, no new test on real processes depends on an interleaving. The new tests outside `tests/end_to_end`, `tests/compat` and `test_docs.py`
also pass with OpenBLAS's Nehalem kernels and without NumPy's dispatched instructions. No test's tier depends on which test first builds a shared fixture.
