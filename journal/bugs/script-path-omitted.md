# A directory that a script added to `sys.path` did not reach the worker

## Symptom
The independent test of the clients suspected it, and a test through the API confirmed it. After one scenario had been
loaded, `if p not in sys.path: sys.path.append(p)` with its directory had no effect on other scenarios. It was a regression
of [the separation of scenarios](api-wrong-module.md).

## Cause
The loader's entry equalled `p`, so the script added none. The worker's path omits the entries of other scenarios.

## Fix
The loader's entries end with a separator, so they differ from the script's.

## Other options and wrong guesses
Searching other scenarios' directories last would let an absent module resolve to another project's.

## Cost
A script that spells `p` with a final separator must still append it unconditionally.

## Test
`test_directory_that_the_script_adds_after_a_scenario_reaches_the_worker` in `tests/experiments/test_grid_results.py`.
