# `check` rejected an honest run by 0.0000001 Wh

**Found by** the test of equal engines under random faults, once other fixes had changed its events. A standby committed an epoch without the failed leader's amendment.

**Cause.** The summary priced such an amendment without its loopback hops, which the leader debits and the checker counts.

**Fix.** The summary counts them too. It has no cost.

**Test.** `test_engines_give_the_same_summary[batched_steps_with_faults]`.
