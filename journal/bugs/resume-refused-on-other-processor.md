# `resume` refused a run on another processor

## Symptom
The independent test of the model fixes found it. With `ATEN_CPU_CAPABILITY=default` and other BLAS kernels, a module with
a computed table exited 2: "the weights ... have changed". Two of its leads had the same source. A strided buffer of one
element raised a `RuntimeError`, and a tensor in a plain attribute was not compared at all.

## Cause
The [identity](resume-with-changed-factory-weights.md) hashed the bytes of every parameter and buffer that is equal for
two seeds. That includes computed ones, whose last bits depend on the kernel.

## Fix
`run.json` holds three numbers for each such tensor or array attribute: the logarithm of its norm, and two random
projections. `resume` compares them with a tolerance of 1e-4, and names the tensor. Hosts compare only hashes, so the
job id has the sums of these numbers, rounded to 1e-3.

## Other options
Rounding each element before hashing fails, since some element of a large table lies on a boundary. Hashing only
tensors that PyTorch did not compute would miss NumPy's arithmetic.

## Cost
A change below about 0.01% of a tensor is not noticed by `resume`, and one below about 0.1% not between hosts. Hosts with
different processors can still refuse each other if a sum lies on a boundary: by estimate, one module in 300 whose tables
differ by 1e-6. Tensors inside a list or a dictionary are not compared.

## Test
`tests/training/models/test_weight_signatures.py` and `tests/jobs/test_factory_weights.py`.
