# Healthy etcd members that appeared to differ

With etcd 3.5.16, a member that restarted after a finished job declared itself corrupt, erased its data, rejoined, and repeated
that until the next write. The supervisors compare `HashKV` at a common revision, and a finished job compacts etcd at that revision.

The sources of both versions explain it (`mvcc/kvstore.go`, and `mvcc/hash.go` in 3.5):

| `HashKV(R)` after a compaction at `R` | Answer |
|---|---|
| 3.4.23 | The error "compacted". We then asked for the current revision, which is `R`. |
| 3.5.16, on a member that executed the compaction | The hash from before the compaction, from a cache in memory |
| 3.5.16, on a member that received a snapshot | A fresh hash of the compacted database |

## Options

- Always hash revision 0, which is never cached. While a job writes, the members then hash different revisions.
- Hash revision 0 first, and `R` only if a write has intervened. That hashes twice during every job, and a member may apply no write while it hashes.
- After the hash, read one absent key at `R - 1`. That fails exactly if `R` is compacted, which is the condition under which 3.4
  refuses. Both versions then take the same path, without a test of the version. Chosen.

## Two more members of the kind

Reading the source suggested two further cases. Tests reproduced both on 3.4.23, and the second also on 3.5.16.

1. The hash skips revisions that await deletion only if at least one key is live. After 25,600 keys were deleted and compacted,
   three healthy members gave three different hashes. An empty store now has a constant digest. That also covers revision 1, where `R - 1` would mean "current".
2. A compaction between two members' hashes was met with one retry. With a compaction in both attempts, as the jobs of a grid can
   cause, the first member differed from the other two. A difference now counts only if no member's compact revision changed between the attempts.

CI runs the supervisor's tests on both versions.
