# One corrupt etcd disk overwrote both intact members

**Found by** the independent test of several hosts. One bit of an entry flipped in member 2's database. All members
printed `ready`. Members 0 and 1 then rejoined in turn, and each got member 2's database as a Raft snapshot. Intact
members: 2, 1, 0.

**Cause.** The supervisor trusted that a peer with a good write-ahead log has a good database. etcd's database has no
checksums, and a rejoining member discarded its own copy without reading any other.

**Fix** (`etcd/content.py`, `etcd/member.py`).
- A stopped member has both peers hash their revisions (`HashKV`), and reads every log against its checksums. It
  discards its data only if they agree and pass.
- A running member makes the same comparison before `ready`, when a peer's status changes, and once a minute. If it is
  the corrupt one, and the other two can form a quorum, it stops and reports an empty log. The restart rule already
  handles an empty disk, so the intact stopped member resumes, and the corrupt one rejoins.
- The head keys have no checksum, so two peers may differ although both pass. One of them is then the one damaged
  disk, the stopped member's is intact, and it resumes. The majority of three identifies the corrupt one.
- A member whose etcd crashes twice in a row in its database code, and not for lack of space or memory, is corrupt too.
- A client that reads a damaged entry tries the other members.
- The same mistake elsewhere: a new cluster deleted a database whose write-ahead log was unreadable. It is now renamed.

**Rejected.**
- A majority of hashes alone: Raft sends a snapshot to a lagging follower without the supervisor, so two members can
  share one corruption. They would outvote the last intact copy. Checksums therefore come first.
- A hash of the visible keys, read in pages so that no write waits. A test that flipped random bits near the keys left the
  cluster without progress for 35 s in 7 of 48 trials, and once for good. That hash misses superseded revisions, which etcd
  reads when it starts, and a member that crashed on the read kept its place in the quorum. It was also slower: a rejoin with
  500 MB took 17.0 to 19.4 s.
- A first version compared only while a peer was stopped. That state can last less than one poll, and the corrupt head
  key then stayed for 60 s. Any change of a peer's status now starts a comparison.

With `HashKV` and the crash rule, all 249 trials of that test ended with three intact members.

**Cost.** A rejoin reads every log once more, and hashes the databases. With 500 MB on a loaded machine it takes 6.5 to 8.5 s,
against 3.3 to 8.2 s before. Members hash in turn, since one may apply no write meanwhile. Each supervisor's periodic comparison
takes at most 1% of the time. Damage outside the stored revisions is found only if etcd crashes on it.

**Tests.** `tests/etcd/test_corruption.py`.
