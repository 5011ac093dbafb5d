# An accuracy exactly at the target counted as a miss

## Symptom
The independent test of the clients found it. With recalls of 0.8, 0.7 and 0.9, a run missed the target 0.8 in 78 consecutive versions. In another order of the classes it stopped in round 8.

## Cause
The float mean of the recalls was 0.7999999999999999.

## Fix
`compute_balanced_accuracy` averages the recalls as fractions and rounds once. Versions and trials use it. Logged accuracies stay as they are, so stored runs keep their verdicts.

## Failed attempts
Using it for the test accuracy, which no target is compared with, changed the last digit in resumed runs of earlier releases. Rounding to 12 digits was rejected: it would miss a target of 5/6.

## Cost
Validation accuracies may differ from earlier ones in the last digit.

## Test
`tests/training/test_balanced_accuracy.py`.
