# An interrupted hop was free, and a crashed receiver got its parcel

**Found by** the independent test of jobs led from orbit. A crash 0.5 s before the end of a hop of 21 s refunded 0.348 Wh to each end, and a receiver never paid for a hop that failed.
A relay or a station that was down for 98% of a hop received the whole checkpoint on time.

**Cause.** The time service judged and charged a hop only at its end, from the faults in force at that instant.

| Option | Verdict |
|---|---|
| Debit a hop when it begins | A later plan or an urgent parcel can still move its segments, so the debit would need refunds. |
| Debit a stopped satellite when it returns | It may never return, and its account may have moved on. |
| Debit after the hosts have passed the fault's boundary | A new time service cannot poll the stopped sender, so `resume` would lose the charge. |
| End the hop at the fault | The sender would know of a crash at once, and before its own. |
| **Debit just before the boundary** | Chosen. The call changes no parcel, so a new time service repeats it. |

**Fix.** `FaultTimeline.stops` names the nodes that stop at the next boundaries. One instant earlier, the time service sends a `PartialHop` to the receiver of each of their hops, and to a sender that stops.
A receiver that stays up pays at the end of a hop that delivers nothing, up to the time at which the link lost its carrier. The debits have the keys `send-partial` and `receive-partial`, and a `Charge` precedes them.

When a receiver returns within a hop, the hop ends. Its sender pays up to then, and routes the parcel again as after a closed contact.
`check` reports `action-during-outage` if a satellite's debit for a hop overlaps one of its outages, from format 9 on. It cannot demand a partial debit, since a satellite may refuse one.

**What remains.** A `link_drop` or `partition` that begins and ends within one hop still has no effect on it.

**Cost.** One `Charge` entry and up to two calls, each with its syncs, for each failed hop. In the scripts' job, the checkpoint reaches the ground at 100.8 s instead of 79.7 s after the relay's crash.
Jobs without faults change only if a contact closes within a hop.

**Tests.** `tests/protocol/orbit/test_interrupted_hops.py`.
