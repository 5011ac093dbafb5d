"""A truncated report is incomplete, so a job that has reached its target awaits the rest."""

import pytest
from msgspec.structs import replace

from orbital_rebalancer.protocol.messages import NodeReport
from orbital_rebalancer.protocol.sum_relay import truncate_reports

EMPTY_REPORT = NodeReport(
    satellite=0,
    previous_epoch=0,
    previous_base_hash=b"",
    refusals=[],
    sample_count=0,
    class_mask=b"",
    checksum=0,
    receipts=[],
    lost=[],
)


@pytest.mark.parametrize("field_name", ["lost", "reclaimed", "unlisted_copies"])
def test_truncated_ranges_mark_the_report_incomplete(field_name):
    ranges = [(first, first + 1) for first in range(0, 2000, 2)]
    report = replace(EMPTY_REPORT, **{field_name: ranges})
    (truncated,) = truncate_reports([report], 1000)
    assert 0 < len(getattr(truncated, field_name)) < len(ranges)
    assert truncated.has_more_losses
    assert not truncate_reports([report], 10**6)[0].has_more_losses
