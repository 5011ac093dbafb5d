# A power loss after exit 0 lost `summary.json`

## Symptom
The independent test of the disks cut the power of an ext4 file system just after `run` had exited. The run was `stopped` again.

## Cause
The directory was synced before the summary's rename, but not after it. The same held for the summary of another host, `run.json`
and `scenario.toml`.

## Fix
Each of these renames is followed by a sync of the directory.

## Cost
Three syncs per run.

## Test
`test_name_of_the_summary_is_durable_before_the_command_exits` in `tests/runs/test_durability.py`.
