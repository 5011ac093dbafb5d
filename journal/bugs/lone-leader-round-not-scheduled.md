# The search chose rounds of the leader alone, and the whole slow mesh trained

**Found by** following a report that a forecast had risen fivefold since the release, with crosslinks of 30 Mbit/s. That scenario
was not recorded. A sweep of the built-in one found a rise with `aggregator = "orbit"` and uplinks of 1 Gbit/s:

| Seeds 0, 1 and 2 | Release 0.3.0 | Before this fix | After it |
|---|---|---|---|
| Forecast, s | 93, 95, 111 | 232, 228, 230 | 96, 95, 95 |
| Run, s | 102, 87, 107 | 125, 158, 158 | 91, 92, 92 |
| Energy, Wh | 45, 44, 54 | 72, 87, 94 | 47, 46, 48 |

**Cause.** The search decided on direct rounds of 0.4 s, and the scheduler ran rounds of 33 s with 13 trainers. It chose standbys,
and a leader that is low on energy does not train beside standbys. In the release the mesh's relay reserve soon ruled the standbys
out. [A later fix](slow-crosslinks-block-training.md) lifted that reserve for direct actions, also if the round used the mesh.

**Fix.** A lease that has the lower reserve first drafts the direct round, as it does under an energy budget. A direct round has no
standbys. Either half alone changes nothing: the first was tried by itself, and without it no direct round is drafted.

**Cost.** A second draft if the direct one fails. A leader that trains alone has no standby. Of twelve forecasts at 10 to
100 Mbit/s, two fell and ten did not change.

**Test.** `test_leader_trains_alone_if_the_search_has_decided_so_on_a_slow_mesh` in `tests/planning/test_slow_resources.py`.
