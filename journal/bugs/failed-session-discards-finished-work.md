# A failed FedBuff session discarded a finished update and a confirmed uplink

**Found by** the independent tests of the modes and of the unscripted leads.

**Symptom.** After a `link_drop` over one pass, an update that had been finished for an orbit never arrived. After a coordinator's crash before the last of four slices, the uplink began again at
byte 0, and ended in pass 8 instead of 5. `check` passed both runs.

**Cause.** The ground counted a planned training as begun even without a report. It forgot the update that the session had requested, and the uplink that it was to complete.
The next session requested an update that did not exist, and its slice made the satellite delete the real one.

**Wrong lead.** Once steps stopped waiting for silent satellites, the first case's step came on time, and its script passed. The update was still deleted.

| Option | Verdict |
|---|---|
| Assume that a session without a report never arrived | If only the report was lost, the satellite has trained. That update would be lost instead, and the next training could overlap it. |
| Let the next poll list the satellite's updates | It needs new fields in the report and the commit. |
| **Keep both possibilities** | Chosen. The satellite holds the old update and the confirmed slices in either case. |

**Fix.** The requested update becomes *overdue*. The next session fetches it without a slice, so the satellite deletes nothing. A further session in the same pass requests the later update, which may
not exist, and continues the uplink from its confirmed bytes.

**Cost.** One more session after a failed one. If only the report of a last slice was lost, the satellite trains a second time from that version, and the staleness weight accounts for its age.
The log's format is unchanged, because the ground derives this state by replay.

**Tests.** `test_failed_session_loses_no_finished_update` and `test_failed_last_slice_keeps_the_confirmed_slices` in `tests/protocol/fedbuff/test_fedbuff.py`, each with a lost plan and a lost report.
