# Slow inter-satellite links stopped all training "for lack of energy"

## Symptom
The independent test of the settings found it. With 100 kbit/s crosslinks and 12 Wh to spare, a job that needs under 1 Wh had no
round in 20,000 s.

## Cause
A model hop was priced at the median link: 267 Wh. The relay reserve then reached its cap of 18 Wh, and was withheld also from
rounds without a relay.

## Fix
If the uplinks are over four times as fast as the median link, a direct action is predicted, scheduled and counted as paused with
hops at the uplink's rate. Tiles and standbys keep the price of the mesh. The job takes 16 s and 0.76 Wh.

The first attempt gave that price to leaders in orbit too. The search then switched to a lease after five rounds, which delivered
no round, and the job took 1,107 s and 118 Wh. Pricing standbys at the mesh did not change that; the lease's own bundles are the
likely cost. A lease now gets the lower price only under `aggregator = "orbit"` (696 s, 1.9 Wh).

## Cost
Direct rounds may drain a satellite below the reserve that relaying on the slow mesh would need. They never spend
`energy.reserve_wh`.

## Test
`test_relay_reserve_of_unused_slow_links_does_not_stop_direct_rounds` in `tests/planning/test_slow_resources.py`.
