# Light times exceeded their stated error

## Symptom
The independent test of the inputs found it. With `links.setup_s = 45`, some were up to 246 µs too long, against a bound
of 1 µs.

## Cause
The largest range was taken at both ends of a 10 s step, although the contact covered only part of it. An expiry inside
a step had the same effect.

## Fix
In a partial step, the range is measured at the contact's own ends, on the chord between the two relative positions. The
existing margin covers the chord's error.

## Other options
Interpolating the ranges themselves errs by several microseconds near a closest approach (estimated, not built).

## Cost
Light times shrink by up to a few hundred microseconds if `links.setup_s` is no multiple of 10 or `links.max_contact_s`
is set.

## Test
`test_light_time_of_a_contact_that_starts_or_ends_inside_a_step` in `tests/constellation/test_input_interpretation.py`.
