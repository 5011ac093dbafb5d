# A revoked lease's rounds counted as surplus if the ground then led

**Found by** the independent test of the core. Nine such rounds were in `surplus_round_count` instead of `abandoned_round_count`.

**Cause.** The summary and `check` took the chain after the last lease's committed entries for the live one, whatever the ground had trained since.

**Fix.** A later round of the ground abandons that chain (`results/forks.py`).

**Cost.** For a summary of format 5 or earlier, `check` accepts the result of either rule.

**Test.** `test_rounds_of_a_revoked_lease_are_abandoned_if_the_ground_then_leads` in `tests/results/test_fault_costs.py`.
