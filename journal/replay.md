# Which tiles a round trains on

When a sample takes 10 s, most of that time goes to tiles that the model already gets right. The setup and the gain
of each part are in [shampoo.md](shampoo.md#what-each-part-gains).

## Replay

A satellite keeps the last error of the tiles that it has used, and 60% of its draws repeat one in proportion to
(error + 0.015) × 0.78^repeats. Alone that gains 1.20x on `patch_cnn` and 1.34x on `conv_net`; beside the other parts,
1.15x and 1.17x.

- **P3.** Replay replaces draws after they are made, with tiles that the satellite may train on now and has not
  drawn. The table is client state under the round's number, so a repeated round is identical and a lost table only
  ends the replay for a while.
- **It needs flips and rotations.** Without them `conv_net` takes 299 rounds, against 163 without replay and 139 with
  both. So `data.has_orientation` turns both off.
- **A wrong guess.** A replayed tile may be of another class than the draw that it replaces. We first reported the
  quota as filled, assuming that no round would lose a class that way. Rounds of a few samples did, and `check`
  said so. A satellite now keeps one draw of each class that has fewer than 10 in the round, and reports true counts.
- Replay only within the drawn class would avoid that, but with one tile a round a satellite has about three entries
  per class to choose from. It was not measured.

## Class quotas over the whole round

`pooled` scales each satellite's own quotas by one factor per class until the round is balanced. Roundings are then
exchanged between satellites, so that 20 satellites with one tile each draw exactly two of each class.

We made it the default for every algorithm, and a nine-satellite `fedavgm` job went from 13, 15 and 14 rounds to 27,
13 and 16. Link-free accuracy after 32 and 40 rounds of 16 × 128 samples, five seeds, as `pooled` / `quota`:

| Algorithm | Dirichlet 0.1 | Shards with a few other tiles | Half of the satellites hold only water |
|---|---|---|---|
| `fedavgm` | 0.645 / 0.635 | 0.619 / 0.625 | 0.544 / 0.616 |
| `local_soap` | 0.827 / 0.822 | 0.822 / 0.817 | 0.772 / 0.776 |
| `shampoo` | 0.868 / 0.864 | 0.869 / 0.867 | 0.848 / 0.844 |

The likely cause: pooling takes water away from the only satellites that could contrast it with land, and under a
local logit adjustment a one-class satellite learns nothing. That would have weakened the baselines, so a named
algorithm with local steps keeps `quota` unless it asks for `pooled`.

## The bound on class weights

Rounds of `shampoo` to 0.88 at 600 × 1, six seeds:

| `max_class_weight` | 1 | 2 | **4** | 10 |
|---|---|---|---|---|
| Three classes on 3% of the satellites | 119 | 123 | 115 | 143 |
| 70% hold only water | 154 | 154 | 147 | 147 |
