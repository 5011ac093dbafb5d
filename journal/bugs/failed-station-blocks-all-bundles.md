# One failed station of two stopped every delivery

**Found by** the independent test of the core. After the faster of two stations had crashed, no version followed. The ground
revoked 12 leases of a healthy leader in 600 s, and 64 rounds were abandoned.

**Cause.** A failed downlink excluded only its contact. Each detour reached the same station through another satellite, until
the parcel was dropped. A failed uplink was blamed on the relay, although the other station might need that relay.

**Fix.** The router prefers stations without a failed contact, if that is at most 30 s later. Each further failure at a station
multiplies the 30 s by 10. The ground tries a relay again from another station if no other route exists. A leader routes
its bundles around the stations at which its last notice failed, so that a checkpoint need not pay for a failed hop first.

**Cost.** A second route search for a parcel whose best route uses such a station.

**Test.** `test_bundles_avoid_a_failed_station` in `tests/protocol/orbit/test_failed_leaders.py`.
