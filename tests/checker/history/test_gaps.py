"""Evidence that a host lost is counted, and excuses nothing else."""

import pytest
from msgspec.structs import replace
from support.recording import FIRST_REMOTE_SATELLITE, get_codes, split_hosts

from orbital_rebalancer.checker.tiles.ownership import list_initial_ranges
from orbital_rebalancer.records.history import (
    Debited,
    DiskDamaged,
    EpochStarted,
    HostStopped,
    ReceiptIssued,
    Recovered,
    Sent,
    Trained,
)

pytestmark = pytest.mark.processes


def find_epoch_start(events, epoch):
    return events.index(EpochStarted(1, epoch))


def lose_power(run, recovered_ranges, *evidence):
    """Drop host 1's events from epoch 3 on, and restart it after the last epoch."""
    split_hosts(run)
    remote = run.files[1]
    del remote[find_epoch_start(remote, 3) + 1 :]
    recovery = Recovered(FIRST_REMOTE_SATELLITE, recovered_ranges, *evidence)
    run.files.append([replace(remote[0], checksum_sums=None), recovery, HostStopped()])


def test_two_complete_hosts_are_fully_verified(run):
    split_hosts(run)
    result = run.check()
    assert (result.violations, result.unverified_count) == ([], 0)
    assert {result.verdict, *result.promises.values()} == {"passed"}


def test_lost_tail_is_unverified(run):
    lose_power(run, [(0, int(run.records[0].initial_counts.sum()))])
    result = run.check()
    assert result.violations == []
    assert result.unverified["contribution-not-trained"] > 0


def test_lost_tail_does_not_excuse_earlier_epochs_or_other_hosts(run):
    for host_index, epoch in ((1, 2), (0, 4)):
        recording = type(run)(**vars(run))
        split_hosts(recording)
        events, remote = recording.files[host_index], recording.files[1]
        events.remove(next(e for e in events if type(e) is Trained and e.epoch == epoch))
        del remote[find_epoch_start(remote, 3) + 1 :]
        assert get_codes(recording.check()) == {"contribution-not-trained"}


def test_power_loss_does_not_excuse_lost_tiles(run):
    lose_power(run, [])
    result = run.check()
    assert get_codes(result) == {"tile-lost"}
    assert result.verdict == result.promises["P1"] == "violated"
    assert result.promises["P3"] == "incomplete"


def test_damage_that_a_missing_sync_could_explain_is_unverified(run):
    lose_power(run, [], 0, True)
    result = run.check()
    assert (result.violations, result.unverified["tile-lost"]) == ([], 1)


def test_lost_tail_may_hide_that_the_journal_was_longer(run):
    initial_ranges = list_initial_ranges(run.records[0])[FIRST_REMOTE_SATELLITE]
    lose_power(run, initial_ranges, 0, False)
    del run.files[1][find_epoch_start(run.files[1], 1) + 1 :]
    result = run.check()
    assert (result.violations, result.unverified["tile-lost"]) == ([], 1)


@pytest.mark.parametrize("is_journal_complete", [False, True])
def test_loss_of_unrecorded_tiles_is_a_violation_if_the_journal_covers_their_epoch(
    run, is_journal_complete
):
    initial_ranges = list_initial_ranges(run.records[0])[FIRST_REMOTE_SATELLITE]
    receipts = (event for event in run.files[0] if type(event) is ReceiptIssued)
    epoch = min(event.epoch for event in receipts if event.satellite == FIRST_REMOTE_SATELLITE)
    lose_power(run, initial_ranges, 500, False, {}, epoch + is_journal_complete)
    del run.files[1][find_epoch_start(run.files[1], 1) + 1 :]
    result = run.check()
    assert get_codes(result) == ({"tile-lost"} if is_journal_complete else set())
    assert ("tile-lost" in result.unverified) != is_journal_complete


def test_power_loss_does_not_excuse_recorded_tiles_without_evidence(run):
    lose_power(run, [], 2**30, False)
    assert get_codes(run.check()) == {"tile-lost"}


def test_lost_tail_may_hide_an_injected_disk_fault(run):
    lose_power(run, [])
    run.edit_scenario("faults", random_per_epoch=1.0)
    result = run.check()
    assert (result.violations, result.unverified["tile-lost"]) == ([], 1)


def test_replaced_machine_explains_lost_tiles(run):
    lose_power(run, [])
    run.files[2].insert(1, DiskDamaged(FIRST_REMOTE_SATELLITE, "replaced"))
    run.stores[FIRST_REMOTE_SATELLITE] = {}
    result = run.check()
    assert result.violations == []
    assert result.counts["missing_tile_count"] > 0
    assert result.verdict == "incomplete"


def test_absent_host_is_unverified(run):
    split_hosts(run)
    del run.files[1]
    run.stores = {index: run.stores[index] for index in range(FIRST_REMOTE_SATELLITE)}
    result = run.check()
    assert result.violations == []
    assert result.unverified["final-store-incomplete"] == 8
    assert result.verdict == result.promises["P1"] == "incomplete"
    tile_count = result.counts["missing_tile_count"] + result.counts["verified_tile_count"]
    assert tile_count == run.records[0].initial_counts.sum()


def test_repeated_execution_is_a_violation(run):
    first, stop = (find_epoch_start(run.events, epoch) for epoch in (2, 3))
    repeated = [
        event
        for event in run.events[first:stop]
        if (type(event) is Sent and event.source < len(run.stores))
        or isinstance(event, Debited | Trained)
    ]
    run.events[stop:stop] = repeated
    assert get_codes(run.check()) == {"uncharged-repeat"}


def test_repeat_whose_rewind_event_may_be_lost_is_unverified(run):
    index, sent = run.find_event(Sent, lambda event: event.epoch == 3)
    run.events.insert(index, replace(sent, term=2))
    lose_power(run, [(0, int(run.records[0].initial_counts.sum()))])
    result = run.check()
    assert "uncharged-repeat" not in get_codes(result)
    assert result.unverified["uncharged-repeat"] == 1


@pytest.mark.parametrize("has_initial_tiles", [True, False])
def test_file_that_ends_before_epoch_1_needs_only_the_initial_tiles(run, has_initial_tiles):
    initial_ranges = list_initial_ranges(run.records[0])[FIRST_REMOTE_SATELLITE]
    lose_power(run, initial_ranges, 0, False)
    run.files[1][1:] = [Recovered(FIRST_REMOTE_SATELLITE, initial_ranges * has_initial_tiles, 0)]
    result = run.check()
    assert get_codes(result) == (set() if has_initial_tiles else {"tile-lost"})
    assert result.unverified["tile-lost"] == 1
