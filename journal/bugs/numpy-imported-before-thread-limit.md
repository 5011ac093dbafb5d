# The command used a BLAS thread for each core

## Symptom
The reproduction of [the dropped transfer](large-transfer-dropped.md) timed out after its fix. A job of three rounds took 378 s on three cores, with each model worker at 141% of a core.
The first guess was a busy loop in the new wait. A stack dump showed only matrix products. No release had this bug.

## Cause
The fix for the ground's tiles imported a constant from `records.ground` at the top of `cli/run.py`. That loaded NumPy before the command had set `OPENBLAS_NUM_THREADS`.

## Fix and cost
The function imports the constant. The whole reproduction, with both engines, now takes 65 s.

## Test
`tests/cli/test_bad_input.py` already asserts that the command's modules do not import NumPy. It had not been run for that change.
