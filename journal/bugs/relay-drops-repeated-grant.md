# A rescuer that loses its model never gets it again (open)

**Found by** simulator seed 4041000, one of about 200 new ones. A rescuer received its Grant with the model, lost it, and asked again after each of the ground's probes. The job then trained nothing until its horizon.

**Cause, as read.** `_repeat_uplink` answers each `ModelRequest` with a bundle of the same name. The last relay has that name in `BundleQueue.delivered`, and drops every repetition.
That rule came with [the copies of bundles](../bundle-delivery.md), so this is a regression of bfcb60e6. The seed passes on c596d0f1, but its events differ there.

No fix has been tried. A repetition needs a new name, or a relay must forget a bundle that its receiver asks for again.

**Test.** `tests/known_issues/test_repeated_grant.py` is expected to fail.
