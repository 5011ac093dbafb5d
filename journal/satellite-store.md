# The satellite's store and energy account

## Problem

A satellite must make two things durable: a debit before it acts, and received tiles before it
issues a receipt. The first candidate for node state was SQLite. The deterministic simulator
has to run the same store on a disk that loses and tears unsynced writes.

## Options

| Option | Verdict |
|---|---|
| SQLite per satellite | Its file I/O cannot be replaced by a fake disk from Python, so the simulator would test a different store. A prototype measured 8,600 synced writes a second, against 12,800 for plain appends. |
| One append-only file for state and tiles | One sync per receipt, but a corrupt frame hides every later tile, and deletion needs compaction. |
| **A journal, and one immutable segment per epoch of arrival** | Chosen. A segment is deleted when its last tile leaves, staged bytes are an unindexed file, and the initial segment is a hard link into the cache. A receipt costs three syncs (segment, directory, journal), only in epochs with transfers. |

Removals are not synced. If one is lost, the copy comes back with its old arrival epoch and the
deletion rule removes it again.

Preallocating the journal was expected to make its sync cheaper, since the file size would not
change. For 600 files and 100 writers on a busy machine it did not: 0.25 to 0.52 s appending, 0.27
to 0.33 s overwriting. `O_DSYNC` overwrites took 0.16 to 0.19 s, but would need a journal of fixed
size, and the syncs overlap with other satellites' training anyway.

## Who keeps the energy account

The logged plan is already a durable debit: the leader charges every planned action unless a
report says that it was refused. The log's level is therefore never above the true one, and a
satellite starts from the lesser of that bound and its own account. An empty or old disk cannot
refund anything, with no special case. The local debit is kept because it also stores the fencing
term and the base commit, and lets a satellite refuse a plan that the planner got wrong.

A debit covers the whole planned interval of a hop even if the peer never sends. That overcharges
under faults, and keeps the debit independent of wall-clock races.

## What was wrong

After a failed `fdatasync`, Linux keeps the unsynced frames readable but never writes them. The
journal truncated only the failed frame, so earlier unsynced removals could become a hole at the
next power loss, which hid every later record, receipted segments too. It now truncates to the last
synced size.
