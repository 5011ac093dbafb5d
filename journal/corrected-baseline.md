# The baseline for mission time

Later gains in mission time are measured against `329698bbcdff4b2a084013cc2a210aac3ebdaca1`. It has the
[corrected charges](charge-scales.md) and no speed work. The baseline for wall-clock time stays 0ed03b7.

The commit that corrected the charges was not chosen itself. The energy meter and the overhead of every
checkpoint came after it, and they change the results too.

These are the nine scenarios of `examples/orbit.toml` at full size, under `planned`, on seed 200. Each
reached its target and passed `check`. The processor was an Intel Xeon. Seeds 201 and 202 are in [growing-kernels.md](growing-kernels.md#three-seeds).

| Scenario | Mission time (s) | Rounds | Energy (Wh) | Test accuracy |
|---|---|---|---|---|
| `ocean` | 895 | 70 | 3,630 | 0.869 |
| `low_energy` | 1,083 | 84 | 3,716 | 0.875 |
| `water_only` | 976 | 77 | 4,300 | 0.878 |
| `mixed_incomes` | 3,879 | 127 | 4,087 | 0.880 |
| `fast` | 113 | 49 | 742 | 0.873 |
| `deep` | 214 | 99 | 1,382 | 0.899 |
| `sparse` | 1,097 | 145 | 257 | 0.842 |
| `pairwise` | 5,863 | 395 | 156 | 0.837 |
| `rings` | 2,605 | 223 | 663 | 0.858 |

```text
python benchmarks/mission_time run DATA_DIRECTORY results.csv --stage planned --seeds 200
```

**One seed says little.** The same runs on 1f176d9c, which lacks only small fixes, were equal in six scenarios. `ocean` took 907 s there,
`water_only` 988 s and `mixed_incomes` 3,081 s. A second run of `ocean` there gave 907 s again, so the code causes the difference. It was not traced to a commit.

The README's three scenarios have three seeds in `benchmarks/mission_time/results/baseline.csv`. Their wall-clock
times there were taken on an overloaded machine, and mean nothing.
