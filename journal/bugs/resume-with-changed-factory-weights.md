# `resume` mixed two backbones

## Symptom
The independent test of the clients found it. After the file of a frozen backbone was replaced, `resume` continued and
the accuracy fell from 0.67 to 0.45.

## Cause
Satellites take frozen weights from each launch's factory, and nothing recorded them.

## Fix
The job's description holds a hash of the tensors that are equal for two seeds. It is part of the job id, so hosts with
different weights refuse each other too. Random tensors are left out, because their last bits may depend on the
processor.

## Cost
A run of an earlier release has no hash until it is first resumed.

## Test
`tests/jobs/test_factory_weights.py`.
