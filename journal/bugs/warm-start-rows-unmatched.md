# A warm start gave the last layer's rows to the wrong classes

## Symptom
The independent test of models found it. With a head that has two names, the shared classes started at 0.00 instead of
1.00.

## Cause
Only `NAME.weight` and `NAME.bias` of the last matrix were matched. An alias overwrote them, and cosine,
weight-normalized and LoRA heads were loaded by index.

## Fix
`pytorch/classifier.py` finds the class axes by experiment: a change of one slice must change only that logit. Rotating
all such tensors must then rotate the logits. Otherwise a file with other classes is refused. Building the module with
another class count was rejected, because a factory need not accept one.

## Cost
One forward pass for each axis whose length equals the class count: up to 4 s for stock models with 3 classes.

## Test
`test_a_warm_start_matches_classes_by_name` and `test_a_head_without_a_row_per_class_needs_the_same_classes` in
`tests/training/pytorch/test_module_state.py`.
