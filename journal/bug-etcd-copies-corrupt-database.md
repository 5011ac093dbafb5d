# One corrupt etcd disk overwrote both intact members

**Found by** the independent test of several hosts. One bit of an entry flipped in member 2's database. All members
printed `ready`. Members 0 and 1 then rejoined in turn, and each got member 2's database as a Raft snapshot. Intact
members: 2, 1, 0.

**Cause.** The supervisor trusted that a peer with a good write-ahead log has a good database. etcd's database has no
checksums, and a rejoining member discarded its own copy without reading any other.

**Fix** (`etcd/content.py`, `etcd/member.py`).
- A stopped member hashes all keys of both peers at one revision, and reads every log against its checksums. It
  discards its data only if they agree and pass.
- A running member makes the same comparison before `ready`, when a peer's status changes, and once a minute. If it is
  the corrupt one, and the other two can form a quorum, it stops and reports an empty log. The restart rule already
  handles an empty disk, so the intact stopped member resumes, and the corrupt one rejoins.
- The head keys have no checksum, so two peers may differ although both pass. One of them is then the one damaged
  disk, the stopped member's is intact, and it resumes. The majority of three identifies the corrupt one.
- A client that reads a damaged entry tries the other members.
- The same mistake elsewhere: a new cluster deleted a database whose write-ahead log was unreadable. It is now renamed.

**Rejected.**
- A majority of hashes alone: Raft sends a snapshot to a lagging follower without the supervisor, so two members can
  share one corruption. They would outvote the last intact copy. Checksums therefore come first.
- etcd's `HashKV` and `--experimental-initial-corrupt-check`: they say that members differ, not which is right, and
  from what we know of 3.4 the hash holds a read transaction over the whole database. Neither was measured.
- A first version compared only while a peer was stopped. That state can last less than one poll, and the corrupt head
  key then stayed for 60 s. Any change of a peer's status now starts a comparison.

**Cost.** A rejoin reads the database three more times, and each `ready` and each change of a peer's status reads it on
all three members. With 120 small entries that is not visible beside the rejoin's 2.5 to 8.5 s. It grows with the
database, and was not measured on a large one. The periodic comparison takes at most 1% of the time. A member that
crashes on its corrupt database does so during the verification, and the cluster may then wait until its directory is deleted.

**Tests.** `tests/runtime/test_etcd_corruption.py`.
