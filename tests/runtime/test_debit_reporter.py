"""A debit reaches the coordinator before any effect of its load does."""

from orbital_rebalancer.runtime.debit_replication import FRAME_DECODER, DebitReporter

from orbital_rebalancer.records.history import EVENT_DECODER, LoadDebited


def test_receiver_forwards_the_debit_of_a_sender_that_never_replies_to_each_coordinator():
    frames = []
    sender, receiver = (DebitReporter(2, lambda *item: frames.append(item)) for _ in range(2))
    expected = [LoadDebited(0, "send", [(0, 1, 5)]), LoadDebited(1, "receive", [(0, 1, 3)])]
    sender.add_debit(expected[0])
    sender.queue_frame(1, b"parcel")
    assert frames[1:] == [(1, b"parcel")]
    receiver.add_report(FRAME_DECODER.decode(frames[0][1]))
    receiver.add_debit(expected[1])
    for coordinator in 2, 3:
        frames.clear()
        receiver.queue_frame(coordinator, b"status")
        (endpoint, report), reply = frames
        assert (endpoint, reply) == (coordinator, (coordinator, b"status"))
        assert list(map(EVENT_DECODER.decode, FRAME_DECODER.decode(report).lines)) == expected
