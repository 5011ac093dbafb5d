# The mean of Kronecker factors is biased beyond their range

## Symptom
The [design of quantization](../update-quantization.md) named this limit. A satellite's factor that exceeds the round's range
is scaled down, and so has less weight in the mean. Factors only precondition: the mean change is unbiased.

## First attempt
A bounded integer cannot hold the excess, so it needs a sketch. The factors were encoded like every other tensor, which is
unbiased. These are the mean rounds of `kfac` in link-free trials on EuroSAT with 16 satellites.

| Case | Seeds | Scaled down | Sketched |
|---|---|---|---|
| `shards`, to 0.80 | 4 | 15.8 | 15.0 |
| `hot_spot`, to 0.80 | 4 | 18.0 | 16.8 |
| Two satellites with 600 samples and 14 with 8, to 0.75 | 4 | 18.3 | 17.8 |
| `hot_spot`, 8 samples each, to 0.75 | 4 | 42.5 | 41.3 |
| `mlp`, to 0.60 | 4 | 11.0 | 10.8 |
| `broadcast_bits = 3`, to 0.75 | 16 | 10.4 | 11.0 |

It was not adopted. At 600 satellites, or with `conv_net`, that version took 18% to 20% longer.

## Fix
The cost came from the first two rounds, which had no measured range: the whitening round sets none. Factors reach 50 times the initial range of 1, so the sketch's noise
was ten times their mean. Scaling down had errors of up to 58% in those rounds. Factors now start at a range of 32, take their range from the first peaks, and have the
same headroom as other tensors. `Recipe.sketches_factors` selects that, so the plans of stored runs keep their format. At first every recipe had that field.
Its bytes are charged, so that shifted the handovers of all algorithms and failed a test.

## Cost
Every result with `kfac` or a broadcast below 6 bits changes. These are estimated seconds from `benchmarks/algorithms` on EuroSAT, over eight seeds:

| Case (satellites x samples) | Scaled down | Sketched |
|---|---|---|
| `shards`, 300 x 14 | 21.1 | 21.7 |
| `hot_spot`, 600 x 12, to 0.85 | 34.0 | 35.9 |
| `hot_spot`, 14 x 64 | 51.9 | 51.5 |
| Three classes on five satellites each, 600 x 12, four seeds | 26.4 | 26.0 |
| Without whitening, 60 x 64 | 39.9 | 40.2 |
| `broadcast_bits = 2.7`, 60 x 128 | 60.2 | 59.2 |
| `local_soap` with `broadcast_bits = 3`, 60 x 128 | 97.8 | 96.8 |
| `conv_net`, 16 x 64, to 0.70 | 53.2 | 57.9 |

## Test
`test_mean_of_kronecker_factors_beyond_their_range_is_unbiased` in `tests/training/codecs/test_update_codecs.py`. It averages over the sketch's seeds. The earlier expected failure
required one decoding to be exact, which an unbiased sketch is not.

The case `direct` of `test_former_leader_resumes_after_a_failed_handover_of_several_parcels` then failed, without any factors. With equal rates, the second parcel reaches the relay at the
instant at which the first one fails, and either leader is valid. Two of its links are now 0.1% faster, which gives the same hops without that tie.
