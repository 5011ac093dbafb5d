# Rewriting the manual

## The problem

At commit 1e7ce313, the README and `docs/` had 58,000 words, and the changelog 7,650. Each bug fix had added a
sentence, and each attempt to keep the pages short had compressed those sentences further. A new user could run every command, but could not
understand sentences such as "Nor is a lost directory after a `stale_disk` fault without effect". The pages followed the packages of the code, so
"use my own images" began with the rules for ambiguous directory trees. No example showed its output.

## Options

| Option | Result |
|---|---|
| Edit the pages sentence by sentence | Rejected without a trial. The five sample rewrites in the style guide grew from 98 to 128 words, so clear sentences alone would have given about 75,000 words. |
| Rewrite by task, and delete the detail | Short, but the rules of the planner and the protocols would then exist only as code and in 500 bug files. |
| **Rewrite by task, and move the detail** | Chosen. |

## Where each kind of text went

| Kind | Now in |
|---|---|
| A task | One section of a guide, with an example and its output |
| A promise and its limit | `docs/concepts/promises.md`, `docs/reference/failures.md` and `limits.md` |
| Commands, keys, the API, records and violation codes | Generated from the source by `docs/tools/generate_reference.py`. A test fails if a page is outdated. |
| A threshold | Its constant. They were already named constants, so the manual had been a second copy. |
| A refused input | Its error message, which already named the cause |
| The rules of the planner, the protocols and the readers, and the methods of verification | [rules/](rules/), unchanged and dated |
| An upgrade step | The changelog, if ignoring it gives no error that explains itself |

The meanings of the violation codes moved into `checker/codes.py`. The list of codes had been in the source and their meanings in the manual.

## The outputs are refreshed, not tested

The tests execute every example, but do not compare its output. Another BLAS kernel changes accuracies, and with them round counts and even the chosen
algorithm, so a comparison would be a flaky test. `docs/tools/refresh_outputs.py` runs the examples and rewrites the outputs instead. Only a shown exit status is
compared. The outputs can therefore be older than the code.

## What running the examples revealed

The old examples only had to exit 0. Reading their output, and running the commands that no test ran, showed these gaps:

- A policy and a move table both moved no tile. The built-in job reached a low target in 4 s, and a satellite is charged 4 s for its first routing solve.
- A comparison of `planned` with `full` compared two runs without a move, and declared a winner at a ratio of 1.00000. The guide now compares under
  `fedavgm`, where moving gains 2.3 times.
- The move of the packages had removed a documented import path, `runtime.etcd_cluster`. A test now resolves every import path that the manual names.
- The study needed a land-cover grid, and no page said how to make one. `examples/convert_landcover.py` now reproduces the benchmarks' grid exactly.

## Measurements

The README and `docs/` now have 24,700 hand-written words by `wc -w`, and 11,300 generated ones. That excludes the benchmarks' page. The changelog has 1,300.

On two cores of a busy machine, the manual's tests took 638 CPU seconds before the rewrite, and 436 after it. They now execute 17 pages instead of 14,
but most examples use the in-process engine, and the README no longer repeats the tutorial's run.
