# Initial tiles as references

## Problem
The reference run rendered and synced 12 million tiles, 9.3 GB, for every new seed. That took 27 to 40
core-seconds, and the run read 0.4% of them. The final inventory and `check` then read all of them again.
15,000 satellites would have needed 233 GB.

A tile is a pure function of its id and the run's images, so its bytes are redundant. Two things are not:

1. **Possession.** A wiped, zeroed, truncated or corrupt store must lose exactly its tiles.
2. **The class sums.** `check` compares the final tiles with sums that were recorded at provisioning. That finds a tile
   whose pixels changed and whose checksum was computed again. The checker may not import the renderer, and must
   work on a published copy without `inputs/`.

## Options
| Option | Verdict |
|---|---|
| A sparse file, XORed with the rendered tile (the prototype) | Zero means intact, so zeroing the file destroys nothing. It has no class sums. Most archivers expand it to 9.3 GB. |
| One record per range of tiles | A flipped bit would destroy thousands of tiles. |
| A reference that holds only the id | It gives possession, but no class sums. |
| Tabulate the 64-bit checksum of each crop | EuroSAT has 3.8 million crops, a third of the tiles. That would save only two thirds of the rendering. |
| Record checksums in the history when a tile first moves | Free at the start. But later handoffs split any range, so it needs one value per tile, and a gap in a history would leave tiles unverified that are verified today. |
| Let the checker render | It needs `inputs/`, and shares the renderer with the system that it checks. |
| **A reference with a linear digest of the pixels** | Chosen. |

Only the first and the last were built.

## The design
A reference is 8 bytes: a 32-bit digest, which is a dot product of the pixels with odd keys, and a 32-bit check of digest and id.
Because the digest is linear, one matrix product gives it for all crops: 18,900 images of 1,200 bytes times 200 key vectors.
Sums of up to 8,192 products are exact in float64, so the result does not depend on the BLAS kernel. A job with few tiles,
or with a manifest, renders its tiles once instead.

- A store renders a tile only if it has read the tile's reference, and compares the digest on every read.
- Zero is no valid reference. A reference counts only at its own position, so a shifted file, or that of another satellite, gives nothing.
- The class sums add up references. For a moved tile, the checker computes the reference from the stored pixels. The rule is unchanged.
- The format version of the log's `Genesis` says whether segment 0 holds references. Older jobs keep their records.
- The simulator uses references too, so its disk faults cover them.

Tiles that are captured during a job can be references in a later segment. The check implies the id, so such a segment can be
identified without its journal record. `SegmentFiles.holds_references` and `verify_store` are the two places that assume segment 0.

## Measurements
CPU time on one core of a busy AMD EPYC virtual machine, against 0ed03b7.

| | Records | References |
|---|---|---|
| Disk for the initial tiles | 9.3 GB | 96 MB |
| The whole run directory | 10.4 GB written (the earlier study) | 298 MB |
| Computing the segments of 600 satellites | 35 s (59 ms for one) | 0.31 s for the table, and 0.40 s |
| Verifying one store at a restart | 27 ms | 1.2 ms |
| Reading 1 tile | 26 µs | 43 µs; `@` in place of `einsum` for small arrays then saved 20% |
| Reading 32 scattered tiles | 527 µs | 363 µs |
| Reading 1,000 consecutive tiles | 0.59 ms | 2.2 ms |
| `check` of the reference run | 14.5 s (the earlier study, 74 rounds) | 5.2 s (86 rounds) |

By proportion, 15,000 satellites with 20,000 tiles each need 2.4 GB and 10 core-seconds. That was not run.

## What it costs
- The term of a class sum has 32 bits that depend on the pixels, not 64. A change of one byte is always found. A change of several is
  missed with a probability of 2^-32, or at worst 2^-25 if every byte changes by 128. Moved tiles keep their 64-bit checksum as well.
- A bad 4 KiB sector in segment 0 destroyed 512 tiles instead of 6 or 7, until the store [repaired it](bugs/bad-sector-destroys-references.md).
- A store is useless without the run's images. `resume` verifies and restores those as before.
- The table grows with the fourth power of `data.tile_size`, since both the crops and their pixels grow with its square. By that
  rule it takes about a minute of CPU time at 64 pixels, where the records would have taken 147 GB.

## Could a bad sector cost less?

Not cheaply. The loss is 512 of a satellite's 20,000 tiles, which the ground archive restores by default. No scheduled fault makes a sector unreadable, so no seed's result depends on it.
None of these options was built, and their sizes are computed.

| Option | Tiles lost | Cost |
|---|---|---|
| Pad each reference to 64 bytes | 64 | 768 MB instead of 96 MB for the reference run, written and synced for every seed |
| Store the references twice | 0 | 192 MB. `corrupt_disk` would have to damage both copies to keep its meaning. |
| One XOR sector for each store | 0 for one bad sector | Only 2.5% more disk. But segment 0 would no longer be an array of rows, which the store, `check`, the fault injector, the simulator and the fault audit each assume. |
| Render a tile whose reference is unreadable | 0 | A disk that fails every read would keep all its tiles, and `check` would lack their terms of the class sums. |

The XOR sector seemed the one to build. A variant of the last row [was built instead](bugs/bad-sector-destroys-references.md).
