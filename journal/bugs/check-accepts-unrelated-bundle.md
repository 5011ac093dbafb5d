# `check` let any bundle stand in for the right one

## Symptom
The checker's own [design](../checking-steps-and-forks.md) named this limit. A commit on the ground, a takeover or a
standby's step passed if any bundle of that kind and size had left late enough and arrived in time, even one of another
fork.

## Cause
The history did not say what a bundle held.

## Fix
The receiver decodes the bundle, and records in `BundleReceived.head_hash` the log entry up to which it holds a chain.
An entry must be that one or its ancestor, and a sum or model must be of that chain's last round. The checker still
imports no message type. Earlier histories lack the field, and keep the earlier rule.

## Other options
Recording at the sender would show what was meant to be sent, not what arrived. Epoch numbers in place of a hash cannot
tell two commits of one plan apart, and a Succession has none.

## Cost
Each received bundle is decoded twice, and its event has 80 more bytes. Nothing changes on the links.

## Test
The four edits with `unrelated` in their names in `tests/checker/test_orbit.py`.
