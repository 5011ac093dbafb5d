# Tiles held up the checkpoints on slow links

**Found by** `test_job_trains_when_all_links_are_slow`, after a change of the [typical hop](stations-freeze-batteries.md) had shifted its schedules.

**Symptom.** With all links at a tenth of their rate and the policy `full`, the leader trained, but no version reached the ground in 60 s. Before that change, the first had arrived at 58 s.

**Cause.** Tiles left time for bundles only on the links of the leader and its standbys. On a relay's slow link, a checkpoint's hop of 0.6 s was spread over 15 s.

**Fix.** Under a lease, tiles also leave half of each epoch on a link that is measured at under a quarter of its rate. The ground has 4 rounds after 60 s, and 14 instead of 4 after 120 s.

**Not fixed.** The first checkpoint took at least nine hops in a fleet of 16, apparently because each relay tried a link that it did not yet know to be slow.

**Cost.** Tiles cross such links half as fast. Nothing changes without slow links.

**Test.** The one above, in `tests/execution/test_slow_fleet.py`.
