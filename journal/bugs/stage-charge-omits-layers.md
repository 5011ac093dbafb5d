# A stage of a user's module was charged a fraction of its operations

## Symptom
The independent test of the training found two cases. With a `ConvTranspose2d` or a `MultiheadAttention`, a tied sample was charged 18% and 19% of a whole one,
although its untied layers alone executed 64% and 70%. With stochastic depth it was charged 15%, and executed 48%. `check` passed, since it recounts from the same total.

## Cause
A stage costs `sample_flops` minus exact savings. That total counted only calls of `Linear` and `ConvNd` modules, in one pass from seed 0.

## Options
| Option | Result |
|---|---|
| `FlopCounterMode` around a real backward pass | A model is built before the fork, where no backward pass may run. In PyTorch 2.13 it also has no formula for the CPU's attention and LSTM kernels, and ignores the groups in a convolution's weight gradient. |
| Its formulas in a dispatch mode of our own, on the forward pass | Chosen. Each factor that requires a gradient adds the product's operations once more. |
| Stages charged from the mean of a random module's passes | With 64 passes, one block that is skipped half of the time still has a standard error of 12%. |
| No tied stage unless 16 passes have one count | Chosen. Such a module loses a speed-up, which was 2.1-fold in the test. |

## Fix
`pytorch/operations.py` counts, and `pytorch/profiling.py` decides. A module has no tied stage if its count varies with the seed or the input, if it has an operator without
a formula, or if it recomputes activations. `head` needs an evaluation pass within 1.1 times the charged forward pass, which excludes augmentation at test time.
Elementwise operations are still not counted, in a stage as in the whole model. A variation that 16 passes with the initial weights do not show is not detected.

A wrong guess: catching the error of `torch.cond` under the counter was enough. The compiler's cache then made every later pass fail, so the counter resets it.

## Cost
Building a model took 0.55 s of CPU instead of 0.41 s for `conv_net`, and 8.1 s instead of 7.0 s for 12.6 million weights on 64 x 64 tiles (one measurement each).
Both counts are unchanged. A run that started before format 9 keeps its earlier layout, and so its charges.

## Test
`tests/training/pytorch/test_operations.py` compares each stage of seeded combinations of 11 stock blocks with a counted real backward pass.
