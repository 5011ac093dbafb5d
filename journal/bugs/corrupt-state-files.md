# One inverted bit of a small state file was believed

## Symptom
The independent test of leading from orbit inverted one bit of `gauges`. That satellite's clock went from 18 s to about 4,500 s, all
others followed, and the job ended with that mission time, exit status 0 and no fault. The test of the operator's tools read that
`position` and `profile.json` have no checksum either.

## Cause
These files were taken for hardware or for settings. Listing [all files](../file-verification.md) showed the same for the injector's
state and the stale releases. An undecodable checkpoint of the injector even counted as an empty one, which skips scheduled faults.

## Fix
| File | Checksum | If it does not match |
|---|---|---|
| `gauges` | A CRC-32 in each slot | The slot is lost, and that counts as a fault. So does an absent or discarded slot once it is needed, which was silent. |
| `position` | A trailing CRC-32 | It is ignored with a notice, like an absent file. |
| `profile.json` | The member `checksum` | Status 2. Deleting the file computes it again. That is not automatic, since another release may compute another profile. |
| `injector/checkpoint`, `injector/volatile-N` | A trailing CRC-32 | Status 2. The history cannot rebuild them exactly. |
| `injector/intact-N`, `stale-releases.json` | The same | It counts as absent, as an undecodable one did. |

A slot must fit one sector, and had 7 spare bytes. Storing the account copy's end relative to its start made room for the CRC and
for [the versions of the client states](power-loss.md), without shortening the copy.

The gauges of format 8 are converted, since a reader of both layouts would take one inverted bit of the version for a slot without
a checksum. The other checksums are optional when read: a damaged trailer leaves a file that no longer decodes.

## Cost
Format 9. No further sync or read.

## Test
`tests/runtime/files/test_damaged_state_files.py` inverts the bits of each file. `tests/end_to_end/disk_faults/test_power_loss.py`
counts the gauge's fault in a real run.
