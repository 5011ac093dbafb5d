# A ranking of accuracies dropped infeasible runs

**Found by** the independent test of the clients, and the follow-up of its leads. `compare --times` named a winner that was infeasible on 5 of 10 seeds. A name that was infeasible on every seed left the others without a winner, although one was 42 points ahead.

**Cause.** Times and accuracies had a ranking each. Only that of times counted an infeasible run as a miss. Both ranked on the seeds that all names had, so a dropped run removed its seed for everyone. Sweeps with a fixed duration had the same bug.

**Options.** An infeasible run could count with its initial model. It has none, and a name with 90% on nine seeds and no run on the tenth would still beat one with 80% on all, which a comparison of times forbids.

**Fix.** `_rank_seed_values` holds the rule for both: the fewest misses win, and values decide among equals. The conclusion counts each name's infeasible seeds, and the seeds that are omitted because a run is unfinished or failed the check. The means of `accuracies.csv` remain those of the `run_count` valid runs.

The explanation also described the first tied name, even if that was identical to the best one: "0.00 points below. More seeds may decide it." It now describes the first undecided name, and lists the identical ones.

**Cost.** None.

**Tests.** `test_infeasible_run_counts_against_its_name` and the two tests after it in `tests/experiments/test_ranking.py`.
