# A factory that returns `torch.compile(module)`

`validate` hung. The first forward pass compiled in the main process and started Inductor's thread pool. A forked worker then
compiled the backward pass, and waited for threads that the fork had not copied.

| Option | Finding (PyTorch 2.13, CPU) |
|---|---|
| `TORCHINDUCTOR_COMPILE_THREADS=1` | Ends the hang, but every worker still compiles. For a model of 330 parameters, on two cores that other jobs shared, the first step took 79 s, and the first with another batch size 11 s. An eager step took 2 ms. It also needs a C++ compiler on every host. |
| `torch._dynamo.config.disable` | With `fullgraph=True`, the pass raises "found no compiled frames". |
| `TORCHDYNAMO_DISABLE=1` | Not tried. `torch.compile` would return the bare module, so the tensors would lose the prefix `_orig_mod.` that users' checkpoints have. |
| `torch.compiler.set_stance("force_eager")` | Chosen. It keeps the wrapper and its names, and works with `fullgraph=True`. It exists since PyTorch 2.6, which is now the minimum. |

The hang also hid a wrong result. A forward hook that was registered after the first compiled pass was called 0 times in the next
pass. K-FAC and related algorithms observe layers through such hooks.

I also expected the gradient to depend on the batch sizes that a worker had seen before, since a second size causes a recompilation
with dynamic shapes. One trial showed no difference. The compiled gradient did differ from the eager one, in 283 of 330 values.
