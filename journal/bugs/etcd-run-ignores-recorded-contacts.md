# A stopped etcd job of 0.3.0 on an ION plan could not be resumed

## Symptom
The independent test of the fixes found it. All hosts said that the contacts differ from the recorded ones.

## Cause
The fix in ion-origin-ignores-ranges.md read the run's format from the local log, which an unfinished run on etcd
lacks. Only `resume` applied it.

## Fix
The format comes from the history, and every launch applies it. A table's rows are part of the hosts' fingerprint,
so an empty replacement cannot join with other contacts.
The first attempt read `world.msgpack`, which every start rewrites, so a second `resume` failed.

## Cost
Such a job refuses an empty replacement host.

## Test
`test_recorded_contacts_need_no_local_log` in `tests/compat/test_recorded_contacts.py`.
