from orbital_rebalancer.runtime.approval_wait import ApprovalWait


def test_wait_is_exempt_until_its_end_if_no_host_reaches_etcd():
    wait = ApprovalWait(1.5)
    wait.advance_time(0, 0.1)
    assert not wait.is_exempt
    for poll_count in range(1, 101):
        wait.record_reply_count(1, 7)
        wait.advance_time(poll_count, 1.0)
        assert wait.is_exempt
    wait.advance_time(100, 1.0)
    assert (wait.is_exempt, wait.total_s) == (False, 100)


def test_wait_loses_its_exemption_while_another_host_reaches_etcd():
    wait, states = ApprovalWait(1.5), []
    for count in range(1, 7):
        wait.record_reply_count(1, count)
        wait.advance_time(count, 7.5)
        states.append(wait.is_exempt)
    assert (states, wait.total_s) == ([True] * 4 + [False] * 2, 0)
    wait.advance_time(6, 1.0)
    wait.advance_time(7, 1.0)
    assert (wait.is_exempt, wait.total_s) == (True, 1)
