# A diverging `local_muon` run ended with a traceback

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `server_learning_rate = 1e18` gave `LinAlgError: Singular matrix` and exit 1.
- **Cause:** an overflowed factor was inverted before the update was tested for divergence. `local_kfac` has
  the same call.
- **Fix:** a `LinAlgError` in a built-in algorithm's local training is divergence. A custom algorithm's error
  is still shown. Six rounds of every built-in algorithm with rates of 1e6 to 1e18 raised no other error.
- **Cost:** none.
- **Test:** `tests/training/algorithms/test_divergence.py`.
