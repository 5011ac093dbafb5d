# How an etcd member may restart

## Problem
etcd trusts its directory. `test_unsupervised_etcd_loses_an_entry_and_the_client_detects_it`
reproduces the loss on 3.4.23: members 0 and 1 acknowledge an entry while 2 is down, 0 stops, 1
returns with an older directory, and 1 and 2 elect a leader without the entry. No error appears.

Removing and adding the member again fixes that, but needs the other two. After a power loss of
all three there is no quorum to do it, and `resume` must still work.

## Options
The first five were rejected by reasoning and not built.

| Option | Verdict |
|---|---|
| A clean-shutdown marker as proof of freshness | An old copy contains the marker too, and a power loss leaves none. |
| Always remove and add | Safe, but never restarts after two members are down. |
| Start all three together | The rolled-back and the lagging member can still win the election. |
| `--force-new-cluster` on the best disk | It keeps only entries up to the stored commit index, which can lag behind acknowledged ones. |
| Compare members through etcd's status call | A member without a quorum serves no client. |
| **Compare write-ahead logs; keep the lowest stopped member out** | Chosen. |

## The rule
A member resumes under its old identity only if another *stopped* member's last (term, index) is
not above its own. If its own disk is the rolled-back one, the other's is not, and it holds all that
the other holds. The lowest stopped member finds no such peer, so it waits and then rejoins through
the quorum. No timeout takes part, so a partition or a pause cannot make the rule unsafe.

The costs: a parser for etcd's write-ahead log (70 lines, with CRC-32C so that a torn record does
not count), a status port, and that two survivors cannot restart without a third supervisor. That
last one is inherent: they cannot tell whether the absent member held the only good copy.

Details that the rule needed:
- Bootstrap has the same trap: a wiped member started as `new` gets its old id. The cluster token
  is therefore made of nonces that each supervisor renews whenever its etcd stops.
- A learner can have one of the two best logs but cannot vote, which would deadlock a restart. It
  reports an empty log until it has served a write, and stops if a peer stops meanwhile.
- The data is discarded only after the removal has committed, when both peers hold all of it, and after
  both peers' databases have been verified ([why](bugs/etcd-copies-corrupt-database.md)).

## Evidence
`tests/etcd/test_restart.py` enumerates log lengths, rollbacks, start orders and partial
views: every reachable quorum holds every acknowledged entry, and a quorum is always reachable.

`benchmarks/etcd_faults.py`, 110 s a seed, three seeds at once, SIGKILL of one to three members:

| Seed | Faults | Empty, old disks | Entries, all intact | Back to three ready members: median, worst |
|---|---|---|---|---|
| 1 | 25 | 5, 2 | 4,415 | 2.0 s, 10.7 s |
| 2 | 25 | 2, 4 | 5,456 | 9.2 s, 11.8 s |
| 3 | 17 | 3, 3 | 4,826 | 9.0 s, 11.2 s |

These runs keep the page cache, so they do not test power loss.

A rejoin takes either about 2.5 s or about 8.5 s, and 14.5 s for a 2 GB log. The gap is close to
etcd's 7 s request timeout, so the likely cause is a lost first request of the new member; that is
not confirmed. The other two members serve appends meanwhile.
