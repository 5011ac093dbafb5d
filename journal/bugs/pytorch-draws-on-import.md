# A module's PyTorch draws on import differed after `resume`

## Problem

A user's module is imported with seeded generators, but PyTorch's was seeded only if PyTorch was already loaded. `run` built the model first, which
loads PyTorch. `resume` had a stored profile, and so imported the algorithm or policy first. If one module held both, its draws differed without an error.

## Options

| Option | Verdict |
|---|---|
| Import PyTorch first if the model needs it | It leaves the bug for a policy that uses PyTorch beside a built-in model. |
| Always import PyTorch first | It would slow every plug-in that does not use PyTorch. |
| Seed PyTorch at the moment when the user's module imports it | Chosen. A temporary finder wraps the execution of `torch`. |

The order of imports was a second cause, for every generator: a helper that two plug-ins import draws after whichever comes first. Every start now imports the
model, the algorithm, the policy and the predictor in that order.

`tests/training/pytorch/test_import_determinism.py` compares the draws with and without an earlier import of PyTorch.
