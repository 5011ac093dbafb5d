# A rescuer that lost its model never got it again

**Found by** simulator seed 4041000, one of about 200 new ones. A rescuer received its Grant with the model, lost it, and asked again after each of the ground's probes. The job then trained nothing until its horizon.

**Cause.** `_repeat_uplink` answers each `ModelRequest` with a bundle of the same name. The last relay had that name in `BundleQueue.delivered`, and dropped every repetition.
That rule came with [the copies of bundles](../bundle-delivery.md), so this was a regression of bfcb60e6.

**The same mistake elsewhere.** Only `post_parcels` reuses a name. Its other caller sends a kept checkpoint to a rescuer or a depositary, so a second `CheckpointOrder` for one rescuer was dropped too.
Reports, heartbeats, renewals, requests and Grants without a model get a new name whenever they are sent again. The ground logs its own `delivered` in the entry that holds the bundle's effect, so it cannot lose one without the other.

**Options.** A new name does not work, since a receiver joins old and new fragments by their name, and finds a checkpoint by it. Giving a repetition no copies would not help either, since the first posting is what the relay remembers.

**Fix.** A header has the time of its repetition, and nodes remember a delivered posting instead of a delivered name. The header's fixed charge covers the field.

**Test.** `test_bundle_that_is_posted_again_reaches_a_receiver_that_has_lost_it` in `tests/protocol/orbit/test_bundle_copies.py`. The seed passes too.
