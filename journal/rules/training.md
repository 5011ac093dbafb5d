# The rules of training

These are the detailed rules at commit 1e7ce313, which [the manual omits](../manual.md). Where the code or a later entry differs, that is right.

## Charges

| Item | Mission time and energy follow from |
|---|---|
| A tile on a hop | `data.tile_bytes` |
| A model, stripe or sum | Its real size over that of the float32 model, times `training.model_bytes` |
| A plan or report | At least its encoded size |
| Propagation | The contact's light time |
| Work on tiles: samples, further passes and Kronecker factors | Its operations in units of one sample of the whole model, at `tiles_per_s` |
| Work on tiles on the ground | The same, at `ground.tiles_per_s` |
| Work on parameters: codecs, a local optimizer and the server's step | Its operations, times nominal over real model size, at `ground.flops` on the ground and `training.flops` on a satellite |
| Backhaul, evaluation and commit | `ground.round_overhead_s` |
| A routing solve or strategy search | `planner.planning_s`, or four times that on a satellite |
| A bundle on a hop | Its encoded size plus 1 kB. Its tensors count like a model. |

A plan reserves processor time before the work is done. Where the number of operations depends on the data, as in
the search for a broadcast's resolution, the plan charges the usual upper bound.

## What a round computes

1. The leader broadcasts the model at `broadcast_bits` a weight: by default 8, and about 3 where uplinks
   are far slower than downlinks. Below 6, updates also carry Kronecker factors, which guide the rounding.
   Each matrix then keeps a relative error below 2^(2.25 - bits), and layers without factors, such as grouped
   convolutions, get 8 bits. From 6 bits up, a small first layer gets five extra bits, and biases stay float32.
   Normalization parameters, buffers and frozen weights always stay float32.
2. Each satellite draws its quota of each class without replacement. Replay then replaces some of the draws.
3. It makes one pass over the sample, on cross-entropy. `logit_adjustment` adds the log of its sampled
   mix to the logits, in training only. The algorithms of `auto` also weight the loss, so that the
   round's classes are balanced.
4. It rounds its update stochastically to `update_bits`, on scales that all satellites share. Relays add
   the integers exactly, so the sum does not depend on the route. A sum of n updates is ceil(log2 n) bits
   wider. The decoded mean is unbiased, even for an update beyond the scale.
   By default, updates get up to eight
   more bits where the sampler leaves a class rare in a round. `update_bits = 64` turns quantization off of broadcasts
   and updates. A leader in orbit still sends its checkpoints, which become the versions, at 8 bits; set
   `training.aggregator = "ground"` for unrounded versions.
5. The server applies its optimizer to the mean, weighted by samples. With the algorithms of `auto`, a
   committed version may be a moving average of the server's parameters.

The same seed gives the same model on any number of cores, unless `planner.planning_s = "measured"` charges
the solver's wall time as mission time. Another BLAS kernel or processor family
rounds differently and gives another `model_sha256`.

## BatchNorm

The statistics of a batch with few classes differ from those of the fleet's data, which stalls training.
`algorithm = "auto"` therefore freezes the running statistics, and trains with them, if the first
round's data is skewed or the model is pretrained. A named algorithm always uses batch
statistics. A round's first batch replaces the running statistics, whatever the layer's `momentum`,
and a batch of one tile uses them.

A new module with ten or more weight matrices would lose its signal under frozen statistics. Each layer that
feeds a BatchNorm is therefore rescaled at initialization, and `auto` takes shorter steps.

## Start from trained weights

`training.initial_model` names a run directory, or a safetensors file with the model's tensor names
and shapes. Only the last layer may differ. If this package wrote the file, that layer's rows are matched
by class name, and a last layer without a separate row for each class exits 2 unless the classes are the same. In
another program's file, the layer is initialized anew if it has another number of classes.

A PyTorch module reads the file with `load_state_dict`, so the file must also hold its buffers. If this
product wrote the file from other classes, bands, tile sizes or pixel statistics, a notice says that training
may start below the file's accuracy.

If the file was trained with `data.split_by_tile`, or by 0.3.0, and has the run's `data.tile_size` and `data.bands`, the run
uses that split too. If the run would hold out images that the file is known to be trained on, it exits 2 and
names the settings of the file's split. `seed` does not affect the split.

Added or removed images move the boundaries of a split. If the source has images of the file and the same split settings, the run
also trains on every image within the file's boundaries of its class. A notice counts those that a run without the file holds out.
A file with a sample but no boundaries exits 2 on a changed source.

