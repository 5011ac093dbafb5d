"""Environment variables that must be set before NumPy is imported."""

SINGLE_THREAD_ENVIRONMENT = dict.fromkeys(
    ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS"), "1"
)
"""A run forks its satellites, which is unsafe once a BLAS thread pool exists."""
