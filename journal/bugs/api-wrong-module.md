# The API ran another scenario's module

## Symptom
The independent test of a researcher's workflow found it. After `first/scenario.toml` had been loaded, a run of
`second/scenario.toml` used `first/my_policy.py`.

## Cause
Loading a scenario appended its directories to `sys.path`, and the worker inherited the whole path. The hash of the
user's code had the same flaw: it was found through `sys.modules` and `sys.path`, and cached by module name.

## Fix
`list_search_directories` builds one scenario's path, for both the worker and the hash. It omits entries that other
scenarios added. It also puts the working directory and the script's directory last, because a notebook in `first/`
showed the same symptom without loading anything. `python -m` drops its implicit entry for the same reason.

## Other options
Replacing the previous scenario's entries in `sys.path` would race between threads, which the API supports.

## Cost
If a module of one name lies both beside the script and beside the scenario, the API now takes the scenario's, as the
command does.

## Test
`test_each_scenario_uses_the_module_beside_it` in `tests/experiments/test_grid_results.py`.
