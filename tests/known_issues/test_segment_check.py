from known_issues.support import mark_known_issue

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.segments import SegmentCheck
from orbital_rebalancer.records.history import DiskDamaged, Recovered, SegmentRemoved, SegmentSynced


@mark_known_issue("check keeps the tiles of a segment that a disk fault has removed")
def test_aborted_segment_that_reuses_a_lost_number_is_no_violation():
    findings = Findings()
    check = SegmentCheck(4, 56, findings)
    for event in [
        SegmentSynced(4, 3000, [(6, 7)], 56),
        DiskDamaged(4, "stale_disk"),
        Recovered(4, [(8, 16)], None, False, {0: [(8, 16)]}, 0),
        SegmentRemoved(4, 3000, None),
    ]:
        check.apply_event(event, 3)
    assert findings.build_result(0).violations == []
