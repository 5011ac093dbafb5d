"""A release is withheld if it rests on a report from before a stop or an exclusion."""

import numpy as np
import pytest

from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.protocol.state.retention import (
    build_retained,
    list_kept_ranges,
    release_copies,
    select_stale_releases,
)
from orbital_rebalancer.runtime.files.stale_release_file import StaleReleaseFile

COPY = [(12, 15)]
EXCLUSION = {"exclusion-1": [(0, 20)]}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "stale-releases.json"


def list_withheld_tiles(path, report_epoch):
    """Return what a new process of satellite 0 withholds of a release of COPY in report_epoch."""
    ownership = Ownership.from_counts(np.array([[10], [10]]))
    retained = build_retained([(*COPY[0], 0, 1)])
    retained = release_copies(retained, ownership, np.ones(2, bool), 1, report_epoch)
    rows, row_counts = list_kept_ranges(ownership, retained, has_archive=False)
    return select_stale_releases(rows[: row_counts[0]], StaleReleaseFile(path).read_tiles())


def test_lasting_exclusion_withholds_only_earlier_releases(path):
    file = StaleReleaseFile(path)
    for epoch in range(5, 10):
        file.add_causes(epoch, EXCLUSION)
    assert [list_withheld_tiles(path, epoch) for epoch in (4, 5, 6)] == [COPY, COPY, []]


@pytest.mark.parametrize(
    "causes_by_epoch",
    [
        {5: EXCLUSION, 6: {}, 7: {}, 8: EXCLUSION},
        {5: EXCLUSION, 6: EXCLUSION, 7: EXCLUSION, 8: EXCLUSION | {"exclusion-2": [(0, 20)]}},
        {5: EXCLUSION, 8: EXCLUSION},
        {5: {"start-1-1": COPY}, 6: {"start-1-1": COPY}, 7: {}, 8: {"start-1-2": COPY}},
    ],
    ids=["same_host", "another_host", "missed_epochs", "second_start"],
)
def test_second_cause_withholds_the_releases_since_the_first(path, causes_by_epoch):
    file = StaleReleaseFile(path)
    for epoch, causes in causes_by_epoch.items():
        file.add_causes(epoch, causes)
    assert [list_withheld_tiles(path, epoch) for epoch in (7, 9)] == [COPY, []]


def test_second_resume_keeps_the_stale_releases_of_the_first(path):
    StaleReleaseFile(path).add_causes(5, {"start-0-1": COPY})
    StaleReleaseFile(path).add_causes(9, {"start-0-2": [(14, 18)]})
    assert [list_withheld_tiles(path, epoch) for epoch in (4, 8)] == [COPY, [(14, 15)]]


def test_corrupt_file_is_replaced(path):
    path.write_bytes(bytes(8))
    StaleReleaseFile(path).add_causes(5, EXCLUSION)
    assert list_withheld_tiles(path, 4) == COPY
