# Weight decay shrank layers that get no gradient

## Symptom
The independent test of the clients found it. A loaded backbone under `torch.no_grad()` was exported at 0.64 times its weights after 113 rounds.

## Cause
Every matrix with `requires_grad` decayed, in the server's step and in the steps of `local_muon`. PyTorch's optimizers skip a parameter without a gradient. Layers before a `detach()`, with a discarded output, or used only in evaluation shrank too.

## Fix
The layout lists the tensors outside the traced autograd graph, and they decay only in a step in which they have a gradient. Runs that 0.3.0 began keep the old step, which must reproduce their lost states.

## Failed attempts
The first fix covered only the server's step; the test over all algorithms showed `local_muon`. Freezing the tensors was rejected, because one traced pass cannot show that a layer never trains. A refusal would reject modules that 0.3.0 accepts.

## Cost
A layer that stochastic depth skipped in the trace does not decay in a round in which every satellite skips it. Tensors without a gradient are still sent and quantized, unless `requires_grad` is false.

## Test
`tests/training/pytorch/test_detached_weights.py`.
