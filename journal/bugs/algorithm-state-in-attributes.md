# An algorithm with state in `self` gave another model on each engine

## Symptom
The independent test of the clients found it for a `ClientAlgorithm`, and the test of the leads for a `ServerOptimizer`. A top-k client that kept its
residual in `self` reached 0.258 on real processes, and 0.294 in-process. Both runs exited 0 and passed `check`. `run` uses the first engine, and grids the second.

## Cause
A process builds one client and one server object. In one process, each satellite therefore added the previous satellite's residual, and a leader and its
standbys stepped the same momentum. The trial rounds looked for such state only in clients, and only with a PyTorch model. A restart also forgets it.

## Options
| Option | Verdict |
|---|---|
| One object for each satellite | The engines would agree, but a restart, a `resume` or a model worker would still change the result. |
| A new object for each call | All runs would agree, on an algorithm without the momentum that its author wrote. |
| Refuse any change of an attribute | It also refuses caches and scratch arrays, which are harmless. |
| Call twice with equal tasks, and compare the results | It misses a counter that matters only after the three trial rounds. |
| The same, and compare the attributes after both calls | The first fix. A cache is equal after both, and a counter is not. The independent test of that fix passed a running maximum through it, which is equal after both too: 0.134 against 0.124. |
| The same, and repeat each call on a new object | The second fix. Its independent test passed a running maximum in a module's dictionary: 0.1335 on processes, and 0.124 in-process. |
| Compare the module's globals before and after a call | It would refuse caches and scratch arrays. |
| The second fix, and a round in a new process after the same and after other samples | Chosen. A value from the first call never changes within one process, so only a new one shows it. |

The independent test of the clients then passed two more through it. A PyTorch scheduler in an attribute gave 0.455 on processes and 0.391 in-process, because only numbers, arrays and containers
were compared. The comparison now enters other objects, tensors and random generators, but not loggers, files or this package's objects. And a server's first loss in a module escaped under
`training.whitening`, because the new processes ran only a job's first round, which then takes no step. They now run its second and third.

The independent test of that fix found a false refusal: a PyTorch optimizer that each call creates anew has new tensors as keys. Such keys are now compared by their position. It also passed `itertools.count`
through it, so an iterator that an attribute keeps from one call to the next is refused.

## Fix
The trial rounds apply the last option to `train` and `compute_step`, under every model. The error names the class, and the attribute or the difference.

## Cost
A user's algorithm takes five more trial steps of the server, up to four more trial sums, and four more calls of its constructors. A counter that only serves logging is now refused too, as is an attribute with uninitialized memory.
A run that has already started is not tested again. The five new processes take two rounds of ten samples each. A global variable that first matters after the trial rounds is not detected.

## Test
`test_state_in_an_attribute_or_a_module_is_refused` in `tests/training/algorithms/test_user_algorithms.py`. `test_state_outside_the_task_is_refused` in
`tests/cli/test_plugin_side_effects.py` used to assert that a built-in model permits such state. It now asserts the refusal.
