# With `data.plane_images`, the policy `free` trained on images that no satellite held

**Found by** the independent test of the clients. `free` trained on 112 source images, and `full-first` on 28. On EuroSAT with `plane_shards`, about 16 points of other data appeared as the cost of the skew.

**Cause.** A tile's image came from the plane of its first owner. Under `free`, that is its balanced owner, and every plane owns every class.

**Fix.** `TileArchive` takes the plane from the scenario's own placement. Balancing keeps each class's total, so a tile id now has the same pixels under every policy. A run that began before format 9 keeps its pixels, because its stores refer to them.

**Cost.** One more array of offsets. Without `data.plane_images`, nothing changes.

**Test.** `tests/jobs/test_free_placement.py`.
