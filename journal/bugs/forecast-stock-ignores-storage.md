# A forecast moved tiles into full stores

**Found by** the independent test of the planner. With `data.storage_bytes` equal to what each satellite holds, `plan` moved 5,153 tiles and predicted 1,262 s. The run moved none, and took 3,257 s.

**Cause.** The routes of the tiles that travel with a leader know nothing of storage. A real epoch applies it when it packs them, but a forecast's stride limited them only by the links' time.

**Fix.** A stride also limits each route by its target's free storage. The same job now has a forecast of 3,273 s without moves, and takes 3,281 s.

**Test.** `test_forecast_moves_no_tile_into_a_full_store`.
