# A stage that was judged before its first counted round

`test_crashed_satellites_return_on_their_ports` ended with a `ZeroDivisionError` in `_is_slowed_by_tiles`, which was new and divides a stage's training by its rounds.
That job has a crash in every epoch. Its first stage saved no time, and so was due for release while the stage's round count was still 0.

Scarce tiles cannot explain a flat accuracy before any round, so the function now returns false in that case. The test that found the bug is its regression test.
