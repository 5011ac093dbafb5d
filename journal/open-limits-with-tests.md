# Open limits that had no test

Each of these was known from reading, or from another fix. All seven reproduce, and have a strict xfail test in
`tests/known_issues/test_runtime_limits.py` or `test_orbit_limits.py`. No fix was attempted.

| Limit | What the test shows | Why it stays |
|---|---|---|
| [A loop in user code outside a job](bug-plan-never-ends-looping-policy.md) | `plan` lets a model factory, an algorithm's constructor, an import and a policy's constructor loop for 4 stall timeouts. | A valid import or factory may take long, so a timeout could refuse it. |
| [A filtered coordinator port](bug-filtered-satellite-port-stalls-rounds.md) | No probe is created for it. The test uses no firewall. | A probe would also exclude a host whose coordinator is only a standby. |
| [A pending `stale_disk` fault of 0.3.0](bug-horizon-extension-skips-fault.md) | With `injector/` deleted, the journal has 1296 bytes after the fault instead of 0. | The old copy no longer exists. |
| [A checkpoint through two relays](bug-new-lease-uplinks-kept-model.md) | The new lease uplinks the model. | It needs a change of the protocol. |
| [A handover under a budget](bug-failed-link-repeats-handovers.md) | Two handovers fail. Without a budget the first takes a detour. | The same. |
| [`energy_wh` after the loss of a host](bug-power-loss-lowers-energy.md) | With the history cut at its last debit, it is 6.6290 instead of 6.6326 Wh. | The log does not hold the bundles' debits. |
| [Damage just before a deletion](bug-last-copy-deleted-after-loss.md) | Three tiles stay missing. | No protocol can close that window. |

Fixed since: [the coordinator port](bug-filtered-coordinator-port-stalls-rounds.md), [the `stale_disk` fault](bug-extension-restores-current-disk.md)
and [`energy_wh`](bug-lost-host-lowers-energy.md).
