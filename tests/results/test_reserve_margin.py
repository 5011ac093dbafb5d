"""The summary's reserve margin omits the plans that a satellite has never debited."""

from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.facts import NOT_DEBITED
from orbital_rebalancer.records.history import Debited, EpochStarted, HostStarted
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.unreported_refusals import find_unreported_refusals
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter


def test_last_epoch_counts_once_the_job_has_finished_after_its_commit(tmp_path):
    (directory := RunDirectory(tmp_path)).history.mkdir()
    history = HistoryWriter(directory.history / "host-0-1.jsonl")
    history.write(HostStarted(FORMAT_VERSION, 0, 0, 2, None, 1))
    for epoch in 1, 2:
        history.write(EpochStarted(1, epoch))
        history.write(Debited(0, epoch, 0, 60.0, Admission.ALL, []))
    history.close()
    unreported = {(1, 0): {0, 1}, (2, 0): {0, 1}}
    refusals = [(epoch, 0, 1, NOT_DEBITED) for epoch in (1, 2)]
    assert find_unreported_refusals(directory, unreported, 0) == refusals[:1]
    assert find_unreported_refusals(directory, unreported, 2) == refusals
