# `check` reported `wrong-server-step` for a healthy exact run with buffers

## Symptom
The independent test of the fixes found it, with `conv_net_bn`, `fedavg` and `update_bits = 64`. 0.3.0 has it too.

## Cause
A buffer's change travels in units of 2^10. The checker repeated the step with a unit of 1.

## Fix
The checker applies 2^10 times the change to each element whose momentum is 0 before and after the step, and still compares
bit for bit. A weight's momentum stays 0 only if its change is 0, so the unit does not matter for it.

## Other options
Listing the buffers in the update's file would leave the runs of 0.3.0 with the false violation.

## Cost
The checker takes from the stored momentum which elements are buffers. It would miss a server that treats a weight as a buffer.

## Test
`test_step_of_buffers_is_verified_in_their_unit` in `tests/checker/log/test_frozen_updates.py`, which also rejects a unit of 1.