| Weights | Known training images |
|---|---|
| A file of this release | The hashes of a sample of 256, for its run and for each run in its chain of warm starts. They match at any path, tile size and bands, also in a source with further images. An overlap below about 2% of the training images can be missed. Synthetic images of another size count as other images. |
| A file of 0.3.0 or earlier | The same sample, if its classes and pixel statistics match this source under the run's `data.split_seed` or one below 128. |
| One of those files that a factory or its module loads with `safetensors` | The same sample. The run does not adopt the file's split or boundaries. |
| Another program's file, or other weights that a factory loads | None |

Weights alone do not reveal their training images. If those are unknown, the run may test the model on images that
it has already seen, which inflates the accuracies. The summary then has `has_unknown_initial_split = true`, and so has that
of every later run that starts from its model. If the weights were trained on your `data.source`, set their `data.split_seed`
yourself, and `data.split_by_tile = true` for those of 0.3.0.

A factory may load the weights itself, in place of `training.initial_model`. In both cases `auto` fine-tunes a deep model with
shorter steps. A factory's model counts as pretrained if most of its weights, or most of its matrices, are loaded.
A run stores the loaded weights, and uses them again when you resume it.

### Preinstalled weights

Uplinking a pretrained model can take longer than training it: 100 MB need 3,200 s on one uplink of 250 kbit/s.
Set `training.preinstalled = true` if every satellite has the initial weights before the job starts. They then count as
part of its software, so a satellite whose disk is wiped or replaced still has them.

| | Without | With `preinstalled` |
|---|---|---|
| The first lease of a pretrained model | Carries it as float32 | Carries no weights |
| A later lease, if no satellite can supply the model | The same | Carries an 8-bit checkpoint |
| The first round's broadcast | Carries the model | Carries no weights |
| Frozen weights | Are broadcast whenever a trainer lacks them | Are never sent |
| Later broadcasts | Carry every trained weight | The same, but for tied kernels only their change |

### Cheap fine-tuning

A PyTorch model that is pretrained and preinstalled has these stages if the planner chooses the
algorithm. A named or custom algorithm trains the whole model, as does `auto` with a key of local SGD.

| Stage | Turned off by | A round | A sample of ResNet-18 | Its values |
|---|---|---|---|---|
| `head` | `training.solve_head = false` | Satellites run only forward passes, and sum the classifier's inputs by class, and their products. The leader solves the classifier by linear discriminant analysis. This is always a single round. | 34% | 1.2% |
| `tied_update` | `training.tie_updates = false` | Each kernel stays whole, and changes by the binomial filter times a matrix over the channels. Only the matrices are sent, and the kernels' gradients are never computed. All other weights train as usual. | 72% | 13% |
| `whole` | | Every tap is free. The planner releases `tied_update` by the same rules as any other stage. | 100% | 100% |

- `head` needs a new classifier: a last layer with a bias whose outputs are the logits, and whose weights were not loaded.
  It is skipped if the products of the features outnumber a quarter of the model's weights.
- `tied_update` applies to the same convolutions as the stage `tied`, and is skipped if it saves less than a fifth of the values.
  It does nothing for transformers.
- Both need `training.preinstalled`. Otherwise each new trainer would need the kernels as float32, which is four times an ordinary broadcast.

