# A leader that was killed twice forgot an epoch's energy

## Symptom
The independent test of the leases found it. 8.35 Wh were debited of 8 Wh.

## Cause
A leader saves its state after an epoch, and gets only its last plan back from the journal. After the first kill it took
that plan, began the next without saving, and was killed again. The last plan then no longer extended its replica, and
it began a fork that had paid for neither.

## Fix
Each plan states the energy of its lease's plans before and with it. A leader charges the difference to what its disk
knows, whatever has undone them. It also saves a plan that it takes from the journal before it begins another.

## Other options and wrong guesses
The first version stored only the total with the plan. A rewound plan then absorbed the undone ones, and its commit
dropped them: restarts changed the log in 5 of 100 seeds with old disks.

Scheduled crashes do not reproduce the bug, since the leader still saves its state. The first regression test never
fired its kill either, and failed on the old code only through the parcels' headers. It now asserts that the kill falls
into the epoch.

## Cost
Three numbers in each plan.

## Test
`test_restarted_leader_keeps_its_lease_and_charges_every_plan` and
`test_restart_does_not_change_the_charges_of_a_leader_with_an_old_disk` in `tests/protocol/orbit/test_budget.py`.
