# Open limits that had no test

Each of these was known from reading, or from another fix. All seven reproduce, and have a strict xfail test in
`tests/known_issues/test_runtime_limits.py` or `test_orbit_limits.py`. No fix was attempted.

| Limit | What the test shows | Why it stays |
|---|---|---|
| [A loop in user code outside a job](bugs/plan-never-ends-looping-policy.md) | `plan` lets a model factory, an algorithm's constructor, an import and a policy's constructor loop for 4 stall timeouts. | A valid import or factory may take long, so a timeout could refuse it. |
| [A filtered coordinator port](bugs/filtered-satellite-port-stalls-rounds.md) | No probe is created for it. The test uses no firewall. | A probe would also exclude a host whose coordinator is only a standby. |
| [A pending `stale_disk` fault of 0.3.0](bugs/horizon-extension-skips-fault.md) | With `injector/` deleted, the journal has 1296 bytes after the fault instead of 0. | The old copy no longer exists. |
| [A checkpoint through two relays](bugs/new-lease-uplinks-kept-model.md) | The new lease uplinks the model. | It needs a change of the protocol. |
| [A handover under a budget](bugs/failed-link-repeats-handovers.md) | Two handovers fail. Without a budget the first takes a detour. | The same. |
| [`energy_wh` after the loss of a host](bugs/power-loss-lowers-energy.md) | With the history cut at its last debit, it is 6.6290 instead of 6.6326 Wh. | The log does not hold the bundles' debits. |
| [Damage just before a deletion](bugs/last-copy-deleted-after-loss.md) | Three tiles stay missing. | No protocol can close that window. |

Fixed since: [the coordinator port](bugs/filtered-coordinator-port-stalls-rounds.md), [the `stale_disk` fault](bugs/extension-restores-current-disk.md)
and [`energy_wh`](bugs/lost-host-lowers-energy.md).

## Limits are no longer expected failures

The suite had 16 expected failures for 7 known issues. An expected failure now means an open bug. Each of these limits has an ordinary test that asserts what the manual says.

| Limit | Why no fix exists | Test |
|---|---|---|
| A loop in an import, a factory or a constructor | See below. | `tests/jobs/preview/test_plan_timeouts.py` |
| A class in another unit | A valid source with a dark class has the same bytes. | `tests/datasets/test_mixed_units.py` |
| A file outside `input_files`, edited or different on two hosts | It may be a cache, or belong to one machine. | `tests/jobs/snapshot/test_indirect_imports.py`, `tests/end_to_end/deployment/test_module_comparison.py` |
| A coarse clock in a rare branch | A repeated pass reads the same value. | `tests/training/pytorch/test_determinism_monitor.py` |
| Initial weights without a recorded split | The file lacks the information. | `tests/training/models/test_unknown_split.py` |
| Damage between the owner's last report and the deletion of the other copy | The sender cannot learn of it in time. | `tests/protocol/state/test_last_copies.py` |

Three ways to end a loop while user code loads were considered again. A timer signal ends neither a loop in native code nor a deadlock. A watchdog process would have to kill the
caller of the Python API, which may be a notebook. And any timeout would refuse a factory that downloads or pretrains for longer, which 0ed03b7 accepts.
Such a loop occurs in the foreground, before anything is stored, and Ctrl-C ends it.
