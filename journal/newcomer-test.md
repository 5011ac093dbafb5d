# Following the manual as a new user

## Method

At commit 8b660379, the manual was followed in a fresh clone, without reading the source, the tests or the journal. The test covered `make run`,
the run of 600 satellites, the tutorial, and nine guides: images, model, compare, the small study, resume, faults, capture, FedBuff and ground training.
The concept pages, the known issues, the limits and the changelog were read afterwards. Several hosts, Slurm and the full study were not tried.

The test also used inputs of its own: 400 UC Merced images in directories with spaces, commas and umlauts; a manifest and a fault table
as a German Excel writes them; and a PyTorch model with BatchNorm and dropout. It combined captures with FedBuff, ground training, fixed durations, faults,
`on_version`, `sweep --forecast`, Ctrl-C and `resume`.

No command crashed, and every check passed. The outputs that the tutorial and those guides show matched, apart from the free memory and disk.
(The `predict` example was run on other images.) A job that trained on the ground while capturing gave the same model after Ctrl-C and `resume`.

## Results that looked wrong

| Observation | Outcome |
|---|---|
| `compare --times` named a winner with the interval "6.25 to 6.25", because two seeds had equal differences. | Fixed in 2717b634. |
| `plan` said that training on the ground "takes about 0 s". | Fixed in cd69c4b4. |
| With `training.target_accuracy = 0.7`, `plan` predicted 4 s under a budget of 0.62 Wh, and 7 s without a budget. The runs took 12.5 s and 6.0 s. | Not fixed here. |
| The README gave 959 s for `ocean`, and its own command gave 200 s. | The table was measured at an older commit. Not changed here. |
| With 500 tiles on each satellite, the policy `full` moved nothing. | No bug. Routing in orbit is charged 4 s, and the job ends at 5.4 s, before a transfer starts. |

## Messages

`tests/cli/test_messages.py`, `test_bad_input.py`, `tests/jobs/preview/test_plan_report.py` and `tests/experiments/test_fixed_duration.py` test these.

| Situation | Before | After |
|---|---|---|
| `--help` | `--check <bool>`, although `--check true` is an error | `--check` |
| Ctrl-C during a run | No output | The `resume` command, and `stopped: interrupted by a signal` |
| A successful run with a fixed duration | `reached_target no` | The line is omitted. The JSON keeps the key. |
| The same in a grid | `reached, 110 s, test accuracy 0.481`, for a duration of 120 s | `reached the horizon, test accuracy 0.481` |
| A run in orbit | `ground_training_s 1,965`, among the measured values | `1,965 (predicted, not measured)` |
| A grid on your own images | "The predictor was not fitted to these images", although every run trains a pilot | No notice |
| A low target | "the target may not be reachable" | The clause is omitted. |
| A fixed duration | A notice about `training.target_accuracy`, followed by one that this key has no effect | Only the second notice |
| `--policy fedavg` | A list of the policies | "fedavg is a training algorithm ... Pass --set training.algorithm=fedavg" |
| `net.py:build` | "'net' is not a package" | Adds "Name the module without .py: net:build". |
| A mistyped run directory | "nothing/scenario.toml is absent" | "it does not exist" |
| Excel's plain CSV with an umlaut | "Save as UTF-8." | 'Save as UTF-8, which Excel calls "CSV UTF-8".' |
| An algorithm in `--policies` that conflicts with a key | The error ended with an unrelated list of variants. | The list is omitted. |

These remain:

- A run that ends at its horizon gives the reason "0 silent satellites, 0 missing tiles" even without faults. The text is part of the commit log, so the guide now explains it instead.
- The last line of a grid with a fixed duration still says "Runs: reached 4", which is the status in `results.csv`.
- A manifest in Windows-1252 is refused, and so is `50%` in a number column. Both errors say what to change.

## Sentences