On the fleet of `benchmarks/fine_tuning.toml`, a round of ResNet-18 takes about 7.7 s instead of 12 s. Both stages were measured only with that model on EuroSAT, in [partial runs](../cheap-fine-tuning.md#measurements).

## Algorithms

With `training.algorithm = "auto"`, the planner chooses among the first five by predicted time, and may
change its choice during a run.

| `training.algorithm` | Satellite | Server | Suits |
|---|---|---|---|
| `shampoo` | One gradient, from as little as one tile | Shampoo | Slow processors, little energy, and deep or pretrained models |
| `kfac` | One gradient, and Kronecker factors | K-FAC, orthogonalized for a shallow model | Small models, if rounds are expensive |
| `local_soap` | Local SGD | SOAP | Local steps without extra traffic |
| `local_kfac` | Local steps, preconditioned with its own factors | Momentum | Long rounds, if satellites hold most classes |
| `local_muon` | Local Muon steps | Momentum | The same, for deep models |
| `soap` | One gradient | SOAP | Baseline |
| `fedavg` | Local SGD | Mean | Baseline |
| `fedavgm` | Local SGD | Momentum | Baseline |
| `fedprox` | Local SGD with a proximal term | Mean | Baseline |
| `fedadam` | Local SGD | Adam, with bias correction | Baseline |
| `fedbuff` | Local SGD, without waiting for others | Mean of a buffer, weighted by staleness | Baseline |
| `scaffold` | Local SGD with control variates | Mean; its variate is the last round's mean | Baseline, with twice the traffic |

A model is *deep* unless it has at most four narrow layers and no normalization. Its candidates are `shampoo`,
`local_muon` and, on slow uplinks, `kfac`; if it is pretrained, only `shampoo`. A pretrained model with ten or more
linear or convolution layers is [fine-tuned](../fine-tuning.md) without weight decay, and its channels with
small weights take shorter steps.

Each algorithm has its own value for every trainer key, and a key that you set replaces it. The baselines'
values are not their fastest: [tune them](../training-algorithms.md) before you compare. With `auto`:

| If you set | Then |
|---|---|
| `server_momentum` | The algorithm is `fedavgm`. |
| `learning_rate`, `gradient_clip` or `logit_adjustment = true` | It is `local_soap`, or `fedavgm` for a deep model. |
| `server_learning_rate` alone | The scenario is refused, because its scale depends on the algorithm. |

When the planner chooses, training also recovers from divergence, which it detects from the training loss.
The next round starts from the last healthy model, with half the step size. Healthy rounds restore the step
size, and no version is rolled back. A loss that rises because new classes arrive is not divergence, unless it does
not recover within 20 such rounds. With a
named algorithm, divergence ends the run. A weight beyond about 46,000, the range of the narrowest grid, is divergence too.

`shampoo` scales each step by the samples and classes that the round really had, so its settings do not depend
on the round size.

With `kfac` and a model that is not deep, satellites send only the factors of each layer's inputs, unless a narrow
broadcast needs those of the outputs too. The server whitens the gradient with them, and orthogonalizes it.

### How the baselines differ from their papers

- A satellite makes one pass over a sample of its tiles, not several epochs over all of them. P3 forbids using a
  tile twice in a round.
- The planner chooses the participants from the contacts and batteries, not at random. The sampler prefers rare classes.
- Local gradients are clipped, and the logits are adjusted for the sampled class mix.
- Models and updates are quantized, and samples are flipped and rotated.
- `fedadam` corrects the bias of its moments, and its epsilon is relative to the mean deviation.
- `scaffold` takes its server variate from the last round's participants only.

`sampler = "uniform"`, `logit_adjustment = false`, `update_bits = 64`, a large `gradient_clip` and
`data.has_orientation = true` turn most of these additions off.

### What every algorithm can use

| Key | Effect | Default |
|---|---|---|
| `training.sampler` | `pooled` balances the classes over the whole round, and `quota` on each satellite. `uniform` keeps each satellite's class mix. | `quota` for a named algorithm with local steps or your own, otherwise `pooled` |
| `training.whitening` | The first round measures the first layer's inputs, and takes no step. It whitens that layer and scales down large initial weights. `shampoo` also keeps training the layer in whitened coordinates. | On for `shampoo` and `kfac` |
| `training.replay_share` | This share of a satellite's samples repeats tiles on which the model had a high error. A satellite that loses its record of errors starts a new one. | 0.6 for `shampoo` and `kfac` |
| `training.average_decay` | A version is a moving average of the server's parameters. | Off for the `fed` baselines, `scaffold` and `local_kfac` |
| `training.weight_decay` | Each round shrinks the weights by this value times the server's step size. | On for the algorithms with one gradient |
| `data.has_orientation` | Samples are flipped and rotated at random, unless this is true. Set it for digits, text or photographs. It also turns replay off by default. | False |

Replay makes a model memorize a small set of tiles. So once the trainers have drawn each of their tiles about twice,
replay ends, unless you have set `training.replay_share`. From then on, samples that are flipped and rotated are also
shifted by up to one pixel.

Whitening leaves pretrained models, warm starts and every matrix that a factory loads alone. A wide first layer, such as that of `mlp`, is scaled but
not whitened. Set `training.whitening = false` to keep your own initialization, or for a job of under ten rounds.

### Write your own

An `Algorithm` pairs a `ClientAlgorithm` with a `ServerOptimizer`. Both work on one flat float32 vector,
whose matrices `self.layout` describes, so they serve NumPy and PyTorch models alike.
examples/custom_algorithm.py is complete:

| Member | Contract |
|---|---|
| `ClientAlgorithm.train(task)` | Returns the vector that the server averages. A second gradient from one tile in a round, as with several local epochs, breaks P3 and exits 2. `task.state` lasts until the satellite's next round, and may be lost. `task.model.parameters` may be modified or assigned, but its buffers, such as running statistics, change only by training passes. Unused tiles are still charged and counted, and the loss is the mean of the used ones. |
| `ClientAlgorithm.get_statistic_shapes()` | Declares further tensors in `task.statistics`, which are averaged too. With `update_bits = 64`, a value beyond 2^37 divided by the round's samples exits 2. With fewer bits, each tensor is rounded within a range that follows its earlier values. If it does not fit, as may happen in the first round, that round only corrects the range, and the server takes no step. |
| `ServerOptimizer.compute_step(task)` | Returns the vector to add to the parameters. `task.state` is durable. It must be deterministic, because a new leader may repeat it. |
| `ServerOptimizer.broadcast_names` | Vectors of the state that satellites receive as `task.server_vectors`, in float32 and rounded to `broadcast_bits`. A value beyond the grid of that width, about 724 × 2^bits, is divergence. |
| `Algorithm.defaults` | Your values of the trainer keys, except `sampler`. Only the scenario's keys replace them, also on a slow uplink. |
| `ServerOptimizer.count_flops()` | The operations of one step, which are charged as mission time. |
| `ClientAlgorithm.count_parameter_flops()` | Your extra operations that do not depend on a tile's size, such as momentum: per sample, and per round. Encoding the tensors is charged without your help. |
| `ClientAlgorithm.count_flops()` | Your extra operations on tiles: per sample, and per round. Calls of `task.model.compute_logits` are charged without your help. If the number of tiles in those calls depends on the data, declare the largest such number times `layout.forward_flops`. Otherwise the run exits 2. |

Draw random values from `np.random` or `random`, or from a generator that you seed from them in each call. Both are seeded before
every `train` and `compute_step`, so they follow the scenario's seed and differ between satellites. A constructor's draws are equal everywhere.

With a PyTorch model, many satellites share one `ClientAlgorithm` object and its module's generators. Keep state in `task.state`:
the run exits 2 if two trial calls of `train` with equal tasks differ.

## Kernels that grow

A new convolutional model is first trained in smaller *stages*, which cost less arithmetic and send smaller tensors.
Every version expands exactly to your model, so the evaluated and exported weights always have its shapes.
`rounds.csv` names each round's stage.

| Stage | A kernel is | A sample of `patch_cnn` | Of `conv_net` | Values of `patch_cnn` | Of `conv_net` |
|---|---|---|---|---|---|
| `small_crop` | As in `tied`. A sample is a random crop of half the tile's side. | 11% | | 54% | |
| `large_crop` | The same with three quarters of the side | 22% | | 54% | |
| `tied` | The binomial filter times a matrix over the channels | 36% | 17% | 54% | 13% |
| `derivatives` | That, and the filter's two derivatives, each times a matrix | | 38% | | 35% |
| `whole` | Free in every tap | 100% | 100% | 100% | 100% |

| `training.grow_kernels` | Stages are used |
|---|---|
| `"auto"` | If the planner chooses the algorithm. A named or custom algorithm trains the whole model. |
| `true` | With every algorithm. Its `layout` is then that of the stage, and its state is emptied when the parameters grow. |
| `false` | Never |

A pretrained model or a warm start has other stages. A run of an earlier release trains the whole model.

The planner releases a stage, and never returns to it, in any of these cases:

- The validation accuracy rises too slowly for its distance to the target. The less time a stage saves, the sooner that applies.
- The stage saves under a tenth of the time, as when the ground's overhead dominates a round.
- The leader has trained 1.5 times the job's predicted rounds without learning an accuracy. With a fitted predictor, that applies only while no station is in its reach.
- A crop has had its share of the training: at most 25 rounds of 600 samples for the small one, and 25 more for the large one.

Only the whole model can end a job with a plateau.

A layer is tied if it is a square `Conv2d` without groups or dilation, and the forward pass calls it exactly once.
The first layer, frozen layers and weights that the factory loads stay whole. When the model is built, each tied layer's
logits are compared with those of its expansion, and a layer that differs stays whole. That happens if the module reads the
kernel elsewhere, for example to normalize it. Crops need tiles of at least 16 pixels, and a model that accepts a smaller
image and whose convolutions do not pad. A stage is skipped if it saves less than a fifth of the next one's operations.

**The gain depends on the data.** On EuroSAT, both built-in models reach their targets with tied kernels, so a smaller
model would gain as much there. If the target needs the whole model, the job takes about as long as without stages.
Mission time follows operation counts, and real processors run fixed filters and 1×1 convolutions less efficiently than 3×3 ones.
[The journal](../growing-kernels.md) has the measurements.
