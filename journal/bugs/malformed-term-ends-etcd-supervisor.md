# A flipped bit in a leader's id ended the supervisors of etcd

## Symptom
`test_client_reads_a_malformed_head_from_another_member` failed once, on a busy machine. Two members had stopped in the same millisecond, without a message, and never restarted.
The first guess was that each had judged itself corrupt, but neither had written the marker for that.

## Cause
The test makes a leader's id invalid UTF-8. A supervisor that compares the databases just then calls `read_terms`, which raised `UnicodeDecodeError` instead of `LogCorruptError`.
The supervisor ended, and its member with it. Comparisons are a minute apart, so the test rarely met one. A real fault of that kind would meet the next.

## Fix
`read_terms` reports the id as damage. The two tests that damage two members now stop the supervisors between the flips, since one flip alone rightly replaces its member.

## Cost
None.

## Test
That test now also calls `find_damage`, and fails every time without the fix.