| Page | Problem | Before | After |
|---|---|---|---|
| `README.md` | `reserve` is not defined | no battery fell below its reserve. | no battery fell below its *reserve*, the charge that it must always keep. |
| `README.md` | A real process, as opposed to what? | real process for each satellite, and a checker | operating-system process for each satellite, and a checker |
| `README.md` | Missing step: where the download goes | First download `EuroSAT_RGB.zip` through the data set's page. Then run: | First download `EuroSAT_RGB.zip` through the data set's page into the root of the clone. Then run: |
| `README.md` | `node` is not defined | - Nodes may fail, but they do not lie. | - Satellites and the ground may fail, but none is malicious. |
| `README.md` | `forecast` is not defined | - A forecast is a median. | - The planner's forecast of a job's time is a median. |
| `tutorial.md` | Why does an unchanged file have settings that differ from the defaults? | Nothing | `init` starts from the *built-in scenario* of 16 satellites. A key that you delete gets its default, and the defaults describe 600 satellites. That is why `validate` lists settings that differ from the defaults, although you have changed nothing. |
| `tutorial.md` | `share` and the five further tables of `plan` are not explained | Nothing | `share` is the part of all tiles that moves. The forecast guide explains the tables that follow this one. |
| `tutorial.md` | `node`, `the ground` and the value `orbit` are not defined | The *leader* is the node that directs the rounds. Here it is a satellite, because the links to the ground are slow. | The *leader* directs the rounds, as the server does in federated learning. It is either the *ground*, meaning the ground stations and their computer, or a satellite. Here it is a satellite (`orbit`), because the links to the ground are slow. |
| `tutorial.md` | The 600-satellite run reached its target of 0.88 with a test accuracy of 0.873. The progress showed round 126, and the summary 63 rounds | The job ends when three versions in a row reach `training.target_accuracy`, which is 0.8 here. This variant also requires that the model recognizes half of the images in every class. | The job ends when three versions in a row reach `training.target_accuracy` on the validation images, which is 0.8 here. The test accuracy can be a little lower. This variant also requires a recall of 0.5 in every class. The progress lines can show more rounds than `round_count`. The leader trains on until it hears from the ground, and those later rounds are not part of the result. |
| `tutorial.md` | The step attributes the whole change to the connectivity | Without the variant, all satellites are connected. | Without the variant, all satellites are connected, and their processors are 100 times as fast. |
| `guides/forecast.md` | `plan` prints `carried tiles`, `floors up to 100`, `placement`, `gain_s` and `cost_s`, which no guide defines | Nothing | The section "Read the other tables" |
| `guides/your-images.md` | Read twice. `charged` is defined only on a concept page | Your real images are larger than these files `data.tile_bytes`, the size that links and storage are charged for | A satellite's real images are larger than your files `data.tile_bytes`, the size of one tile in the simulated links and storage |
| `guides/your-images.md` | The unit of an image? | Store all images in the same unit. Loading fails | Store all pixel values in the same unit, such as reflectance or raw counts. Loading fails |
| `guides/your-model.md` | Read twice: the most common what? | The most common one is that random values must come from PyTorch's default generator. | For example, its random values must come from PyTorch's default generator. |
| `guides/your-model.md` | `module` means a PyTorch module one paragraph earlier | Name the factory as `module:function`. The module may lie | Name the factory as `my_model:build_model`, without `.py`. The Python file may lie |
| `guides/compare.md` | The study shows a speedup of 0.931x for a first policy that is ahead | `speedup` says how many times sooner the first policy had that row's accuracy. It is empty if the first policy was behind. | `difference` is the row's accuracy minus that of the first policy, in percentage points. For `speedup`, take the row's accuracy, and find when each of the two policies reached it and kept it. A speedup of 2x means that the first policy needed half the time. It is below 1 if the row's policy was there sooner and then stalled. It is empty if the first policy does not have that accuracy yet. |
| `guides/compare.md` | A run of 148 versions returned version 64 | Nothing | Its result is the version with the best validation accuracy, which need not be the last. |
| `guides/compare.md` | Is F a percentage? | `fraction:F` The share F of the tiles that `full` would move. | `fraction:F` A part of the tiles that `full` would move. `fraction:0.25` moves a quarter. |
| `guides/compare.md` | The example above it fixes the algorithm | Under every policy, the planner chooses the training algorithm that suits the resulting data. | Unless you set `training.algorithm`, the planner chooses the algorithm that suits the resulting data, under every policy. |
| `guides/compare.md` | `cell` is not defined | for each cell in place of a run. That is a quick way to find the cells that are worth running. | for each row in place of a run. That is a quick way to find the settings that are worth running. |
| `guides/compare.md` | Whose stores, and of what? | the grid deletes its stores and history to save | the grid deletes that run's tile stores and event history to save |
| `guides/study.md` | Read twice | The fleet resembles Planet's, with 207 satellites and 12 ground stations. It starts without any image, and captures 363,492 during the day. | The fleet resembles that of the imaging company Planet, with 207 satellites and 12 ground stations. It starts empty, and captures 363,492 images during the day. |
| `guides/resume.md` | Read twice: `at once` as immediately | If the whole job stopped at once, you get the same model and mission time as without the interruption. | You get the same model and mission time as without the interruption, provided that all of the job's processes stopped together, as they do after Ctrl-C. |
| `guides/resume.md` | Read as: `resume` refuses every in-process run | A run with `--engine in-process` survives Ctrl-C and a kill, but not a power loss or a reboot after a kill. `resume` refuses such a run, and you must repeat it. | A run with `--engine in-process` can also be resumed after Ctrl-C or a kill. It cannot be resumed if the machine lost power, or was rebooted after the run was killed. In these two cases `resume` refuses it, and you must repeat the run. |
| `guides/resume.md` | The printed summary has no `outcome`, and its `silent satellites` are not defined | The summary's `outcome` says why a run ended, and so what you can change: | The printed `reason` says why a run ended. It also counts the *silent* satellites, whose last report did not arrive. `summary.json` has the cause as one word, `outcome`: |
| `guides/resume.md` | `These three keys` follows a table of six rows | These three keys are the only settings of the mission that `resume` can change. | The horizon, the plateau rule and the energy budget are the only settings of the mission that `resume` can change. |
| `guides/faults.md` | Read twice | `stale_disk` The target is killed, and its directory is replaced by a copy from `duration_s` earlier. | `stale_disk` The target is killed, and its directory is rolled back by `duration_s` seconds. |
| `guides/faults.md` | `node` is not defined | A `target` is a node's name, or several names joined by `;`. | A `target` is a name such as `sat3`, or several names joined by `;`. |
| `guides/capture.md` | Read twice: a forecast that is early | If the labels are skewed, its forecast is too early, and shows none | If the labels are skewed, it predicts too short a time, and shows none |
| `guides/ground-training.md` | Read twice | That is often sooner if the satellites rarely meet | That often reaches the target sooner if the satellites rarely meet |
| `guides/ground-training.md` | `both sites` and `the sooner one` | forecasts both sites before the job starts, and uses the sooner one for the whole job. | forecasts training in orbit and on the ground before the job starts, and uses the faster site for the whole job. |
| `concepts/round.md` | The scenario of every guide has 49 kB, not 27 MB | A stored tile has 16 × 16 pixels by default, and stands for an image of 27 MB. | A stored tile has 16 × 16 pixels by default. It stands for an image of 27 MB in the reference scenario, and of 49 kB in the built-in one. |
| `concepts/round.md` | Behind it in the orbit? | Each satellite adds the updates of those behind it to its own, | Each satellite adds its own update to those that it relays, |
| `concepts/leading-from-orbit.md` | Read twice | The planner chooses the leader that it predicts to be sooner. | The planner chooses the leader with which it expects to reach the target sooner. |
| `concepts/leading-from-orbit.md` | Read twice | Satellites have no real clocks here. A *time service* | The satellites' processes do not follow the wall clock. A *time service* |
| `concepts/promises.md` | Sending what? | While a satellite leads, the ground usually postpones sending until the target is reached. | While a satellite leads, the ground usually waits until the target is reached before it sends the missing tiles. |
| `concepts/glossary.md` | The glossary lacks the built-in scenario | Nothing | Built-in scenario: The scenario of 16 satellites that `init` writes, and that a command uses if you name no file |
| `concepts/glossary.md` | The glossary lacks the ground | Nothing | Ground: All ground stations and the computer behind them |
| `concepts/glossary.md` | The glossary lacks the node | Nothing | Node: A satellite, or the ground |
| `concepts/glossary.md` | The glossary lacks the pilot | Nothing | Pilot: Short training trials before a job, which measure how fast the model learns |
| `concepts/glossary.md` | The glossary lacks the reserve | Nothing | Reserve: The charge below which a battery must never fall |
| `concepts/glossary.md` | The glossary lacks the stage, which the changelog and a guide use | Nothing | Stage: A part of the training in which only some of the model's values are free, so that a round costs less |
| `reference/input-formats.md` | Excel's plain CSV with an umlaut is refused, and no page names the encoding | are tables, in CSV or `.xlsx`. You rarely | are tables, in CSV or `.xlsx`. A CSV file must be UTF-8, so choose "CSV UTF-8" in Excel. You rarely |
| `reference/results.md` | Runs without a target have the status `reached` | The run reached or missed its target, and broke no promise. | The run reached or missed its target, and broke no promise. A run with a fixed duration counts as `reached` if it trained until its horizon. |
| `reference/limits.md` | `ceiling` is not defined | for targets near the model's ceiling, | for targets near the model's best possible accuracy, |
