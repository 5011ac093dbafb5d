# Open: PyTorch's draws on import can differ after `resume`

**Found by** the independent test of the fixes. One file held a model, an algorithm and a policy, and drew a projection on import. `resume` used other values than `run`, and exited 0.

**Cause.** `import_seeded_object` seeds PyTorch only if it is already imported, which it is not if the module is first imported for the algorithm or the policy.

**Status.** No fix was attempted. Importing PyTorch before any module of the user, if the model needs it, should end it.

**Test.** `tests/known_issues/test_import_draws.py`, an expected failure.
