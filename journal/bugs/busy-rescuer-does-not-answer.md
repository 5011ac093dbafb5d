# One crash in a long epoch started five rescuers

**Found by** the independent test of the lease. With rounds of 115 s, the ground appointed five rescuers after one crash, and three of them led at once. They abandoned 20.0 Wh instead of 12.8 Wh.

**Cause.** Since [a Grant counts as the probe](../reports-in-any-order.md#timeouts-and-the-probation), its holder must answer within one timeout. A rescuer that the dead leader's plan still occupied sent its first heartbeat only with its first plan.

**Options.** A longer timeout on the ground would delay every rescue, and the ground does not know the open plan's deadline.

**Fix.** A leader that must wait for a plan's end sends the heartbeat that is due, with that end in its promise. That also covers a busy successor. The job has one rescuer, and spends 24.0 Wh instead of 31.3 Wh. It costs one heartbeat.

**Tests.** `test_rescuer_that_a_plan_still_occupies_answers_its_grant`, and the clause `busy_rescuer_answers` of `benchmarks/lease_model`.
