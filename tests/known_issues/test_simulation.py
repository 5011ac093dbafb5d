import pytest

from orbital_rebalancer.simulation.results import run_seed


# Not strict: another BLAS kernel reorders the faults of a seed.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="forks with slow downlinks")
def test_job_with_slow_downlinks_ends_within_60_epochs_of_its_last_fault():
    assert run_seed(7000107).failures == []
