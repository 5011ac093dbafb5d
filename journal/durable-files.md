# Not trusting or deleting durable files too early

## Problem

One changed byte in a running satellite's journal lost 1,497 tiles, and the summary reported none. The reader took the
first invalid frame for the end, so every later receipt was void. `resume` also unlinked the last copy of a model before
it looked for the source of the new link. Every unlink, truncation and append was therefore audited.

## The journal

| Option | Result |
|---|---|
| Read the whole journal before each receipt | Not built. The cost is quadratic, and damage after the receipt still voids all later frames. |
| Skip to the next valid frame | Chosen. A frame loses only its own record. The format is unchanged, because every payload begins with a map header and the key `type`. |
| Reread the journal whenever it has grown by half, and append the state again if a frame is damaged | Chosen too. The cost is linear. With both, the reproduction loses no tile, including the 441 that arrive after the fault. |
| Rebuild a lost record from its segment, by solving each tile's checksum for its id | Not built. It would also save the tiles of a frame that is damaged while the satellite is down, but it cannot tell confirmed tiles from staged ones. |

Skipping had three unexpected effects. `corrupt_disk` damaged only the first copy of a record that a rewind had repeated,
which no longer matched an uninterrupted run. It now damages every copy. And it chose the bytes of a segment by the
file's name, which can differ after a resume. That had been invisible while the cut journal lost those segments anyway.
Finally, a resume logs removals that a full disk had refused, which shifted the choice of frames. Each record type now has its own draw.

The first search pattern matched only maps of up to 15 keys. When `Account` grew beyond that, its frames counted as
damaged. The pattern now matches both map headers.

## The audit

| Place | Finding | Change |
|---|---|---|
| Links in `models/`, and `model.safetensors` | Replaced although they could be the last copy | The tensor file is recovered from them first, and links are replaced atomically. |
| A tile that arrives while an older copy is held | The receipt covered the old copy, unread | The old copy is verified, and replaced if it is bad. |
| A failed read | One error, even EMFILE, dropped the tiles and could delete their segment | Three attempts. Errors of the process's resources drop nothing. |
| A follower's tensors | Old states were deleted before the new ones were fetched | They are deleted afterwards. |
| The history after a hole | Truncated | The rest is first saved in a file of its own. |
| `contacts-v2.bin` | Rewritten in place | Replaced atomically. |
| The leader's tensors, client state, the log's copy, the handover in etcd, migration | The replacement is durable first | None |

## The summary

It counted only what satellites had reported, so it missed unread damage and a host 0 that returned empty. Checking file
sizes would be cheaper than reading, but would miss changed bytes, which `check` finds. Host 0 now verifies its stores
like the other hosts. For 600 satellites with 20,000 tiles each in the page cache, that took 0.44 s of a 12.5 s run on 32
cores, and 3.8 s of CPU time.

Counting all tiles of a host without an inventory as missing was tried and reverted. When host 0 returns after the others
have finished, it reported their healthy tiles as lost. Only the silent satellites of such a host count.
