# Users' PyTorch modules

## Problem
Satellites are forked processes that exchange one flat vector, and a seed must fix the model. An
arbitrary module can break each of these: threads hang after a fork, buffers are outside the vector,
and dropout uses a global generator.

## Decisions
| Question | Options | Choice |
|---|---|---|
| Who runs SGD | `torch.optim`, or our loop | Ours. The module's parameters and gradients are views of two flat vectors, so clipping, partial batches and logit adjustment exist once and nothing is copied per step. |
| Which layers to refuse | A list of types; any module with buffers; a probe | Batch normalization by type, the rest by a probe that compares the state before and after a forward pass. A list misses `spectral_norm` and users' own layers. Refusing all buffers would refuse constant ones. |
| Constant random buffers | Send them; build them from the run's seed; from a fixed seed | A fixed seed, so that every process has the same ones without knowing the run. Exports include them. |
| The import path in an exported file | Import it; require it again | Require it (`--factory`). Otherwise a safetensors file could call any importable function. |

## Measured
`examples/custom_model.py` (19,690 parameters) takes 2.8 ms a step against 0.51 ms for `patch_cnn`
in the same process (Haswell kernel). Training raises a forked process's private memory from 2.9 to
8.9 MiB. Both models were at 0.762 after 25 rounds on 12 satellites (EuroSAT, `ocean`, no moves).

A child forked after the parent had used four OpenMP threads trains without hanging, and gets the
parent's result bit for bit, once the thread count is set to one. A test keeps that case.

## Later: buffers, statistics and a rehearsal

Refusing BatchNorm refused every stock network. And five kinds of module passed the forward checks
and failed later: in the backward pass (an in-place addition), in evaluation (a tuple, autocast) or at
the export (a bfloat16 buffer, extra state). The last three now work, and the first two are refused.

| Question | Options | Choice |
|---|---|---|
| Finding late failures | More special checks; a real round in the launcher; one in a forked child | The child. Checks only cover known kinds, a backward pass in the launcher can make autograd unusable after a fork, and a child also contains a crash. |
| Which buffers travel | All; those of BatchNorm; those that a probe sees change | The probe. It covers `spectral_norm`, and keeps the flat vector of every formerly accepted module. |
| Running statistics | The layer's momentum; replace them each round | The first batch replaces them. With one batch a round, a momentum of 0.1 would lag by ten rounds. Not measured. |
| Which layers yield Kronecker factors | By type; by type and use | `Linear` and ungrouped `Conv2d` whose parameters the autograd graph reads once. A tied weight's gradient is not the product of one call's inputs and gradients. |
| Operation counts | `FlopCounterMode`; forward hooks | Hooks, which need no backward pass. They equal its count on `conv_net`, and elsewhere err low, which overcharges the optimizers. |
| Whether weights are pretrained | A key; compare two seeds | Two seeds, unless the factory sets its own. |

A wrong assumption: buffers were held to the limit of 1,024 that detects a diverged parameter. The
first batch changed a variance of timm's pretrained ResNet-18 by 5,700. Buffers now have their own unit.

`conv_net` takes 2.8 ms for a gradient of 16 tiles and 15.8 ms for 128 (one core of a busy Zen 5,
channels last). Without oneDNN it takes 7.5 and 45 ms. bfloat16 gained at most 1.1x, so it is float32.
