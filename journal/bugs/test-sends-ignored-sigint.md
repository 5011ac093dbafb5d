# A test sent SIGINT to a launcher that still ignored it

**Found by** the full CI under load. `test_hosts_that_were_upgraded_before_the_first_entry_use_one_job_id` waited 600 s for an exit.

**Cause.** A shell's background job inherits an ignored SIGINT, and the launcher installs its handler only after provisioning.
The test waited for a progress line that a slow host prints earlier. A SIGINT during provisioning reproduces the hang
if it is inherited as ignored, and gives exit 130 otherwise. The disposition in the failed run was not recorded.

**Fix.** The test waits for a satellite's first event, which follows the handler. Its assertions and the product are unchanged.
